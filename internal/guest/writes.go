package guest

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"tallowreach.example/echomem/claim"
)

const (
	// remembered is how long every answer must reflect a write. By then it has spread, or coverage says that it may not have.
	remembered = time.Minute
	// mostRemembered bounds the bytes of that time's writes, each of which is taken to need writeOverhead more than its payload.
	mostRemembered, writeOverhead = 64 << 20, 160
	// mostWait is how long calls wait for a write's parents, in all. It is then left pending, since they may be on a dead node.
	mostWait = 5 * time.Second
	// offerBytes is about how much of them one request carries.
	offerBytes = 1 << 20
)

// ErrBusy refuses a publish for which the guest has no memory left.
var ErrBusy = errors.New("this node is catching up, and passes at most 64 MiB of claims a minute to its peer")

// A holder is a store that calls may be answered from: a peer's, or the guest's own.
type holder struct {
	// offering lets one call at a time bring it up to date.
	offering *semaphore.Weighted
	// next is the number of the first write that it may lack. Guest.mu guards it.
	next uint64
	own  bool
}

func (h *holder) is(other *holder) bool { return h == other || h.own && other.own }

func newHolder(own bool) holder { return holder{own: own, offering: semaphore.NewWeighted(1)} }

type write struct {
	Write
	at time.Time
	// through is where it was published. void is set if that refused it after all.
	through *holder
	void    bool
	// waited is how long holders have taken over it, and then failed.
	waited time.Duration
}

// memory is the claims that a guest has lately signed, oldest first. Guest.mu guards it.
type memory struct {
	writes []*write
	// first is the number of writes[0], among all that there have been.
	first uint64
	bytes int
	// overflowedAt is when a claim was last published on the guest's own store, and found no room here.
	overflowedAt time.Time
}

func (w *Write) size() int { return len(w.Payload) + writeOverhead }

func (m *memory) forgetOld() {
	for len(m.writes) > 0 && time.Since(m.writes[0].at) > remembered {
		m.bytes -= m.writes[0].size()
		m.writes[0] = nil
		m.writes, m.first = m.writes[1:], m.first+1
	}
}

// remember returns nil if there is no room for them all.
func (m *memory) remember(claims []Write, through *holder) (added []*write) {
	m.forgetOld()
	bytes, now := m.bytes, time.Now()
	for _, w := range claims {
		bytes, added = bytes+w.size(), append(added, &write{Write: w, at: now, through: through})
	}
	if bytes > mostRemembered {
		return nil
	}
	m.writes, m.bytes = append(m.writes, added...), bytes
	return added
}

// offerAgain has writes given to every holder, even the one that they were published through, which may not have stored them.
// Otherwise a retry there would not find them, and might get another id.
func (m *memory) offerAgain(writes []*write) {
	nowhere, now := new(holder), time.Now()
	for _, w := range writes {
		m.writes, m.bytes = append(m.writes, &write{Write: w.Write, at: now, through: nowhere}), m.bytes+w.size()
	}
}

// lacking returns some of the writes before end that a holder may lack, and the number of the one after those.
func (m *memory) lacking(h *holder, end uint64) (writes []Write, next uint64) {
	m.forgetOld()
	next = max(h.next, m.first)
	for bytes := 0; next < end && bytes < offerBytes; next++ {
		if w := m.writes[next-m.first]; !h.is(w.through) && !w.void {
			writes, bytes = append(writes, w.Write), bytes+w.size()
		}
	}
	if len(writes) == 0 {
		h.next = next
	}
	return writes, next
}

// offer returns once a holder has been given every write from before the call.
func (g *Guest) offer(ctx context.Context, h *holder, give func([]Write) error) error {
	g.mu.Lock()
	end := g.first + uint64(len(g.writes))
	writes, _ := g.lacking(h, end)
	g.mu.Unlock()
	if len(writes) == 0 {
		return nil
	}
	if err := h.offering.Acquire(ctx, 1); err != nil {
		return err
	}
	defer h.offering.Release(1)
	for {
		g.mu.Lock()
		writes, next := g.lacking(h, end)
		g.mu.Unlock()
		if len(writes) == 0 {
			return nil
		}
		began := time.Now()
		err := give(writes)
		g.mu.Lock()
		if err != nil {
			g.noteWait(h.next, next, time.Since(began))
			g.mu.Unlock()
			return err
		}
		h.next = max(h.next, next)
		g.mu.Unlock()
	}
}

// noteWait notes that a holder has failed to accept the writes between two numbers.
func (m *memory) noteWait(from, to uint64, took time.Duration) {
	for number := max(from, m.first); number < to; number++ {
		w := m.writes[number-m.first]
		w.waited += took
		w.MayWait = w.MayWait || w.waited >= mostWait
	}
}

// Wrote must be told of each claim that the node publishes on its own store, before its agent is.
func (g *Guest) Wrote(b claim.Block, pending bool) {
	if g.stage() != passing {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.remember([]Write{{Payload: slices.Clone(b.Payload), Signature: b.Signature, MayWait: pending}}, &g.own) == nil {
		g.overflowedAt = time.Now()
	}
}
