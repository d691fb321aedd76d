package ledger

import (
	"fmt"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
)

// Loss is a held claim that its file cannot give.
type Loss struct {
	Seq   uint64
	place place
}

// Position returns where the claim lay.
func (l Loss) Position() blocklog.Position { return l.place.position }

// Size returns that of its record.
func (l Loss) Size() int { return int(l.place.size) }

// Record returns that record, given its block.
func (l Loss) Record(b claim.Block) blocklog.Record {
	return blocklog.Record{Position: l.place.position, Stamp: l.place.stamp, Block: b}
}

var errOtherLog = fmt.Errorf("%w: it was made from another log", ErrInconsistent)

// Survey reads every held claim in a span of the log. It returns the positions of all, and those that are lost.
func (s State) Survey(span blocklog.Span) (positions []blocklog.Position, lost []Loss, err error) {
	records := s.log.UnaidedReader()
	err = s.eachPlace(span, func(seq uint64, p place) error {
		positions = append(positions, p.position)
		record, err := records.ReadSized(p.position, int(p.size))
		if blocklog.IsUnreadable(err) {
			lost = append(lost, Loss{seq, p})
			return nil
		} else if err == nil && record.Stamp != p.stamp {
			return errOtherLog
		}
		return err
	})
	return positions, lost, err
}

// PositionsIn returns those of the held claims in a span of the log, in order.
func (s State) PositionsIn(span blocklog.Span) (positions []blocklog.Position, err error) {
	err = s.eachPlace(span, func(_ uint64, p place) error {
		positions = append(positions, p.position)
		return nil
	})
	return positions, err
}

func (s State) eachPlace(span blocklog.Span, fn func(seq uint64, p place) error) error {
	start, err := s.MarkBefore(span.From)
	for seq := s.Next(start.Claims); seq < s.Head.Claims && err == nil; seq = s.Next(seq + 1) {
		var p place
		if p, err = s.place(seq); err != nil || p.position >= span.To {
			break
		}
		err = fn(seq, p)
	}
	return err
}

// CheckLog returns ErrInconsistent if the index was made from another log. It reads the last claim of each file, and all of
// a file that fails that, as one does that is missing or cut short. It tells damaged how many claims such a file has lost.
func (r Reader) CheckLog(damaged func(file blocklog.Span, lost int) error) error {
	for seq := r.Next(0); seq < r.Head.Claims; {
		first, err := r.place(seq)
		if err != nil {
			return err
		}
		file := r.log.FileAt(first.position)
		last, err := r.lastBefore(seq, file.To)
		if err != nil {
			return err
		}
		err = r.checkRecord(last)
		if blocklog.IsUnreadable(err) || err == nil && file.Unread() {
			var lost []Loss
			if _, lost, err = r.Survey(file.Span); err == nil {
				err = damaged(file.Span, len(lost))
			}
		}
		if err != nil {
			return err
		}
		seq = r.Next(last + 1)
	}
	return nil
}

func (r Reader) checkRecord(seq uint64) error {
	record, err := r.Record(seq)
	if err != nil {
		return err
	}
	p, err := r.place(seq)
	if err == nil && p.stamp != record.Stamp {
		err = errOtherLog
	}
	return err
}
