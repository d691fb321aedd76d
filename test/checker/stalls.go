package checker

import (
	"slices"

	"tallowreach.example/echomem/test/history"
)

// place is a position in a feed or a watch.
type place struct {
	node          string
	stream, first int
}

// noteEmpty keeps the end of each connection that a node accepted, and that brought no event.
func (k *checker) noteEmpty(e *history.Event) {
	if len(e.Feed.Items) == 0 {
		k.mu.Lock()
		defer k.mu.Unlock()
		at := place{e.Node, e.Feed.Stream, e.Feed.First}
		k.empty[at] = append(k.empty[at], e.End)
	}
}

// judgeStalls wants a stream that is resumed to go on, or be refused. Each fault may break it once more.
func (k *checker) judgeStalls() {
	const spare = 5 // for faults that nobody noted
	for at, ends := range k.empty {
		from, to, allowed := slices.Min(ends), slices.Max(ends), spare
		for _, fault := range k.faults {
			if fault.End >= from && fault.Start <= to {
				allowed++
			}
		}
		if len(ends) > allowed {
			k.fail(Interface, nil, "from %v, %s took up a stream %d times at one place, and ended it with no event", from, at.node, len(ends))
		}
	}
}
