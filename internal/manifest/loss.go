package manifest

import "tallowreach.example/echomem/claim"

// Loss is the ID of a claim that was called stored At a time of the lab's, and that a node lacks.
// Or else it is the time up to which the operator has GivenUp all such claims.
type Loss struct {
	ID      claim.ID `cbor:"1,keyasint,omitzero"`
	At      uint64   `cbor:"3,keyasint,omitempty"`
	GivenUp uint64   `cbor:"2,keyasint,omitempty"`
}

// Covers reports whether another says nothing more.
func (l Loss) Covers(other Loss) bool {
	return l == other || l.GivenUp >= max(other.GivenUp, other.At, 1)
}

// NoteStored is Note for the last claim that a caller is told is stored.
func (m *Manifest) NoteStored(id claim.ID, at uint64) {
	m.noting.Lock()
	defer m.noting.Unlock()
	m.flushed.Stored = Loss{ID: id, At: at}
	m.outer.note(m.flushed)
}
