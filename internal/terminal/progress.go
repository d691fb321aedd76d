package terminal

import (
	"io"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

const (
	quietFor    = 500 * time.Millisecond // quick work shows no progress
	logInterval = 5 * time.Second
)

// Progress shows how far long work has come: as a bar on a terminal, and
// elsewhere as a line every few seconds. It is not safe for concurrent use.
type Progress struct {
	w        io.Writer
	label    string
	terminal bool
	next     time.Time
	bar      *progressbar.ProgressBar
}

// NewProgress starts the clock on work of which label names the unit, such as "blocks exported".
func NewProgress(w io.Writer, label string) *Progress {
	file, ok := w.(*os.File)
	p := &Progress{w: w, label: label, terminal: ok && term.IsTerminal(int(file.Fd()))}
	p.next = time.Now().Add(logInterval)
	if p.terminal {
		p.next = time.Now().Add(quietFor)
	}
	return p
}

// Set reports that done of about total units are finished. A total of 0 is unknown.
func (p *Progress) Set(done, total int64) {
	now := time.Now()
	switch {
	case now.Before(p.next):
	case p.terminal:
		p.draw(done, total)
	case total > 0:
		Printf(p.w, "%d %s (%d%%)", done, p.label, 100*done/max(done, total))
		p.next = now.Add(logInterval)
	default:
		Printf(p.w, "%d %s", done, p.label)
		p.next = now.Add(logInterval)
	}
}

func (p *Progress) draw(done, total int64) {
	if p.bar == nil {
		length := total
		if total == 0 {
			length = -1
		}
		p.bar = progressbar.NewOptions64(length, progressbar.OptionSetWriter(p.w), progressbar.OptionSetDescription(p.label),
			progressbar.OptionShowCount(), progressbar.OptionThrottle(100*time.Millisecond),
			progressbar.OptionSetSpinnerChangeInterval(0), progressbar.OptionClearOnFinish())
	}
	if total > 0 {
		p.bar.ChangeMax64(max(total, done+1)) // an estimate may move, and a full bar would stop drawing
	}
	_ = p.bar.Set64(done)
}

// Clear takes the bar off the screen, so that something else can be written.
func (p *Progress) Clear() {
	if p.bar != nil {
		_ = p.bar.Clear()
	}
}
