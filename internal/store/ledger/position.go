package ledger

import "tallowreach.example/echomem/internal/blocklog"

// PositionOf returns where in the log a held claim lies.
func (s State) PositionOf(seq uint64) (blocklog.Position, error) {
	p, err := s.place(seq)
	return p.position, err
}
