package mesh

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store"
)

// Records and questions each start work on the disk. Two such jobs of one link must not share memory, nor answer out of turn.
func TestRecordsAmongSecondCopiesShunNobody(t *testing.T) {
	t.Parallel()
	const rounds, askers = 40, 4
	l := newLab(t, 2)
	l.start(l.nodes...)
	n := l.nodes[1]
	_, absent := l.seal(l.observation(n.agent, 10), n.agent)
	for round := range rounds {
		var asking sync.WaitGroup
		for asker := range askers {
			blocks, ids := make([]claim.Block, 1+40*(askers-1-asker)), []claim.ID{}
			for i := range blocks { // they wait for a parent, so only a Confirm carries them
				c := l.observation(n.agent, 100+asker)
				c.Kind, c.Parents = claim.Derive, []claim.ID{absent}
				block, id := l.seal(c, n.agent)
				blocks[i], ids = block, append(ids, id)
			}
			_, err := n.store.Ingest(blocks, store.IngestOptions{SignedHere: true})
			l.must(err)
			ids = append(ids, n.add(50, 100)...)
			asking.Go(func() { n.confirm(5*time.Second, ids) })
			time.Sleep(time.Duration(round) * 50 * time.Microsecond)
			_, err = n.registry.Add(l.AddAgent(fmt.Sprint("late", round, "-", asker), n.key.Name()).Record())
			l.must(err)
		}
		asking.Wait()
		if l.shunned.Load() != nil {
			t.Fatalf("in round %d: %s", round, *l.shunned.Load())
		}
	}
	if pending := l.nodes[0].store.Stats().Pending; pending != n.store.Stats().Pending || pending == 0 {
		t.Errorf("the peer holds %d of %d pending claims", pending, n.store.Stats().Pending)
	}
}
