package crashlog

import (
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// A Setting is what may tell apart two reports with one run, which name no process. It is no part of the run, since a copy may lack it.
type Setting struct {
	Lines []string // the line numbers in its frames
}

var (
	namesProcess = pattern.Lazy(`==[0-9]+==|pid=[0-9]`)
	frameLine    = pattern.Lazy(`(?m)^#[0-9]+ .*?\.\w+:([0-9]+)`)
)

// SettingIn returns as much as a Fault's Text shows.
func SettingIn(text string) (s Setting) {
	for _, m := range frameLine().FindAllStringSubmatch(text, shownFrames) {
		s.Lines = append(s.Lines, m[1])
	}
	return s
}

// Differs reports whether two settings disagree in a way that no shortened copy would: one may lack frames, or end within a number.
func (s Setting) Differs(other Setting) bool {
	last := len(s.Lines) - 1
	if last < 0 || len(other.Lines) != len(s.Lines) {
		return false
	}
	ours, theirs := s.Lines[last], other.Lines[last]
	return !slices.Equal(s.Lines[:last], other.Lines[:last]) || !strings.HasPrefix(ours, theirs) && !strings.HasPrefix(theirs, ours)
}

// noteSetting gives a fault that of its last report.
func (f *Fault) noteSetting(cache *frameCache) {
	r := f.last
	f.last = nil
	if r == nil || r.pid != "" || namesProcess().MatchString(r.values) {
		return
	}
	f.Setting = new(SettingIn(r.text(cache)))
}
