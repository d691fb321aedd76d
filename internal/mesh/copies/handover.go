package copies

import (
	"slices"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/store"
	"tallowreach.example/echomem/internal/store/expiry"
)

// A handover is a series of requests, which one process must answer. The first is for the log and the pool. A peer
// that lets claims expire has then taken none from before its floor, so the rest name those that the policy keeps.
type handover struct {
	*Copies
	whole *Request
	// own limits those to the claims that were signed here.
	own bool
}

// Handover starts asking one more peer, beside the holders so far, to flush this node's records, log and pool.
func (c *Copies) Handover(holders []identity.Node, done func()) *Request {
	return c.handOver(holders, false, done)
}

func (c *Copies) handOver(holders []identity.Node, own bool, done func()) *Request {
	h := handover{c, &Request{handover: true, excluded: holders, done: done}, own}
	h.start()
	return h.whole
}

// work goes on with what a job has found, unless the handover is cancelled or the store has failed, which stops the mesh.
func (h handover) work(job func() error, next func()) {
	var err error
	h.links.Work(func() { err = job() }, func() {
		if err == nil && !h.whole.over {
			next()
		}
	})
}

func (h handover) request(r *Request, ids []claim.ID) {
	r.handover, r.excluded, h.whole.step = true, h.whole.excluded, r
	h.begin(r, ids)
}

func (h handover) start() {
	var pool []claim.ID
	h.work(func() (err error) { pool, err = h.store.PendingIDs(); return err }, func() {
		first := &Request{needs: slices.Repeat([]wire.Holding{wire.Pooled}, len(pool))}
		first.done = func() {
			policy, _ := h.links.Registry.View().Retention()
			h.nameOld(first, store.Lasting{
				Before: first.floor, KeepCount: int(policy.KeepCount), Own: h.own, Rejoined: !h.own, Node: h.links.Roster().Self.Name,
			})
		}
		h.request(first, pool)
	})
}

// nameOld asks the process that answered the first request about the next old claims.
func (h handover) nameOld(first *Request, rest store.Lasting) {
	if rest.Done() {
		h.whole.Holder = first.Holder
		h.complete(h.whole)
		return
	}
	var forGood, deciders []claim.ID
	h.work(func() error {
		offers, err := h.store.NextLasting(&rest)
		for _, o := range offers {
			if o.Until == expiry.ForGood {
				forGood = append(forGood, o.ID)
			} else if o.Until >= rest.Before {
				deciders = append(deciders, o.ID)
			}
		}
		return err
	}, func() {
		// The peer takes a decider if it holds the finding, which it does unless that too has expired since.
		h.name(first, forGood, true, func() {
			h.name(first, deciders, false, func() { h.nameOld(first, rest) })
		})
	})
}

// name asks about some claims, if there are any, and then goes on. It starts again if another process answers.
func (h handover) name(first *Request, ids []claim.ID, old bool, next func()) {
	if len(ids) == 0 {
		next()
		return
	}
	r := &Request{old: old, process: first.process}
	r.done = func() {
		if r.process == first.process {
			next()
		} else {
			h.start()
		}
	}
	h.request(r, ids)
}
