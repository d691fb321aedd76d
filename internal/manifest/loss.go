package manifest

import "tallowreach.example/echomem/claim"

// Loss is the ID of a claim that was called stored, and that a node lacks. Or else it is the clock up to which the operator has GivenUp all such claims.
type Loss struct {
	ID      claim.ID `cbor:"1,keyasint,omitzero"`
	GivenUp uint64   `cbor:"2,keyasint,omitempty"`
}

// Covers reports whether another says nothing more.
func (l Loss) Covers(other Loss) bool {
	return l == other || l.GivenUp >= max(other.GivenUp, other.ID.Clock())
}

// NoteStored is Note for the last claim that a caller is told is stored.
func (m *Manifest) NoteStored(id claim.ID) {
	m.noting.Lock()
	defer m.noting.Unlock()
	m.flushed.Stored = id
	m.outer.note(m.flushed)
}
