package repair

import (
	"errors"
	"slices"
	"sort"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/mesh/links"
	"tallowreach.example/echomem/internal/mesh/spread"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
)

// intake is the blocks that a pull has fetched. The link's reader sets each Supply aside and reads on, while a job
// ingests the oldest and the store checks the next few. So reading, checking and accepting run side by side.
type intake struct {
	// open holds the Fetches that have not ended, oldest first. expected counts their ids.
	open     []*fetched
	expected int
	// arrived holds the Supplies that have yet to be taken, and frames counts them. ingesting is set while a job has the first.
	arrived   []*arrival
	frames    int
	ingesting bool
}

// fetched is the ids of one Fetch, which rise, and which of them have come.
type fetched struct {
	ids     []claim.ID
	arrived []bool
}

// batchFrames are ingested at once if the store has cores to spare, for it then works faster on a longer batch.
const batchFrames = 4

// arrival is one Supply or a few in a row. Each has been copied, since a link's own buffer lasts only until its next frame.
type arrival struct {
	last    bool
	buffers []*[]byte
	blocks  []claim.Block
	checked *store.Checked
}

var arrivals = sync.Pool{New: func() any { return new(arrival) }}

func (a *arrival) recycle() {
	clear(a.buffers)
	clear(a.blocks)
	*a = arrival{buffers: a.buffers[:0], blocks: a.blocks[:0]}
	arrivals.Put(a)
}

func (r *Repair) fetch(s *session) {
	p := s.pull
	for ids := range slices.Chunk(p.missing, maxFetch) {
		prefixes := make([]wire.Prefix, len(ids))
		for i := range ids {
			prefixes[i] = wire.PrefixOf(ids[i])
		}
		p.oldest = min(p.oldest, ids[0].Clock())
		r.links.Send(s.link, &wire.Fetch{Prefixes: prefixes}, nil)
		p.open, p.waitingSince = append(p.open, &fetched{ids, make([]bool, len(ids))}), r.links.Now()
	}
	p.expected, p.missing = p.expected+len(p.missing), nil
}

func (r *Repair) onSupply(s *session, msg *wire.Supply) bool {
	p := s.pull
	if p == nil || p.expected == 0 || p.frames == window || len(msg.Blocks) > supplyBytes+2*claim.MaxPayload {
		return false
	}
	buffer := frames.Get().(*[]byte)
	a := arrivals.Get().(*arrival)
	a.last, a.buffers = msg.Last, append(a.buffers, buffer)
	var err error
	r.links.WorkFor(s.link, func() {
		*buffer = append((*buffer)[:0], msg.Blocks...)
		a.blocks, err = wire.Blocks(*buffer).Unpack(a.blocks)
	}, func() {
		if p.frames++; err != nil {
			r.links.Shun(s.link, err)
		} else if n := len(p.arrived); n < 2 || r.store.ChecksAhead() == 0 || !p.arrived[n-1].absorb(a) {
			p.arrived = append(p.arrived, a)
		}
	})
	return true
}

// absorb adds the next arrival to a, if there is room and the store has not begun on a.
func (a *arrival) absorb(next *arrival) bool {
	if a.last || a.checked != nil || len(a.buffers) == batchFrames {
		return false
	}
	a.last, a.buffers, a.blocks = next.last, append(a.buffers, next.buffers...), append(a.blocks, next.blocks...)
	next.recycle()
	return true
}

// ingest gives the store the oldest Supply, unless it still has the one before.
func (r *Repair) ingest(s *session) {
	p, l := s.pull, s.link
	if len(p.arrived) == 0 {
		return
	}
	for _, a := range p.arrived[1:min(len(p.arrived), 1+r.store.ChecksAhead())] {
		if a.checked == nil {
			a.checked = r.store.Check(a.blocks)
		}
	}
	if p.ingesting {
		return
	}
	if len(p.open) == 0 {
		r.links.Shun(l, errors.New("it supplies more than was fetched"))
		return
	}
	a, f := p.arrived[0], p.open[0]
	options := store.IngestOptions{Source: l.Hello().Process, Vouched: p.old.vouches(), Checked: a.checked}
	if p.backlog || r.treesAreJoining(l) {
		options.Source += spread.Backlog
	}
	var results []store.Result
	var err error
	p.ingesting = true
	r.links.Work(func() {
		results, err = r.links.Store.Ingest(a.blocks, options)
		f.note(results)
	}, func() {
		if r.links.Ingested(l, results, err) {
			r.ingested(s, results)
		}
		for _, buffer := range a.buffers {
			frames.Put(buffer)
		}
		a.recycle()
	})
}

// treesAreJoining reports whether l leads to another tree just after a backlog. Many nodes then fetch the same few claims
// from it, and each would send them up.
func (r *Repair) treesAreJoining(l *links.Link) bool {
	return r.links.Now() < r.backlogAt+seekFor && !r.host.Members().Has(r.links.Roster().RankOf(*l.Peer()))
}

// note marks the ids that have come. Any other block shares a prefix with one that was fetched.
func (f *fetched) note(results []store.Result) {
	at := -1
	for i := range results {
		id := &results[i].ID
		if at++; at >= len(f.ids) || f.ids[at] != *id {
			clock := id.Clock()
			at = sort.Search(len(f.ids), func(j int) bool {
				other := f.ids[j].Clock()
				return other > clock || other == clock && f.ids[j].Compare(*id) >= 0
			})
		}
		if at < len(f.ids) && f.ids[at] == *id {
			f.arrived[at] = true
		}
	}
}

func (r *Repair) ingested(s *session, results []store.Result) {
	p, a, found := s.pull, s.pull.arrived[0], 0
	p.arrived, p.ingesting, p.waitingSince = slices.Delete(p.arrived, 0, 1), false, r.links.Now()
	bytes := 0
	for _, buffer := range a.buffers {
		p.frames, bytes = p.frames-1, bytes+len(*buffer)
		r.links.Send(s.link, &wire.Taken{}, nil)
	}
	r.noteOrphans(p, results)
	for i := range results {
		if results[i].Status == store.Accepted {
			found++
		}
	}
	if found > 0 {
		p.found, p.termClaims, p.termBytes = p.found+found, p.termClaims+found, p.termBytes+bytes
		if r.repaired += uint64(found); p.backlog {
			r.backlogAt = r.links.Now()
			r.host.Progressed()
		}
	}
	if !a.last {
		return
	}
	if slices.Contains(p.open[0].arrived, false) {
		r.links.Shun(s.link, errors.New("it does not supply the blocks that it listed"))
		return
	}
	p.expected -= len(p.open[0].ids)
	p.open = slices.Delete(p.open, 0, 1)
}
