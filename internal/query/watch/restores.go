package watch

import (
	"cmp"
	"slices"

	"tallowreach.example/echomem/internal/query"
)

// A restore brings a fixed bug's old witnesses before its resolve, and the lab never stood between the two. So a watch passes over
// what a finding does during a restore, if the restore brought all that it gained, and it meets the threshold neither before nor after.
// Any other is told in full, since a missed page is worse than a repeated one.

// Stretch is the claims From one seq up To another, which came during a restore. Those that it brought have clocks from Earliest to Latest.
// Restores that overlap have the same From and To.
type Stretch struct {
	From, To, Earliest, Latest uint64
	// LatestOf, unless it is nil, has another Latest for the claims that were signed on some nodes.
	LatestOf *map[string]uint64
}

func (s *Stretch) brought(node string, clock uint64) bool {
	latest := s.Latest
	if s.LatestOf != nil {
		latest = cmp.Or((*s.LatestOf)[node], latest)
	}
	return s.Earliest <= clock && clock <= latest
}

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

// A standing says whether a finding met the threshold among the claims below a seq, and sums up those that bear on it.
type standing func(end uint64) (met bool, byNode map[string]query.Share, err error)

// isHistory reports whether a finding's event is to be passed over.
func (w *Watch) isHistory(v *query.View, finding uint64, at standing) (bool, error) {
	s, found := w.stretch(v)
	if !found {
		return false, nil
	}
	var before map[string]query.Share
	met, after, err := at(s.To)
	if err == nil && !met && finding < s.From {
		met, before, err = at(s.From)
	}
	for node, share := range after {
		brought := func(r Stretch) bool { return r.To == s.To && r.brought(node, share.Latest) }
		if share.Latest != before[node].Latest && !slices.ContainsFunc(w.restored, brought) {
			return false, err
		}
	}
	return !met, err
}

func (w *Watch) standingAlone(v *query.View, finding uint64) standing {
	return func(end uint64) (bool, map[string]query.Share, error) {
		stage, err := v.StageBefore(finding, end)
		if err != nil {
			return false, nil, err
		}
		f, err := v.Numbers(&stage, v.SignerTable, false)
		version, versionErr := v.VersionAt(&stage, v.SignerTable)
		return f.Meets(w.query.Threshold), version.ByNode, cmp.Or(err, versionErr)
	}
}

func (w *Watch) standingJoined(v *query.View, finding uint64) standing {
	return func(end uint64) (bool, map[string]query.Share, error) {
		side := v.ReplayAt(end, v.SignerTable)
		f, err := w.standing(side, finding)
		version, versionErr := side.Version(finding)
		return f != nil, version.ByNode, cmp.Or(err, versionErr)
	}
}
