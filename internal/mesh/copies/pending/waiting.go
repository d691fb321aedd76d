package pending

import (
	"maps"
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store"
)

// A node's word that an old claim still waits is good for wordLasts after the holder last had all of that node's log, which would
// have shown the claim's acceptance. That outlasts awayAfter and the gap between audits of a full pool. A holder that was
// cut off or paused for longer may have missed both the acceptance and the expiry.
const wordLasts = 3 * awayAfter

// leftWaiting returns a test for the old claims of which such a word is good. Any goroutine may call the test.
func (q *Inquiry) leftWaiting() func(store.Pooled) bool {
	maps.DeleteFunc(q.waiting, func(name string, _ []claim.ID) bool {
		n, _ := q.links.Roster().View.Node(name)
		return q.links.Now() >= q.host.Watermark(&n)+wordLasts
	})
	waiting := maps.Clone(q.waiting)
	return func(p store.Pooled) bool {
		_, found := slices.BinarySearchFunc(waiting[p.Node], p.ID, claim.ID.Compare)
		return found
	}
}

// pendingAmong returns those of some claims that are pending here. After an error it returns none.
func (q *Inquiry) pendingAmong(ids []claim.ID) (pending []claim.ID) {
	held, err := q.store.Held(ids)
	for i, id := range ids {
		if err == nil && held[i] == store.Pending {
			pending = append(pending, id)
		}
	}
	return pending
}
