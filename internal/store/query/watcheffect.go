package query

import (
	"slices"
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/internal/store/tally"
)

// effect is what one claim, or one step of a scan, does to one finding. It is the same for every watch,
// and each part of it is worked out by the first that needs it.
type effect struct {
	row tally.Row // of the claim, if it is one's

	mu sync.Mutex
	// shaken is the other findings that a retraction may change.
	shaken    []uint64
	hasShaken bool

	stage    stage // the finding afterwards
	hasStage bool

	// was and is are the finding's numbers before and after. Only was can be nil, and neither is set if it is idle.
	was, is    *Finding
	idle       bool // it changes no count
	hasNumbers bool

	statement *spelling

	telling
	moment uint64 // the store's claims when stage's head was read
}

// telling is the part of an effect that depends on what has come since.
type telling struct {
	newest *stage // the finding now, but for its end
	// judged says for some queries whether a later event will overtake this one.
	judged []judged
	// events has the event as a rise and as a fall, current and outdated.
	events [2][2]*WatchEvent
}

type judged struct {
	threshold         Threshold
	changes, outdated bool
}

// steady reports whether only a claim of the finding's own can change its numbers.
func (s *stage) steady() bool { return !s.Conclusions && !s.head.Thinned() }

// effects is what the open watches have worked out lately. It is good for one epoch, and is started
// afresh once it has grown too large, which costs only the work since the slowest watch's last step.
type effects struct {
	epoch
	bytes    atomic.Int64
	ofClaims [recentClaims]atomic.Pointer[effect]

	mu      sync.Mutex
	ofScans map[watchPosition]*effect
}

// epoch is all that an effect depends on beside the claims.
type epoch struct {
	dropped, edition uint64
	records          recordsMark
	withheld         int
}

const (
	// A watch that is more than recentClaims behind works alone, so that it does not displace what the others need.
	recentClaims = 8192
	// effectBytes is about the size of an effect without its text and events.
	effectBytes, mostEffectBytes = 1024, 16 << 20
	mostJudged, judgedBytes      = 32, 80
)

// sharedEffects returns the effects for a position, or nil if its watch must work alone.
func (v *view) sharedEffects(at *watchPosition) *effects {
	if at.records.withdrawals != v.census.Heeded() || v.Head.Claims-at.Claims > recentClaims {
		return nil
	}
	ids, findings := v.signers.Withheld()
	now := epoch{v.Dropped, v.state.Edition, at.records, len(ids) + len(findings)}
	held := v.recentDrops.effects.Load()
	if held != nil && held.epoch == now && held.bytes.Load() < mostEffectBytes {
		return held
	}
	fresh := &effects{epoch: now, ofScans: map[watchPosition]*effect{}}
	v.recentDrops.effects.CompareAndSwap(held, fresh)
	return fresh
}

// known returns the effect of a claim, if another watch has come to it.
func (c *effects) known(seq uint64) *effect {
	if c == nil {
		return nil
	}
	if e := c.ofClaims[seq%recentClaims].Load(); e != nil && e.row.Seq == seq {
		return e
	}
	return nil
}

func (c *effects) ofClaim(r *tally.Row) *effect {
	e := c.known(r.Seq)
	if e == nil {
		e = &effect{row: *r}
		c.ofClaims[r.Seq%recentClaims].Store(e)
		c.grow(effectBytes)
	}
	return e
}

// ofScan returns the effect on the finding that a scan has come to.
func (c *effects) ofScan(at *watchPosition) *effect {
	if c == nil {
		return new(effect)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ofScans[*at] == nil {
		c.ofScans[*at] = new(effect)
		c.grow(effectBytes)
	}
	return c.ofScans[*at]
}

func (c *effects) grow(bytes int) {
	if c != nil {
		c.bytes.Add(int64(bytes))
	}
}

// shakenBy returns the other findings that a retraction may change. The caller has locked its effect, and must not change them.
func (c *effects) shakenBy(v *view, e *effect) (_ []uint64, err error) {
	if !e.hasShaken {
		e.shaken, err = v.shakenBy(&e.row)
		e.hasShaken = err == nil
		c.grow(8 * len(e.shaken))
	}
	return e.shaken, err
}

// shakenWith lists the findings that a retraction may change, with its own.
func (c *effects) shakenWith(v *view, seq uint64) (_ tally.Falling, err error) {
	e := c.known(seq)
	if e == nil {
		e = new(effect)
		if e.row, err = v.ix.Row(seq); err != nil {
			return nil, err
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	shaken, err := c.shakenBy(v, e)
	return fallingOf(slices.Concat(shaken, []uint64{e.row.Finding})), err
}

// moveTo brings an effect's head to a reader's moment, and forgets what may be wrong there.
func (e *effect) moveTo(v *view) error {
	if e.moment == v.Head.Claims {
		return nil
	}
	head, err := v.ix.Head(e.stage.finding)
	if err != nil {
		return err
	}
	if head != e.stage.head || e.newest != nil && !e.newest.steady() {
		e.telling = telling{}
	}
	e.stage.head, e.moment = head, v.Head.Claims
	return nil
}
