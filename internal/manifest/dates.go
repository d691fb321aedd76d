package manifest

// Dates is what is known of the claims that a slow clock may have dated. Times are in microseconds since 1970.
type Dates struct {
	// Peak is the latest time that any node has lived to see, if the lab's time is well before that. Policy is the date of the latest
	// policy that has borne on it.
	Peak   uint64  `cbor:"1,keyasint,omitempty"`
	Policy uint64  `cbor:"2,keyasint,omitempty"`
	Spells []Spell `cbor:"3,keyasint,omitempty"`
	// Checked is the lab's time at a peer that has no doubt of it. It is only told, never saved.
	Checked uint64 `cbor:"-"`
}

// Spell says that a Node gave dates from From to To, by a clock that made no step meanwhile.
type Spell struct {
	Node string `cbor:"1,keyasint"`
	// Began is what that clock read at first, which names the spell. Clock is the least that it would read now.
	Began uint64 `cbor:"2,keyasint"`
	Clock uint64 `cbor:"3,keyasint"`
	From  uint64 `cbor:"4,keyasint"`
	To    uint64 `cbor:"5,keyasint"`
}
