package links

import (
	"slices"

	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/pack"
)

// pieceBytes is the most of a dictionary that a live claim may have to wait behind.
const pieceBytes = 32 << 10

// offer is a dictionary that this node has offered on a link.
type offer struct {
	number     uint64
	dictionary *pack.Dictionary
	// sent counts the bytes that the peer has fetched.
	sent           int
	answered, held bool
}

// offers is the sending half of a link's dictionaries.
//
// Invariant: the peer keeps each of held in memory until it has read a later Offer that ends it. So it can unpack at
// once whatever is sent now.
type offers struct {
	standing []*offer
	made     uint64
	held     wire.Dictionaries
	// lab is the last that was offered as the lab's.
	lab pack.DictionaryID
}

func (o *offers) find(d *pack.Dictionary) *offer {
	for _, standing := range slices.Backward(o.standing) {
		if standing.dictionary.ID() == d.ID() {
			return standing
		}
	}
	return nil
}

func (o *offers) listHeld() {
	o.held = nil
	for _, standing := range o.standing {
		if standing.held {
			o.held = append(o.held, standing.dictionary)
		}
	}
}

// PeerHolds returns the dictionaries with which the next message on l may be packed.
func (l *Link) PeerHolds() wire.Dictionaries { return l.offers.held }

// Offering reports whether the peer has yet to take or decline some offer.
func (l *Link) Offering() bool {
	return slices.ContainsFunc(l.offers.standing, func(o *offer) bool { return !o.answered })
}

// Offer has the peer get a dictionary, unless an offer of it stands.
func (t *Table) Offer(l *Link, d *pack.Dictionary) {
	if l.open && l.offers.find(d) == nil {
		t.offer(l, d, false)
	}
}

// OfferAsLab is Offer for a child in the first tree, which is also to pack its claims with d.
func (t *Table) OfferAsLab(l *Link, d *pack.Dictionary) {
	if l.offers.lab != d.ID() && l.open {
		l.offers.lab = d.ID()
		t.offer(l, d, true)
	}
}

func (t *Table) offer(l *Link, d *pack.Dictionary, lab bool) {
	o := &l.offers
	if len(o.standing) == wire.MaxOffers {
		o.standing = slices.Delete(o.standing, 0, 1)
		o.listHeld()
	}
	o.made++
	o.standing = append(o.standing, &offer{number: o.made, dictionary: d})
	t.Send(l, &wire.Offer{ID: d.ID(), Lab: lab}, nil)
}

// onOffered reports whether an answer is in order. One may have crossed the Offer that ended its own.
func (t *Table) onOffered(l *Link, msg *wire.Offered) bool {
	i := slices.IndexFunc(l.offers.standing, func(o *offer) bool { return o.number == msg.Number })
	if i < 0 {
		return msg.Number < l.offers.made
	}
	o := l.offers.standing[i]
	rest := o.dictionary.Bytes()[o.sent:]
	switch {
	case o.answered:
		return false
	case msg.Holds || msg.Declines:
		o.answered, o.held = true, msg.Holds
		l.offers.listHeld()
		return true
	case int(msg.From) != o.sent || len(rest) == 0:
		return false
	}
	piece := rest
	if l.purpose != wire.Repair {
		piece = rest[:min(len(rest), pieceBytes)]
	}
	o.sent += len(piece)
	t.Send(l, &wire.Piece{Number: o.number, Last: len(piece) == len(rest), Bytes: piece}, nil)
	return true
}
