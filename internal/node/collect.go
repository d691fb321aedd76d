package node

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/mesh/horizons"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/store/expiry"
)

const (
	// A node looks at its horizon about twice a step, and at least this often. The gaps vary, so that nodes do not all collect at once.
	mostLookGap = 10 * time.Second
	// A restore brings old claims before the later ones that keep them, so a collection
	// waits until none has come for a step, within these bounds.
	leastRestorePause, mostRestorePause = 5 * time.Second, time.Minute
	// A store of fewer claims than this is collected at every step.
	smallStore = 10_000
	// So is one that has gained no claim for a step, with this much rest between for each claim that it holds.
	restPerClaim = 50 * time.Microsecond
)

// collector lets claims go as the lab's policy says. Without one it sleeps until the records change.
type collector struct {
	store    *store.Store
	mesh     *mesh.Mesh
	registry *identity.Registry
	node     string
	log      *slog.Logger
	changed  chan struct{}

	// policy is the one that the store's floor follows, and least the last horizon that it gave.
	policy identity.Retention
	least  uint64
	// spread is the seq below which every acknowledged claim has had a second copy.
	spread uint64
	// heldBack is set if the last collection left claims that had none.
	heldBack bool
	// head is the store's as of grewAt, and collectedAt when the last collection ended.
	head                uint64
	grewAt, collectedAt time.Time
	reported            string // each fault is logged once, however long it lasts
}

// newCollector must come before the mesh starts, so that the first pulls bring back nothing that has expired.
func (n *node) newCollector(s *store.Store) *collector {
	c := &collector{store: s, registry: n.registry, node: n.key.Name(), log: n.Log, changed: make(chan struct{}, 1)}
	if _, expires := n.registry.View().Retention(); expires {
		s.SetFloor(s.Expiry().Horizon)
	}
	return c
}

func (c *collector) recordsChanged() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *collector) start(m *mesh.Mesh) (stop func()) {
	c.mesh = m
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for ctx.Err() == nil {
			var due <-chan time.Time
			if policy, expires := c.registry.View().Retention(); expires {
				c.report(ctx, c.look(ctx, policy))
				gap := min(policy.Step*2/3, mostLookGap)
				due = time.After(gap/2 + rand.N(gap/2))
			} else {
				c.policy = policy
				c.store.SetFloor(0)
			}
			select {
			case <-ctx.Done():
			case <-c.changed:
			case <-due:
			}
		}
	})
	return func() { cancel(); running.Wait() }
}

func (c *collector) report(ctx context.Context, err error) {
	switch {
	case err == nil || ctx.Err() != nil || errors.Is(err, store.ErrRecordsChanged):
		c.reported = ""
	case errors.Is(err, store.ErrFull) && c.store.Unwritable() == nil: // it has made room
	case err.Error() != c.reported:
		c.reported = err.Error()
		c.log.Warn("old claims could not be collected, and will be tried again", "cause", err)
	}
}

// mayCollect wants the node to be ready, and so to know the policy and what cites its old claims, and to have heard another's
// clock. It must not wait for a heal, whose pulls are dear until the horizons are equal.
func (c *collector) mayCollect(policy identity.Retention, peers mesh.Status, heard horizons.Heard) bool {
	restoring := c.store.SinceRestore() < min(max(policy.Step, leastRestorePause), mostRestorePause)
	return peers.Ready && !restoring && (len(heard.Clocks) > 0 || peers.Connected == 1)
}

// hasLeisure reports whether a collection costs too little to be worth putting off.
func (c *collector) hasLeisure(policy identity.Retention) bool {
	if head := c.store.Head(); head != c.head {
		c.head, c.grewAt = head, time.Now()
	}
	held := c.store.Stats().Claims
	return held < smallStore || time.Since(c.grewAt) >= policy.Step && time.Since(c.collectedAt) >= time.Duration(held)*restPerClaim
}

// look collects if the horizon has moved, or the last collection was not complete. A full disk waits for nothing.
func (c *collector) look(ctx context.Context, policy identity.Retention) (err error) {
	peers, heard, full := c.mesh.Status(), c.mesh.Horizons(), errors.Is(c.store.Unwritable(), store.ErrFull)
	if !full && !c.mayCollect(policy, peers, heard) {
		return nil
	}
	if c.policy != policy {
		c.policy, c.least, c.heldBack = policy, 0, false
	}
	var horizon uint64
	clock := uint64(max(0, time.Now().UnixMicro()))
	if now := expiry.Now(clock, heard.Clocks); c.hasLeisure(policy) || full {
		horizon, err = c.store.HorizonOf(policy, now, c.least)
	} else {
		horizon, err = c.store.NextHorizon(policy, now, c.least, heard.Collections)
	}
	if before := c.store.Expiry().Horizon; horizon < before && err == nil && !full {
		// The floor may fall for a looser policy, but not, after a start, for a slow clock here or at a peer.
		if latest, err := c.store.HorizonOf(policy, slices.Max(append(heard.Clocks, clock)), c.least); latest >= before || err != nil {
			return err
		}
	}
	switch {
	case err != nil:
		return err
	case horizon == 0:
		c.store.SetFloor(0)
		return nil
	case c.store.Expiry().Collected.Vouches(policy) == horizon, c.heldBack && c.least == horizon && !hasSpread(peers):
		return nil
	}
	return c.collect(ctx, policy, horizon)
}

func hasSpread(peers mesh.Status) bool { return peers.OneCopy == 0 || peers.Roster == 1 }

func (c *collector) collect(ctx context.Context, policy identity.Retention, horizon uint64) error {
	c.store.SetFloor(horizon)
	c.least = horizon
	// A claim counts as having one copy only once its publish has given up on a second.
	head := c.store.Head()
	if err := c.store.AwaitPublishes(ctx); err != nil {
		return err
	}
	if hasSpread(c.mesh.Status()) {
		c.spread = head
	}
	began := time.Now()
	swept, err := c.store.Collect(ctx, store.Sweep{
		Policy: policy, Horizon: horizon, Node: c.node, Unspread: c.spread,
		// A pull brings the oldest claims first, and what keeps them later.
		Await: func() error { return c.mesh.AwaitPulls(ctx, horizon) },
		Holds: func() bool {
			latest, _ := c.registry.View().Retention()
			return latest == policy
		},
	})
	c.collectedAt = time.Now()
	if c.heldBack = swept.HeldBack > 0 && err == nil; err == nil && swept.Dropped+uint64(swept.Orphans) > 0 {
		c.log.Info("collected", "horizon", time.UnixMicro(int64(horizon)).UTC(), "dropped", swept.Dropped, "older_kept", swept.Kept,
			"pending_dropped", swept.Orphans, "took", time.Since(began).Round(time.Millisecond))
	}
	return err
}
