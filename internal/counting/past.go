package counting

import "sort"

// Judged is how an observation fares as a root.
type Judged struct {
	Copied bool
	// Times has those of its run and its report, and Known since when each has been known.
	Times, Known [2]uint64
}

// undo remembers the values that some things had before each change.
type undo[K, V comparable] struct {
	touched   map[K]V // by the claim in hand, as they were before it
	earlier   map[K][]until[V]
	changedBy map[uint64][]K // by the end of each until
	changes   int
}

// until is a value that held among the claims below any seq that is less than end.
type until[V any] struct {
	end   uint64
	value V
}

func newUndo[K, V comparable]() undo[K, V] {
	return undo[K, V]{earlier: map[K][]until[V]{}, changedBy: map[uint64][]K{}}
}

// touch must be called before a value changes. The zero undo remembers nothing.
func (u *undo[K, V]) touch(key K, value V) {
	if _, touched := u.touched[key]; touched || u.earlier == nil {
		return
	} else if u.touched == nil {
		u.touched = map[K]V{}
	}
	u.touched[key] = value
}

func (u *undo[K, V]) note(end uint64, now func(K) V) {
	for key, was := range u.touched {
		if now(key) != was {
			u.earlier[key], u.changes = append(u.earlier[key], until[V]{end, was}), u.changes+1
			u.changedBy[end] = append(u.changedBy[end], key)
		}
	}
	u.touched = nil
}

func (u *undo[K, V]) before(end uint64, key K, now func(K) V) V {
	earlier := u.earlier[key]
	if i := sort.Search(len(earlier), func(i int) bool { return earlier[i].end > end }); i < len(earlier) {
		return earlier[i].value
	}
	return now(key)
}

// past is what an Evaluation remembers for JudgedBefore.
type past struct {
	copies undo[int32, bool]
	dates  undo[uint32, dates]
	names  int // that there were at the last note
}

type dates struct{ time, known uint64 }

// RememberRoots makes JudgedBefore good for every seq from now on.
func (r *Evaluation) RememberRoots() {
	r.past = past{newUndo[int32, bool](), newUndo[uint32, dates](), len(r.byNumber)}
}

// JudgedBefore returns how an observation with a run fared among the claims below a seq. It must not be voided or revoked.
func (r *Evaluation) JudgedBefore(i int, end uint64) Judged {
	run, report := r.past.dates.before(end, r.claims[i].Run, r.datesOf), r.past.dates.before(end, r.claims[i].Report, r.datesOf)
	return Judged{r.past.copies.before(end, int32(i), r.isCopied), [2]uint64{run.time, report.time}, [2]uint64{run.known, report.known}}
}

// ChangedBy returns the earlier claims that became or ceased to be copies as the claim of a seq came, and the names that it dated anew.
// JudgedBefore must be good for that seq.
func (r *Evaluation) ChangedBy(seq uint64) (claims []int32, names []uint32) {
	return r.past.copies.changedBy[seq+1], r.past.dates.changedBy[seq+1]
}

func (r *Evaluation) notePast(end uint64) {
	r.past.copies.note(end, r.isCopied)
	r.past.dates.note(end, r.datesOf)
	r.past.names = len(r.byNumber)
}

func (r *Evaluation) isCopied(i int32) bool { return r.states[i].status == Copied }

func (r *Evaluation) datesOf(number uint32) dates {
	return dates{r.byNumber[number].time(), r.byNumber[number].known}
}

func (r *Evaluation) touchDates(number uint32) {
	if int(number) < r.past.names { // or else no earlier root has it
		r.past.dates.touch(number, r.datesOf(number))
	}
}

func (r *Evaluation) touchStatus(i int32) {
	if int(i) < len(r.states)-1 {
		r.past.copies.touch(i, r.isCopied(i))
	}
}
