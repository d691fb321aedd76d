package crashlog

import (
	"bytes"
	"slices"
	"strings"

	"tallowreach.example/echomem/internal/pattern"
)

// A memoryHistory is what a sanitizer says, after a fault's stack, of the memory: where it lies, and who allocated and freed it.
// It reads the lines beside the report, so that it cannot change a run.
type memoryHistory struct {
	text  []byte
	ended bool
}

// A history ends at its report's summary or, if that is lost, after so many bytes.
const maxHistoryBytes = 1 << 20

// maxHistoryStacks keeps the text within a claim's body, beside maxStacks of the fault's own.
const maxHistoryStacks = 3

// memoryTitle takes only the tool's own words, since the program's output may have run into the line.
var memoryTitle = pattern.Lazy(`(?:freed|(?:previously )?allocated) by thread T[0-9]+` +
	`|located [0-9]+ bytes (?:inside of|after|before|to the (?:left|right) of) (?:[0-9]+-byte region|global variable(?: '[\w:.]+')?)` +
	`|located in stack of thread T[0-9]+(?: at offset [0-9]+ in frame)?` +
	`|Uninitialized value was (?:stored to memory|created(?: by a heap (?:de)?allocation| by an allocation of '\w+')?)` +
	`|Location is heap block of size [0-9]+`)

// previousWrite is ThreadSanitizer's title for the free, in a use after free.
const previousWrite = "Previous write"

func (h *memoryHistory) take(raw []byte) {
	h.ended = h.ended || len(h.text)+len(raw) > maxHistoryBytes || bytes.Contains(raw, []byte("SUMMARY:"))
	if !h.ended {
		h.text = append(append(h.text, raw...), '\n')
	}
}

// stacks ends each where that of a thread's creation starts, or at a frame that is out of order, which is another's.
func (h *memoryHistory) stacks(kind string, cache *frameCache) (stacks []stack) {
	var open *stack
	for raw := range bytes.Lines(h.text) {
		line := plain(raw)
		number, f, isFrame := cache.sanitizerFrame(line)
		switch {
		case isFrame && open != nil && number == len(open.frames) && (f.file != "" || f.module != ""):
			open.frames = append(open.frames, f)
		case isFrame:
			open = nil
		case memoryTitle().MatchString(line) && len(stacks) < maxHistoryStacks:
			stacks = append(stacks, stack{title: memoryTitle().FindString(line)})
			open = &stacks[len(stacks)-1]
		case kind == usedAfterFree && len(stacks) == 0 && strings.Contains(line, previousWrite+" of size "):
			stacks = append(stacks, stack{title: previousWrite})
			open = &stacks[0]
		case strings.Contains(line, " created "):
			open = nil
			if len(stacks) > 0 {
				stacks[len(stacks)-1].whole = true
			}
		}
	}
	return stacks
}

// history names the code that freed the memory, or else that allocated it. That may well have the bug, while the fault is in
// an innocent reader which many bugs share. It returns "" if that code is among top, the frames that name the fault already.
func (by naming) history(stacks []stack, top []frame) string {
	for _, s := range stacks {
		act, _, found := strings.Cut(strings.TrimPrefix(s.title, "previously "), " by thread ")
		if s.title == previousWrite {
			act, found = "freed", by.after(release060)
		}
		own, _ := by.ownFrames(s.frames, "")
		if !found || len(own) == 0 {
			continue
		}
		named := func(f frame) bool {
			return slices.ContainsFunc(top, func(t frame) bool { return t.name() == f.name() && t.file == f.file })
		}
		libraries, callers := by.cutLibraries(own)
		frames := slices.Concat(libraries, throughFirstFile(callers))
		if named(frames[0]) && len(libraries) == 0 {
			return ""
		}
		if shared := slices.IndexFunc(frames[len(libraries):], named); shared >= 0 {
			frames = frames[:len(libraries)+shared+1]
		}
		return ", " + act + " in " + baseName(frames[0].file) + " " + strings.Join(functionsOf(frames), " < ")
	}
	return ""
}

// lostFreeing reports a misuse of freed memory whose log ends, or is mixed with another, before it has said who freed that.
func (r *report) lostFreeing() bool {
	ofFreed := r.kind == usedAfterFree || r.kind == "double-free"
	if !ofFreed || r.memory.ended {
		return false
	}
	at := slices.IndexFunc(r.history, func(s stack) bool { return strings.HasPrefix(s.title, "freed ") || s.title == previousWrite })
	if at < 0 {
		return true
	}
	return at == len(r.history)-1 && !r.history[at].whole && !(naming{}).settled(r.history[at].frames)
}

// withoutStartUp leaves out the frames beneath the program's outermost own one, such as a fuzzer's loop and the C library's start.
func withoutStartUp(frames []frame) []frame {
	end := len(frames)
	for i, f := range frames {
		if !f.foreign {
			end = i + 1
		}
		if f.entry {
			break
		}
	}
	return frames[:end]
}
