package manifest

// Hold is what the lab knows of the latest restore of one backup. Package mesh/holds has the rules.
type Hold struct {
	// Name stands for all that the restore reads. Began is the lab's time in microseconds, and later than that of any hold then known.
	Name  uint64 `cbor:"1,keyasint"`
	Began uint64 `cbor:"2,keyasint"`
	// Brings spans the clocks of the claims that the lab lacked. Only nodes of 0.5.0 go by it.
	Brings Clocks `cbor:"3,keyasint"`
	// Ended is set once this node has all of them.
	Ended bool `cbor:"4,keyasint,omitempty"`
	// From and To are the stretch of this node's log in which they came. To is unknown until it is Settled.
	From    uint64 `cbor:"5,keyasint,omitempty"`
	To      uint64 `cbor:"6,keyasint,omitempty"`
	Settled bool   `cbor:"7,keyasint,omitempty"`
	// Keys 8, 9 and 180 are retired.
}

// EncodeHolds returns the content of a file of them.
func EncodeHolds(holds []Hold) []byte { return frame(holds) }

// DecodeHolds reads that. A damaged file has none.
func DecodeHolds(content []byte) []Hold {
	if holds, err := unframe[[]Hold](content); err == nil {
		return *holds
	}
	return nil
}

// Clocks is those from the Earliest to the Latest, both included.
type Clocks struct {
	Earliest uint64 `cbor:"1,keyasint"`
	Latest   uint64 `cbor:"2,keyasint"`
}

// With returns the least span that has both.
func (c Clocks) With(other Clocks) Clocks {
	return Clocks{min(c.Earliest, other.Earliest), max(c.Latest, other.Latest)}
}
