package watch

import (
	"cmp"

	"tallowreach.example/echomem/internal/query"
)

// A restore brings a fixed bug's old witnesses before its resolve, and the lab never stood between the two. So a watch passes over
// what a finding does during a restore, if all of its claims are older than that, and it meets the threshold neither before nor after.
// Any other is told in full, since a missed page is worse than a repeated one.

// Stretch is the claims From one seq up To another, which came during a restore that began at a clock.
type Stretch struct{ From, To, Began uint64 }

// SetRestored names those of the store.
func (w *Watch) SetRestored(restored []Stretch) { w.restored = restored }

// stretch returns the one that has the claim which is being followed, unless a record or a drop has come since.
func (w *Watch) stretch(v *query.View) (s Stretch, found bool) {
	for _, s := range w.restored {
		if w.at.Claims <= s.From || s.To < w.at.Claims {
			continue
		}
		if w.at.scan != noScan && w.at.scan != scanOfRoots || s.To > v.Head.Claims || w.at.records.Withdrawals != v.SignerTable.Applied() {
			w.toldInFull = s // a rise may be told now, so its fall must be too
		}
		return s, s != w.toldInFull
	}
	return s, false
}

// A standing says whether a finding met the threshold among the claims below a seq, and the latest clock of those that bear on it.
type standing func(end uint64) (met bool, latest uint64, err error)

// isHistory reports whether a finding's event is to be passed over.
func (w *Watch) isHistory(v *query.View, finding uint64, at standing) (bool, error) {
	s, found := w.stretch(v)
	if !found {
		return false, nil
	}
	met, latest, err := at(s.To)
	if err == nil && !met && finding < s.From {
		met, _, err = at(s.From)
	}
	return !met && latest < s.Began, err
}

func (w *Watch) standingAlone(v *query.View, finding uint64) standing {
	return func(end uint64) (bool, uint64, error) {
		stage, err := v.StageBefore(finding, end)
		if err != nil {
			return false, 0, err
		}
		f, err := v.Numbers(&stage, v.SignerTable, false)
		version, versionErr := v.VersionAt(&stage, v.SignerTable)
		return f.Meets(w.query.Threshold), version.Latest, cmp.Or(err, versionErr)
	}
}

func (w *Watch) standingJoined(v *query.View, finding uint64) standing {
	return func(end uint64) (bool, uint64, error) {
		side := v.JoiningAt(end, v.SignerTable)
		f, err := w.standing(side, finding)
		version, versionErr := side.Version(finding)
		return f != nil, version.Latest, cmp.Or(err, versionErr)
	}
}
