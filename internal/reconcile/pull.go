package reconcile

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tallowreach.example/echomem/claim"
)

const (
	// maxAhead bounds how far past the first open task a request reaches,
	// counting the tasks that its splits may add.
	maxAhead = 8192
	// maxWaiting bounds the ids that are found while an earlier span is open.
	maxWaiting = 1 << 15
	// maxListWork leaves part of each answer to splits, which prepare the next round's lists.
	maxListWork = maxWork * 7 / 8
	// workPerPace bounds the rest of a round's work by its Pace.
	workPerPace = 32
	// Each missing id that is found pays for reading creditPerID of the peer's, up to maxCredit.
	creditPerID, maxCredit = 3, 1 << 16
)

// A Pull finds the ids that one peer holds and this node lacks. Call Request,
// have the peer Answer it, and pass that to Receive, until Done. Both sets may
// grow between calls. After an error the Pull is of no further use.
//
// By the time it is done, Receive has returned every id outside the skipped
// window that the peer held at its first answer and this node still lacks.
//
// Each call does bounded work, whatever the peer sends. A peer that lies can
// hide ids or invent them, and can make a pull read this node's set once over;
// beyond that it gets another round only by naming minPage ids.
type Pull struct {
	// Pace, unless it is 0, is about the most ids that the next round lists. It doubles after each round that lists any.
	// A pull that may yet be given up has then cost little.
	Pace int

	salt  salt
	skip  Window
	tasks []*task // disjoint, in order; the first is open
	asked []*task // those in the last request, in order
	// credit is how many ids may be listed with none left out. It is high where most of the peer's ids have lately proved
	// new, as after a split. One long scan on each side then costs far less than splits, prints and many short ones.
	credit int
}

// A task is a span in which the two sets differ.
type task struct {
	span
	op           byte       // the query to send next; 0 once the task is closed
	ours, theirs uint64     // ids in the span when its parent was split
	from         claim.ID   // where its list goes on
	whole        bool       // its list leaves nothing out
	missing      []claim.ID // found, but not yet returned
	parts        []*task    // what a split has put in its place
}

// NewPull starts a pull that ignores the ids in skip. The salt must be one
// that nobody could have foreseen.
func NewPull(randomSalt uint64, skip Window) *Pull {
	return &Pull{salt: salt(randomSalt), skip: skip, tasks: []*task{{op: opCompare}}}
}

// Done reports whether every missing id has been returned.
func (p *Pull) Done() bool { return len(p.tasks) == 0 }

// Left returns how many ids, at least, have yet to be returned, by the peer's own counts.
func (p *Pull) Left() (ids int) {
	for _, t := range p.tasks {
		ids += len(t.missing)
		if t.op != 0 && t.theirs > t.ours {
			ids += int(min(t.theirs-t.ours, maxWork))
		}
	}
	return ids
}

// Lacking is Left for a report of progress. No count of the peer's is bounded in it.
func (p *Pull) Lacking() (ids uint64) {
	for _, t := range p.tasks {
		ids += uint64(len(t.missing))
		if t.op != 0 && t.theirs > t.ours {
			ids += t.theirs - t.ours
		}
	}
	return ids
}

// Surplus returns about how many ids this node holds and the peer lacks, in the spans that are yet to be compared.
// Each adds to the cost of the pull, and nothing to what it finds.
func (p *Pull) Surplus() (ids int) {
	for _, t := range p.tasks {
		if (t.op == opSplit || t.op == opList) && t.ours > t.theirs {
			ids += int(min(t.ours-t.theirs, maxWork))
		}
	}
	return ids
}

// Request returns the next message for the peer. The pull must not be Done.
func (p *Pull) Request(t *Tree) ([]byte, error) {
	v, err := t.view(p.skip)
	if err != nil {
		return nil, err
	}
	b := binary.BigEndian.AppendUint64([]byte{version}, uint64(p.salt))
	b = binary.AppendUvarint(binary.AppendUvarint(b, p.skip.From), p.skip.To)
	b = binary.AppendUvarint(b, uint64(p.choose()))
	for _, task := range p.asked {
		if b, err = p.appendQuery(b, v, task); err != nil {
			return nil, err
		}
	}
	return b, nil
}

// choose picks the earliest open tasks that one answer is likely to cover, and says how many ids it may list.
func (p *Pull) choose() (most int) {
	p.asked, most = p.asked[:0], cmp.Or(p.Pace, maxWork)
	ahead, waiting, work, listed := 0, 0, 0, 0
	for _, task := range p.tasks {
		ahead++
		if ahead > maxAhead || work >= min(maxWork, workPerPace*most) {
			break
		}
		waiting += len(task.missing)
		whole := (task.op == opSplit || task.op == opList) && task.theirs < uint64(p.credit)
		switch {
		case whole || task.op == opList || task.op == opListFrom:
			if len(p.asked) > 0 && (work >= maxListWork || waiting >= maxWaiting || listed >= most || whole && listed >= p.credit) {
				continue
			}
			listed += int(min(task.theirs, maxWork))
			if whole {
				task.op, task.whole = opList, true
			}
		case task.op == opCompare || task.op == opSplit:
			ahead += fanOut
		default:
			continue
		}
		work += task.work()
		p.asked = append(p.asked, task)
	}
	if listed > 0 {
		p.Pace = min(2*p.Pace, maxWork)
	}
	return most
}

// work estimates what the task's query costs the peer.
func (t *task) work() int {
	theirs := int(min(t.theirs, maxWork))
	switch {
	case t.op == opSplit && theirs > maxLeaf:
		return 2 * seekWork
	case t.op == opSplit:
		return 3*seekWork + theirs
	default:
		return seekWork + 1 + theirs*(1+listWork) + t.prints()
	}
}

// prints says how many of our ids to name in a list query, for the peer to
// leave out: all of them, if that is likely to be the shorter way.
func (t *task) prints() int {
	const printsPerID = 4 // a print is about a quarter of a listed id
	if t.op != opList || t.whole || t.ours > maxLeaf || t.ours/printsPerID > t.theirs {
		return 0
	}
	return int(t.ours)
}

func (p *Pull) appendQuery(b []byte, v *view, t *task) ([]byte, error) {
	b = append(b, t.op)
	switch t.op {
	case opCompare:
		all, err := v.summary(t.span)
		return binary.BigEndian.AppendUint64(b, p.salt.print(all.hash[:])), err
	case opSplit:
		return t.appendTo(b), nil
	case opListFrom:
		return append(t.appendTo(b), t.from[:]...), nil
	default:
		return p.appendPrints(t.appendTo(b), v, t)
	}
}

func (p *Pull) appendPrints(b []byte, v *view, t *task) ([]byte, error) {
	if t.prints() == 0 {
		return append(b, 0), nil
	}
	ids, err := v.ids(t.span, t.prints())
	prints := make([]uint64, len(ids))
	for i := range ids {
		prints[i] = p.salt.print(ids[i][:])
	}
	slices.Sort(prints)
	b = binary.AppendUvarint(b, uint64(len(prints)))
	for _, print := range prints {
		b = binary.BigEndian.AppendUint64(b, print)
	}
	return b, err
}

// advance puts split tasks' parts in their place, and returns the missing ids
// that no open span comes before.
func (p *Pull) advance() (missing []claim.ID) {
	tasks := make([]*task, 0, len(p.tasks))
	for _, t := range p.tasks {
		if len(tasks) == 0 {
			missing, t.missing = join(missing, t.missing), nil
		}
		if t.op != 0 || len(t.missing) > 0 {
			tasks = append(tasks, t)
		}
		tasks = append(tasks, t.parts...)
	}
	p.tasks, p.asked = tasks, nil
	return missing
}
