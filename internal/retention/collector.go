package retention

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/reconcile"
	"tallowreach.example/echomem/internal/store"
)

const (
	// A marking is cheap in a store of fewer claims than this.
	smallStore = 10_000
	// So it is in one that has gained no claim for a step, after this much rest for each claim that it holds.
	restPerClaim = 50 * time.Microsecond
)

// Collector carries out a Machine's tasks on a store, and says what the store may take in. It is safe for concurrent use, but for Do.
type Collector struct {
	store  *store.Store
	policy func() identity.Policy
	log    *slog.Logger

	// pending is the marking that is being made or kept, if any.
	pending atomic.Pointer[pending]
	// unjudged counts the claims before the horizon that the cut had to spare, or that a restore has since brought.
	unjudged atomic.Uint64
	restores restores
	// front is the horizon of the latest cut that is in force anywhere.
	front atomic.Uint64
	reach atomic.Uint64 // the Machine's

	// head is the store's as of grewAt, and droppedAt when the last cut was made.
	head              uint64
	grewAt, droppedAt time.Time
	// begun is the Issued of the last task's policy, and foundFull is set if the disk was full before its first.
	begun     uint64
	foundFull bool
	reported  string // each fault is logged once, however long it lasts
}

// NewCollector takes up the cut that a store was left at. Policy returns the latest.
func NewCollector(s *store.Store, policy func() identity.Policy, log *slog.Logger) *Collector {
	c := &Collector{store: s, policy: policy, log: log}
	// Release 0.2.0 kept only the horizon. Any policy may have made that, so it stands only if each has been as tight as the last.
	if note := s.Note(); len(note) == 8 {
		var cut Cut
		if policy, horizon := policy(), binary.BigEndian.Uint64(note); policy.Expires() && policy.Loosened == 0 && horizon != 0 {
			cut = Cut{Policy: policy.Issued, Horizon: horizon}
		}
		c.report(s.SetNote(noteOf(cut, nil)))
	}
	return c
}

// cutBytes is the size of a Cut in a note.
const cutBytes = 24

// noteOf keeps what a cut has spared with it, so that a node which comes back hears of that from any peer, whoever has restarted.
func noteOf(cut Cut, awaited Awaited) []byte {
	note, _ := binary.Append(nil, binary.BigEndian, cut) // the sizes are fixed
	note, _ = binary.Append(note, binary.BigEndian, []Span(awaited))
	return note
}

func awaitedIn(note []byte) Awaited {
	note = note[min(cutBytes, len(note)):]
	spans := make([]Span, len(note)/binary.Size(Span{}))
	_, _ = binary.Decode(note, binary.BigEndian, spans) // it is long enough
	return spans
}

// Cut returns the store's. It changes in the same turn of the writer as the claims go.
func (c *Collector) Cut() Cut {
	note := c.store.Note()
	if len(note) < cutBytes { // it has never dropped
		return Cut{}
	}
	return Cut{binary.BigEndian.Uint64(note), binary.BigEndian.Uint64(note[8:]), binary.BigEndian.Uint64(note[16:])}
}

// Horizon returns the clock before which claims may be gone, or 0. Call it after a read, to know whether what that did not find has expired.
func (c *Collector) Horizon() uint64 {
	if cut := c.Cut(); cut.Policy >= c.policy().Loosened {
		return cut.Horizon
	}
	return 0
}

// SetFront notes the latest cut that is in force anywhere.
func (c *Collector) SetFront(cut Cut) { c.front.Store(cut.Horizon) }

// LabHorizon is Horizon, or the lab's if this node is behind. It cannot tell whether a claim between the two, which it lacks, has expired.
func (c *Collector) LabHorizon() uint64 { return max(c.Horizon(), c.front.Load()) }

// SetReach notes the Machine's.
func (c *Collector) SetReach(clock uint64) { c.reach.Store(clock) }

// Reach is LabHorizon, or as far as that may have come if this node is out of touch with the lab.
func (c *Collector) Reach() uint64 { return max(c.LabHorizon(), c.reach.Load()) }

// SetStands notes the Machine's.
func (c *Collector) SetStands(stands bool) {
	c.store.SetGrace(c.policy().Grace)
	c.store.SetDropStands(stands)
}

// Insist follows the Machine's Insists.
func (c *Collector) Insist(policy uint64) { c.store.InsistOnDrop(policy, c.policy().Grace) }

// CanUndo is the store's.
func (c *Collector) CanUndo() bool { return c.store.CanUndo() }

// Full reports whether the store's disk is.
func (c *Collector) Full() bool { return errors.Is(c.store.Unwritable(), store.ErrFull) }

// Dropped is the store's.
func (c *Collector) Dropped(seq uint64) bool { return c.store.Dropped(seq) }

// Admits is the function of that name for this store. It is asked once about each new claim from a peer.
func (c *Collector) Admits(from Cut, clock uint64) bool {
	admitted := Admits(c.Cut(), from, clock)
	switch p := c.pending.Load(); {
	case !admitted || p == nil || clock >= p.cut.Horizon:
	case from.Before(p.cut):
		p.tainted.Store(true)
	default:
		p.vouched.Add(1)
	}
	return admitted
}

// Do carries out a task.
func (c *Collector) Do(ctx context.Context, task Task, needed Needed) (proposed Cut, err error) {
	if issued := task.Policy.Issued; issued != 0 && issued != c.begun { // a marking takes room too
		c.begun, c.foundFull = issued, c.Full()
		c.store.NotePolicy(issued, task.Policy.Grace)
	}
	switch task.Verb {
	case Look:
		proposed, err = c.look(task, len(needed.Lone) > 0)
	case Mark:
		err = c.mark(ctx, task)
	case Tend:
		err = c.tend(ctx, task, Needed{Awaited: needed.Awaited})
	case Drop:
		if !task.Leads {
			needed.Lone = nil
		}
		if task.Undoable > 0 && (!c.foundFull || !c.Full()) {
			err = c.store.AllowUndo(task.Undoable)
		}
		if err == nil {
			err = c.tend(ctx, task, needed)
		}
		if err == nil {
			err = c.drop(ctx)
		}
	case Settle:
		err = c.settle(needed.Away)
	case Retreat:
		err = c.retreat(ctx, task.Cut)
	}
	if err != nil || task.Verb == Forget || task.Verb == Settle || task.Verb == Retreat {
		if p := c.pending.Swap(nil); p != nil && p.drop != nil {
			p.drop.Abandon()
		}
	} else if p := c.pending.Load(); p != nil {
		p.await()
	}
	if ctx.Err() == nil && !errors.Is(err, ErrStale) {
		c.report(err)
	}
	return proposed, err
}

// retreat leaves the cut last, so that a node which stops meanwhile, or runs out of room, carries on later.
func (c *Collector) retreat(ctx context.Context, from Cut) error {
	if err := c.store.Undo(ctx); err != nil {
		return fmt.Errorf("%w: %w", errNotUndone, err)
	}
	c.log.Info("the horizon has gone back to none", "from", timeOf(from.Horizon))
	return c.store.SetNote(noteOf(Cut{}, nil))
}

func (c *Collector) report(err error) {
	if err != nil && err.Error() != c.reported {
		c.reported = err.Error()
		c.log.Warn("old claims could not be collected, and will be tried again", "cause", err)
	}
}

func timeOf(clock uint64) time.Time { return time.UnixMicro(int64(clock)).UTC() }

func (c *Collector) look(task Task, lone bool) (proposed Cut, err error) {
	if head := c.store.Head(); head != c.head {
		c.head, c.grewAt = head, time.Now()
	}
	held, unjudged := c.store.Stats().Claims, c.unjudged.Load()
	quiet := time.Since(c.grewAt) >= task.Policy.Step && time.Since(c.droppedAt) >= time.Duration(held)*restPerClaim
	if lone || c.restores.running(task.Policy) { // they would be spared again
		unjudged = 0
	}
	err = c.withCounter(func(count Counter) {
		proposed = Propose(task.Policy, task.Cut, task.Clock, unjudged, held < smallStore || quiet || c.Full(), count)
	})
	if err != nil {
		return Cut{}, fmt.Errorf("counting the old claims: %w", err)
	}
	return proposed, nil
}

func (c *Collector) withCounter(fn func(Counter)) error {
	return c.store.WithRanges(func(tree *reconcile.Tree) (err error) {
		fn(func(before uint64) uint64 {
			if before == 0 {
				return 0
			}
			_, count, countErr := tree.Digest(before)
			err = errors.Join(err, countErr)
			return count
		})
		return err
	})
}

// Collect makes a cut at once, with no regard for any peer. It is for a store that is on no mesh, as in tests and benchmarks.
func (c *Collector) Collect(ctx context.Context, policy identity.Policy, cut Cut) error {
	for _, verb := range []Verb{Mark, Drop, Settle} {
		if _, err := c.Do(ctx, Task{Verb: verb, Cut: cut, Policy: policy}, Needed{}); err != nil {
			return err
		}
	}
	return c.store.Reclaim(ctx)
}
