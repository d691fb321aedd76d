package retention

import (
	"sync/atomic"
	"time"

	"tallowreach.example/echomem/internal/manifest"
)

// memory is what expiry keeps in the manifest.
type memory struct {
	// sure is the latest lived time, and abandoned the furthest horizon that any node is known to have left for none.
	sure      atomic.Int64
	abandoned atomic.Uint64
	saving    atomic.Bool
}

// The lived time is saved at least this often, and as soon as it falls. To lose some only puts a drop off.
const saveLivedEvery = time.Minute

// Dates returns the record of the dates that nodes have given.
func (c *Collector) Dates() *Dates { return c.dates }

func (c *Collector) recall() {
	began := time.Now()
	c.dates = NewDates(c.store.Manifest().Record().Dates, func() time.Duration { return time.Since(began) }, c.policy, func(d manifest.Dates) error {
		return c.store.Manifest().Update(func(r *manifest.Record) { r.Dates = d })
	})
	c.memory.sure.Store(c.Lived().Sure)
	c.memory.abandoned.Store(c.store.Manifest().Record().Abandoned)
	if kept := c.store.Manifest().Record().Kept; kept.Cut == c.Cut().name() {
		c.kept = kept.Claims
	}
}

// saveKept passes over an error, after which a restart puts the far horizon off by a cut.
func (c *Collector) saveKept() {
	if c.policy().Total != 0 {
		_ = c.store.Manifest().Update(func(r *manifest.Record) { r.Kept = manifest.Kept{Cut: c.Cut().name(), Claims: c.kept} })
	}
}

// Lived returns what was last saved. A store under a policy that has saved none has lived until its last claim came,
// or until that policy was signed.
func (c *Collector) Lived() manifest.Lived {
	saved, policy := c.store.Manifest().Record().Lived, c.policy()
	if saved.Offered != 0 || !policy.Expires() || c.store.Arrivals == nil {
		return saved
	}
	_, last := c.store.Arrivals.Around(time.Now())
	at := int64(c.store.Arrivals.Of(max(1, last.End) - 1).At())
	at = max(at, min(int64(policy.Issued), time.Now().UnixMicro()))
	return manifest.Lived{Sure: at, Offered: at, Policy: policy.Issued}
}

// KeepLived takes what the Machine has lived through, and saves the memory if that is due. It does not wait.
func (c *Collector) KeepLived(l manifest.Lived) {
	c.memory.sure.Store(l.Sure)
	was, abandoned := c.store.Manifest().Record(), c.Abandoned()
	fell := min(l.Sure-was.Lived.Sure, l.Offered-was.Lived.Offered) < -skew.Microseconds()
	every := saveLivedEvery
	if p := c.policy(); p.Expires() && (l.Behind > 0 || l.Offered-l.Sure > skew.Microseconds()) { // or restarts could keep a step from ever standing
		every = min(every, p.AtLeast/10)
	}
	rose := l.Sure-was.Lived.Sure > every.Microseconds() || l.Behind < was.Lived.Behind
	if (fell || rose || l.Policy != was.Lived.Policy || abandoned > was.Abandoned) && c.memory.saving.CompareAndSwap(false, true) {
		go func() { // after an error it is due again
			_ = c.store.Manifest().Update(func(r *manifest.Record) { r.Lived, r.Abandoned = l, c.Abandoned() })
			time.AfterFunc(time.Second, func() { c.memory.saving.Store(false) })
		}()
	}
}

// Floor returns the earliest time by which this node may date a claim, or 0. One that was dated earlier would expire while young.
func (c *Collector) Floor() uint64 {
	policy := c.policy()
	if policy.AtLeast == 0 {
		return 0
	}
	return uint64(max(0, c.memory.sure.Load()-slack(policy)))
}

// Outlived returns the clock before which this node has lived to see claims grow old, whatever the lab's time is now, or 0.
func (c *Collector) Outlived() uint64 {
	policy := c.policy()
	if policy.AtLeast == 0 {
		return 0
	}
	return uint64(max(0, c.memory.sure.Load()-policy.AtLeast.Microseconds()))
}

// Abandoned returns the furthest horizon that the lab is known to have reached and then left, or 0. Claims from before it may have gone.
func (c *Collector) Abandoned() uint64 {
	if cut := c.Cut(); cut.Policy < c.policy().Loosened {
		c.NoteAbandoned(cut.Horizon)
	}
	return c.memory.abandoned.Load()
}

// NoteAbandoned takes such a horizon.
func (c *Collector) NoteAbandoned(horizon uint64) {
	for was := c.memory.abandoned.Load(); was < horizon && !c.memory.abandoned.CompareAndSwap(was, horizon); {
		was = c.memory.abandoned.Load()
	}
}

// retreat leaves the store's cut for none.
func (c *Collector) retreat() error {
	c.log.Info("the horizon has gone back to none", "from", timeOf(c.Cut().Horizon))
	c.NoteAbandoned(c.Cut().Horizon)
	abandoned := c.Abandoned()
	_ = c.store.Manifest().Update(func(r *manifest.Record) { r.Abandoned, r.Dropping = abandoned, nil }) // or else KeepLived does
	return c.store.SetNote(noteOf(Cut{}, nil))
}
