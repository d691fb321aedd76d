package repair

import (
	"time"

	"tallowreach.example/echomem/internal/progress"
)

// refill follows the pulls of a node that is not established, across changes of peer.
type refill struct {
	began time.Duration
	// from is what repaired was then, and to what it will be once the backlog has come. to is 0 if there is none.
	from, to uint64
}

// noteLacking follows each step of a pull.
func (r *Repair) noteLacking(p *pull) {
	if r.established() || p.role != backlog {
		return
	}
	if r.refill.to == 0 {
		r.refill.began, r.refill.from = r.links.Now(), r.repaired
	}
	r.refill.to = r.repaired + p.unlisted + uint64(len(p.missing)+max(0, p.expected-p.stored))
}

// Refill returns how far this node has got with its backlog, in claims. Done counts only those that it has pulled.
func (r *Repair) Refill() progress.Report {
	if r.established() || r.repaired >= r.refill.to {
		r.refill = refill{}
		return progress.Report{}
	}
	gained, elapsed := r.repaired-r.refill.from, r.links.Now()-r.refill.began
	return progress.Report{Done: gained, Left: r.refill.to - r.repaired, Gained: gained, Elapsed: elapsed.Round(10 * time.Millisecond)}
}
