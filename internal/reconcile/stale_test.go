package reconcile

import (
	"errors"
	"testing"

	"pgregory.net/rapid"
)

func TestAPullNeedsNoNodesForTheIDsThatComeAfterItBegan(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ids, rng := drawIDs(t)
		held := rapid.IntRange(0, len(ids)).Draw(t, "held")
		ours, theirs := memoryOf(t, ids[rng.IntN(held+1):held]), memoryOf(t, ids[:held])
		for _, id := range ids[held:] {
			theirs.Insert(id)
			if rng.IntN(2) == 0 {
				ours.Insert(id)
			}
		}
		for p := NewPull(1, Window{}); !p.Done(); {
			request, err := p.Request(NewTree(ours))
			check(t, err)
			answer, err := NewTree(theirs).Answer(request)
			if errors.Is(err, ErrOutgrown) {
				answer, err = theirs.Tree().Answer(request)
			}
			check(t, err)
			missing, err := p.Receive(NewTree(ours), answer)
			check(t, err)
			for _, id := range missing {
				if !ours.Insert(id) {
					t.Fatalf("%v was not missing", id)
				}
			}
		}
		for _, id := range ids[:held] {
			if !ours.Has(id) {
				t.Fatalf("%v was not found", id)
			}
		}
	})
}
