package ledger

import (
	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
)

// A rebuilt index has no row for a claim that was dropped. But a stamp is a position plus the salt of one run of
// the store, so a held claim of the same run shows where in the log a dropped neighbour lay.

// longestRecord is more than any record takes.
const longestRecord = claim.MaxPayload + 1<<10

// CheckFitsGap returns ErrGone unless an earlier index's mark is of a claim that has been dropped, and has the same held claims after it here.
func (s State) CheckFitsGap(m Mark) error {
	if s.Base == 0 || m.Claims < s.Base || m.Claims > s.Head.Claims || s.WasDropped(m.Claims) {
		return ErrGone
	}
	if m.Claims == s.Head.Claims {
		return s.checkInGap(m, s.log.EndAtDrop())
	}
	next, err := s.place(m.Claims)
	if err != nil {
		return err
	}
	return s.checkInGap(m, next.position)
}

// checkInGap returns ErrGone unless a mark's stamp is that of a record that could end at a position, and lies between the held claims on either side of the mark.
func (s State) checkInGap(m Mark, end blocklog.Position) error {
	within := blocklog.Span{From: end - min(end, longestRecord), To: min(end, s.log.EndAtDrop())}
	var sides []place
	if seq, held := s.Prev(m.Claims); held {
		before, err := s.place(seq)
		if err != nil {
			return err
		}
		sides, within.From = append(sides, before), max(within.From, before.end())
	}
	if seq := s.Next(m.Claims); seq < s.Head.Claims {
		after, err := s.place(seq)
		if err != nil {
			return err
		}
		sides, within.To = append(sides, after), min(within.To, after.position)
	}
	for _, side := range sides {
		salt := side.stamp - uint32(side.position)
		if within.From+blocklog.Position(m.Stamp-salt-uint32(within.From)) < within.To {
			return nil
		}
	}
	return ErrGone
}
