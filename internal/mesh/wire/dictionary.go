package wire

import "tallowreach.example/echomem/internal/pack"

// MaxOffers is how many of the Offers in one direction of a link stand. Each later one ends the oldest.
const MaxOffers = 6

// Offer names a dictionary with which the sender would pack blocks. Offers are numbered from 1, in the order sent.
type Offer struct {
	ID pack.DictionaryID
	// Lab is set, going down the first tree, on the one with which new claims are to be packed.
	Lab bool
}

// Offered answers the Offer with a Number. Unless it says that the sender Holds the dictionary or Declines it, it asks
// for the Piece that starts at the byte From.
type Offered struct {
	Number          uint64
	Holds, Declines bool
	From            uint32
}

// Piece has the bytes of a dictionary that an Offered has asked for. Last ends it.
type Piece struct {
	Number uint64
	Last   bool
	Bytes  []byte
}

func (*Offer) kind() kind   { return kindOffer }
func (*Offered) kind() kind { return kindOffered }
func (*Piece) kind() kind   { return kindPiece }

func (m *Offer) fields(c *codec) {
	c.fixed(1, m.ID[:])
	c.flag(2, &m.Lab)
}

func (m *Offered) fields(c *codec) {
	number(c, 1, &m.Number)
	c.flag(2, &m.Holds)
	c.flag(3, &m.Declines)
	number(c, 4, &m.From)
}

func (m *Piece) fields(c *codec) {
	number(c, 1, &m.Number)
	c.flag(2, &m.Last)
	c.bytes(3, &m.Bytes)
}
