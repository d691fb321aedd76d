package wire

import "tallowreach.example/echomem/claim"

// Inquiry asks, on a visit, what has become of some claims that were pending on the receiver.
type Inquiry struct{ IDs []claim.ID }

// Expired answers with those that the sender has accepted, and that have since expired.
type Expired struct {
	IDs []claim.ID
	// Lacked are those that it does not hold, though it knows of no purge or expiry that took them.
	Lacked []claim.ID
	// Waiting are those that are still pending there.
	Waiting []claim.ID
}

func (*Inquiry) kind() kind { return kindInquiry }
func (*Expired) kind() kind { return kindExpired }

func (m *Inquiry) fields(c *codec) { c.ids(1, &m.IDs) }

func (m *Expired) fields(c *codec) {
	c.ids(1, &m.IDs)
	c.ids(2, &m.Lacked)
	c.ids(190, &m.Waiting)
}
