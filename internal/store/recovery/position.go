package recovery

import (
	"cmp"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/store/ledger"
)

// PositionOf returns where a ledger ends.
func PositionOf(e *ledger.Extent) manifest.Position {
	return manifest.Position{End: uint64(e.End), Stamp: e.Head.Stamp, Claims: e.Head.Claims, Dropped: e.Dropped}
}

// ExtentOf returns the durable part of the pool's log.
func ExtentOf(pool *blocklog.Log) manifest.Extent {
	e := pool.Flushed()
	return manifest.Extent{From: uint64(e.From), To: uint64(e.To), Bytes: e.Bytes}
}

// poolLacks reports whether the pool's files are shorter than they were when last flushed.
func poolLacks(pool *blocklog.Log, f *manifest.Flushed) bool {
	return f != nil && !pool.Holds(blocklog.Extent{
		Span: blocklog.Span{From: blocklog.Position(f.Pool.From), To: blocklog.Position(f.Pool.To)}, Bytes: f.Pool.Bytes,
	})
}

// FirstSeq returns the seq at which a new index of a log starts. It leaves a number for each claim that was dropped, so every
// claim after the last of those keeps its seq, and every position among them its meaning. A wrong guess misleads nobody, as the stamps then differ.
func FirstSeq(log *blocklog.Log, found *manifest.Found) uint64 {
	if log.Serial() == 0 {
		return 0
	}
	return cmp.Or(log.Tally(), found.Dropped()) // earlier releases kept no tally
}

// logLacks reports whether any claim that was flushed has gone, other than by a drop.
func logLacks(l ledger.State, log *blocklog.Log, f *manifest.Flushed) (bool, error) {
	if f == nil {
		return false, nil
	}
	p, end := f.Log, blocklog.Position(f.Log.End)
	known, err := l.Knows(ledger.Mark{Claims: p.Claims, Stamp: p.Stamp})
	expired := p.Claims < l.Head.Claims && !l.HasMark(p.Claims) && end <= log.EndAtDrop()
	if known || expired || err != nil {
		return false, err
	}
	if l.Base == 0 {
		return true, nil
	}
	// A rebuild has closed the gaps that drops left, and without a tally may have counted a drop that never reached the log.
	// Either can only raise the seq at an offset, where a loss lowers it.
	now, err := l.MarkBefore(end)
	return now.Claims < p.Claims || end > log.EndAtDrop() && now.Stamp != p.Stamp, err
}
