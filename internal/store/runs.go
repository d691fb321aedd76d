package store

import (
	"sort"
	"sync"

	"tallowreach.example/echomem/claim"
)

// Run is consecutive accepted claims, from seq From up to To, that came from one
// IngestOptions.Source. Bytes is the size of their blocks: about 1 MiB at most.
type Run struct {
	From, To, Source uint64
	Bytes            int
	// Mass is set if they have left a large pool together, and so are a backlog whatever their source.
	Mass bool
}

// rememberedRuns is the fewest of the latest runs that are kept.
const rememberedRuns = 1 << 13

// runs remembers where the latest claims came from.
type runs struct {
	mu     sync.Mutex
	latest []Run
}

// add enters a plan's runs in one step with publish, so that whoever sees a claim finds its run.
func (r *runs) add(p *plan, publish func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, source := range p.sources {
		seq := p.first + uint64(i)
		if i == 0 || source != p.sources[i-1] {
			if len(r.latest) == 2*rememberedRuns {
				r.latest = r.latest[:copy(r.latest, r.latest[rememberedRuns:])]
			}
			r.latest = append(r.latest, Run{From: seq, To: seq, Source: source, Mass: p.mass})
		}
		last := &r.latest[len(r.latest)-1]
		last.To, last.Bytes = last.To+1, last.Bytes+p.entries[i].Size
	}
	publish()
}

// Runs appends the runs that start at from or later, up to Head. It knows only
// the latest thousands, and none from before Open. It never waits for the disk.
func (s *Store) Runs(dst []Run, from uint64) []Run {
	r := &s.writer.runs
	r.mu.Lock()
	defer r.mu.Unlock()
	return append(dst, r.latest[sort.Search(len(r.latest), func(i int) bool { return r.latest[i].From >= from }):]...)
}

// RecentIDs appends the ids between two positions if they are all in memory, as the latest thousands are, and else none.
func (s *Store) RecentIDs(dst []claim.ID, from, to uint64) []claim.ID {
	return s.now().ledger.RecentIDs(dst, from, to)
}
