package watch

import (
	"slices"
	"sync"

	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/tally"
)

// effect is what one claim, or one step of a scan, does to one finding. It is the same for every watch,
// and each part of it is worked out by the first that needs it.
type effect struct {
	row  tally.Row   // of the claim, if it is one's
	page *effectPage // nil if it is not shared

	mu sync.Mutex
	// affected is the other findings that a retraction may change.
	affected    []uint64
	hasAffected bool

	stage    query.Stage // the finding afterwards
	hasStage bool

	// was and is are the finding's numbers before and after. Only was can be nil, and neither is set if it is idle.
	was, is    *query.Finding
	idle       bool // it changes no count
	hasNumbers bool

	statement *query.Spelling

	telling
	snapshotClaims uint64 // the store's claims when stage's head was read
	// linked says that its events may have joined numbers, which the claims of other findings change.
	linked bool
}

// telling is the part of an effect that depends on what has come since.
type telling struct {
	newest *query.Stage // the finding now, but for its end
	// judged says for some queries whether a later event will overtake this one.
	judged []judged
	// events has the event as a rise and as a fall, current and outdated.
	events [2][2]*Event
}

type judged struct {
	threshold                query.Threshold
	changes, hints, outdated bool
}

// steady reports whether only a claim of the finding's own can change its numbers.
func steady(s *query.Stage) bool { return !s.Conclusions && !s.Head.Thinned() }

// affectedBy returns the other findings that a retraction may change. The caller has locked the effect, and must not change them.
func (e *effect) affectedBy(v *query.View, records query.RecordsMark) (_ []uint64, err error) {
	if !e.hasAffected && e.row.MayAffectOthers() {
		e.affected, err = v.AffectedBy(&e.row, v.AsOf(records))
		e.hasAffected = err == nil
		e.page.grow(8 * len(e.affected))
	}
	return e.affected, err
}

// affectedWith lists the findings that a retraction may change, with its own.
func (e *effect) affectedWith(v *query.View, records query.RecordsMark) (tally.Falling, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	affected, err := e.affectedBy(v, records)
	return query.FallingOf(slices.Concat(affected, []uint64{e.row.Finding})), err
}

// moveTo brings an effect's head to a reader's snapshot, and forgets what may be wrong there.
func (e *effect) moveTo(v *query.View) error {
	if e.snapshotClaims == v.Head.Claims {
		return nil
	}
	head, err := v.Index.Head(e.stage.Number)
	if err != nil {
		return err
	}
	if !e.linked {
		if e.linked, err = v.Linked(e.stage.Number); err != nil {
			return err
		}
	}
	switch {
	case e.newest != nil && steady(e.newest) && !e.linked && head == e.stage.Head:
	case v.Head.Claims < e.snapshotClaims || head.Thinned():
		e.telling = telling{}
	default:
		e.keepHistory(head)
	}
	e.stage.Head, e.snapshotClaims = head, v.Head.Claims
	return nil
}

// keepHistory keeps what later claims cannot change: an event that is outdated stays so, and only its messages go up.
func (e *effect) keepHistory(head tally.Head) {
	e.newest = nil
	e.judged = slices.DeleteFunc(e.judged, func(j judged) bool { return !j.outdated })
	for i := range e.events {
		old := e.events[i][query.Bit(true)]
		if old != nil && head != e.stage.Head {
			old = &Event{EventID: old.EventID, Finding: old.Finding, Version: old.Version, OwnEvidence: old.OwnEvidence, Fell: old.Fell, Outdated: true}
			old.Finding.Claims, old.Finding.Relays = int(head.Claims), int(head.Relays)
		}
		e.events[i] = [2]*Event{nil, old}
	}
}
