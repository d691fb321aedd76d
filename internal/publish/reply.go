package publish

import "tallowreach.example/echomem/internal/query"

// readReply gives a single accepted claim's outcome its Claim. That can take long in a large finding, so it follows the
// flush, on the caller's own goroutine. If it fails, or the claim inherits much text, the reading is left to the caller.
func (p *Publisher) readReply(o *Outcome) {
	accepted := o.accepted
	o.accepted = query.Accepted{} // the reply may take long to send
	if o.Err != nil || o.Pending || o.Claim != nil {
		return
	}
	inherits := !o.kind.States()
	if inherits {
		if !p.reading.TryAcquire(1) {
			return
		}
		defer p.reading.Release(1)
	}
	held, err := p.Queries.Published(o.ID, accepted)
	if err == nil && (!inherits || held.Memory() <= MostKept) {
		o.Claim = &held
	}
}
