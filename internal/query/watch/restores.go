package watch

import "tallowreach.example/echomem/internal/query"

// A restore brings a bug's old witnesses before its resolve, and the lab never stood between the two. So a watch does not follow
// those claims one by one. It leaps over them, and tells how each finding differs on the far side.

// LeapOver names the rising stretches of the log that came during restores, each from one seq up to another.
func (w *Watch) LeapOver(restored [][2]uint64) { w.restored = restored }

// leap starts a scan if the position is in such a stretch. It returns the seq, at most end, below which claims may be followed.
func (w *Watch) leap(v *query.View, end uint64) (_ uint64, err error) {
	for _, stretch := range w.restored {
		switch from, to := stretch[0], min(stretch[1], end); {
		case w.at.scan != noScan || to <= w.at.Claims:
		case w.at.Claims < from:
			return min(end, from), nil
		default:
			w.at.scan, w.at.leaptFrom, w.at.below = scanOfRestore, w.at.Claims, to
			w.at.Mark, err = v.MarkAt(to)
			return end, err
		}
	}
	return end, nil
}

// claimsBefore returns how many claims the reader had been told of before a scanOfRoots or a scanOfRestore.
func (p *position) claimsBefore() uint64 {
	if p.scan == scanOfRestore {
		return p.leaptFrom
	}
	return p.Claims - 1
}
