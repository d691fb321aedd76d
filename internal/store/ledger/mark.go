package ledger

import (
	"encoding/binary"
)

// Mark is a point in a store's history: after so many claims, the last with this
// stamp. A log that was restored, refilled or cut short by a crash has other
// stamps, so it does not know the marks that it gave out beyond that point.
type Mark struct {
	Claims uint64
	Stamp  uint32
}

// Append appends the mark's binary form.
func (m Mark) Append(b []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.AppendUvarint(b, m.Claims), m.Stamp)
}

// ParseMark reads a mark from the start of b.
func ParseMark(b []byte) (m Mark, rest []byte, ok bool) {
	claims, n := binary.Uvarint(b)
	if n <= 0 || len(b) < n+4 {
		return m, nil, false
	}
	return Mark{claims, binary.BigEndian.Uint32(b[n:])}, b[n+4:], true
}
