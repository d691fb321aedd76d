package importer

import (
	"context"
	"iter"
	"slices"
	"time"

	"tallowreach.example/echomem/client"
)

// The held line that dates an earlier one may be in a later round. So a file is read ahead, once, if a round ends with a line that is not held.

// ahead is what the later rounds of a file show.
type ahead struct {
	// again reads the file from its start. It is nil if that cannot be done.
	again iter.Seq2[Item, error]
	// round is the number of the one in hand, from 1.
	round int
	// ends has, by round, the date that an earlier import gave the line after its last, if a later line is held. It is nil until the file is read ahead.
	ends map[int]time.Time
}

// dateAfter returns the date that an earlier import gave the line after the round in hand, or the zero time if nothing shows one or no line needs it.
func (e *earlier) dateAfter(ctx context.Context, node *client.Client, lines []*parsed) (_ time.Time, err error) {
	if e.ends == nil && e.again != nil && lines[len(lines)-1].held == nil {
		err = e.readAhead(ctx, node)
	}
	return e.ends[e.round], err
}

func (e *earlier) readAhead(ctx context.Context, node *client.Client) error {
	e.ends = map[int]time.Time{}
	number := 0
	var passed []int                     // the sizes of the rounds since the last with a held line
	for round := range rounds(e.again) { // an error ends them, and is told when the import itself gets there
		if number++; number <= e.round {
			continue
		}
		first, err := e.firstHeld(ctx, node, undatedOf(parse(round)))
		if err != nil {
			return err
		} else if first == nil {
			passed = append(passed, len(round))
			continue
		}
		before, index := number-1, 0
		e.ends[before] = first.dateOf(index)
		for _, size := range slices.Backward(passed) {
			before, index = before-1, index-size
			e.ends[before] = first.dateOf(index)
		}
		passed = nil
	}
	return nil
}

// firstHeld returns the first of a round's lines that is found to be held, or nil.
func (e *earlier) firstHeld(ctx context.Context, node *client.Client, lines []*parsed) (*parsed, error) {
	for i, l := range lines {
		if e.imported || e.isProbe(lines, i) {
			if err := e.find(ctx, node, l); l.held != nil || err != nil {
				return l, err
			}
		}
	}
	return nil, nil
}
