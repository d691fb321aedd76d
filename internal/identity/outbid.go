package identity

import "slices"

// Outbid has the registry answer the first address of self that replaces the one which it has announced. A node that
// starts from its bundle has not heard of its later addresses, and until it does the lab takes it to be in its old place and
// zone. Any later one may be a running copy's, and is left to the next Announce.
func (r *Registry) Outbid(self *NodeKey) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.bidder = self
}

// outbid adds that answer to some fresh records, if it is due, so that no view ever shows the old place. It needs mu.
func (r *Registry) outbid(view *View, fresh []*record) []*record {
	if r.bidder == nil {
		return fresh
	}
	own := view.addresses[r.bidder.Enrolment()]
	i := slices.IndexFunc(fresh, func(o *record) bool { return o.Kind == address && o.Enrolment == r.bidder.Enrolment() })
	if own == nil || i < 0 {
		return fresh
	}
	answer, err := r.bidder.address(statement{Issued: fresh[i].Issued, Address: own.Address, Host: own.Host, Joining: fresh[i].Joining})
	delete(r.turn, own.Enrolment)
	r.bidder = nil
	if err != nil {
		return fresh
	}
	sound, _ := r.verified([][]byte{answer})
	return append(fresh, sound...)
}
