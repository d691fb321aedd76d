package crashlog

import (
	"bytes"
	"slices"

	"tallowreach.example/echomem/internal/pattern"
)

// A memoryHistory is what a sanitizer says, after a fault's stack, of the memory: where it lies, and who allocated and freed it.
// It is only for the fault's text. It reads the lines beside the report, so that it cannot change a name or a run.
type memoryHistory struct {
	stacks  []stack
	inStack bool
	lines   int
}

// A history ends at its report's summary or, if that is lost, after so many lines.
const maxHistoryLines = 1024

// maxHistoryStacks keeps the text within a claim's body, beside maxStacks of the fault's own.
const maxHistoryStacks = 3

// memoryTitle takes only the tool's own words, since the program's output may have run into the line.
var memoryTitle = pattern.Lazy(`(?:freed|(?:previously )?allocated) by thread T[0-9]+` +
	`|located [0-9]+ bytes (?:inside of|after|before|to the (?:left|right) of) (?:[0-9]+-byte region|global variable(?: '[\w:.]+')?)` +
	`|located in stack of thread T[0-9]+(?: at offset [0-9]+ in frame)?` +
	`|Uninitialized value was (?:stored to memory|created(?: by a heap (?:de)?allocation| by an allocation of '\w+')?)` +
	`|Location is heap block of size [0-9]+`)

var memoryMarks = [][]byte{[]byte("ed by thread T"), []byte(" is located "), []byte("Uninitialized value was "), []byte("Location is ")}

func (h *memoryHistory) take(raw []byte, cache frameCache) {
	h.lines++
	switch {
	case h.lines > maxHistoryLines:
	case bytes.Contains(raw, []byte("SUMMARY: ")):
		h.lines = maxHistoryLines
	case slices.ContainsFunc(memoryMarks, func(mark []byte) bool { return bytes.Contains(raw, mark) }):
		title := memoryTitle().FindString(plain(raw))
		h.inStack = title != "" && len(h.stacks) < maxHistoryStacks
		if h.inStack {
			h.stacks = append(h.stacks, stack{title: title})
		}
	case h.inStack:
		if number, f, isFrame := cache.sanitizerFrame(plain(raw)); isFrame {
			h.add(number, f)
		}
	}
}

// add ends the stack at a frame that is out of order, which is another's.
func (h *memoryHistory) add(number int, f frame) {
	s := &h.stacks[len(h.stacks)-1]
	h.inStack = number == len(s.frames) && (f.file != "" || f.module != "")
	if h.inStack {
		s.frames = append(s.frames, f)
	}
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
