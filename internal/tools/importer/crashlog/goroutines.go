package crashlog

import (
	"slices"
	"strconv"
	"strings"
)

// goroutines are all that follow a Go report's heading. In a deadlock or a time-out the first is often
// only main, waiting for its workers, and says nothing of the bug.
type goroutines struct {
	all     []*report       // each with one stack, and no two that are finished with the same functions
	numbers map[string]bool // of their headings
	stacks  map[string]bool // their functions
	idle    int             // lines since the last that was a goroutine's
	ended   bool
}

// maxGoroutines bounds those with different stacks.
const maxGoroutines = 1024

func isLabelled(heading string) bool { return !strings.HasSuffix(heading, "]:") }

// take reads a line. The list ends at `go run`'s or `go test`'s last line, or where another list starts.
func (g *goroutines) take(line string, cache *frameCache) {
	g.idle++
	m := find(goroutineLine(), "goroutine ", line)
	switch {
	case g.ended:
	case m != nil:
		g.start(line, m)
	case len(g.all) == 0:
	case g.idle > goPatience || strings.Contains(line, "exit status 2") || strings.Contains(line, "FAIL "):
		g.ended = true
	case !g.last().ended && g.last().takeGo(line, cache):
		g.idle = 0
	}
}

func (g *goroutines) last() *report { return g.all[len(g.all)-1] }

func (g *goroutines) start(line string, heading []string) {
	if g.numbers == nil {
		g.numbers, g.stacks = map[string]bool{}, map[string]bool{}
	}
	if g.ended = g.numbers[heading[1]] || len(g.all) == maxGoroutines; g.ended {
		return
	}
	if len(g.all) > 0 {
		functions := hashOf(g.last().first()) + strconv.FormatBool(g.last().inBubble)
		if g.stacks[functions] {
			g.all = g.all[:len(g.all)-1]
		}
		g.stacks[functions] = true
	}
	next := &report{syntax: goSyntax, labelled: isLabelled(line), margin: len(strings.Fields(strings.TrimSuffix(line, heading[0])))}
	next.inBubble = strings.Contains(heading[0], "synctest bubble")
	next.startStack("goroutine " + heading[1])
	g.all, g.numbers[heading[1]], g.idle = append(g.all, next), true, 0
}

// ofProgram returns the stacks that have a frame of the program's, unlike those of the test runner or of an idle server.
// A bubble's deadlock has only the first goroutine, which is its test, and those in a bubble.
func (g *goroutines) ofProgram(ofBubble bool) (stacks []stack) {
	for i, one := range g.all {
		if ofBubble && i > 0 && !one.inBubble {
			continue
		}
		if own, _ := runNaming.ownFrames(one.first(), ""); slices.ContainsFunc(own, outsideGo) {
			stacks = append(stacks, one.stacks[0])
		}
	}
	return stacks
}

// err returns the reason why one of the stacks cannot be read, or nil.
func (g *goroutines) err() error {
	for _, one := range g.all {
		if one.err != nil {
			return one.err
		}
	}
	return nil
}

// firstUnlabelled returns the stack by which release 0.5.0 named a report, since it knew no heading with labels.
func (g *goroutines) firstUnlabelled() []stack {
	for _, one := range g.all {
		if !one.labelled {
			return one.stacks
		}
	}
	return nil
}
