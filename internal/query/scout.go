package query

import "time"

// A list evaluates one finding after another, and in a cold store each takes many reads that depend on one another.
// So once a list has waited long for the disk, its next findings are evaluated side by side. That only fills the caches.

// scout does that for one selection.
type scout struct {
	selection selection
	waits     int64 // the disk's, when it last looked
	pageEnds  time.Time
}

// scouted is how many findings it takes at a time.
const scouted = 32

func (s *selection) newScout() *scout {
	return &scout{*s, s.Source.DiskWaits(), newEffort(s.Ctx).ends}
}

// due reports whether the list has waited long since the last time.
func (s *scout) due() bool {
	return s != nil && s.selection.Source.DiskWaits()-s.waits >= leastWaits && time.Until(s.pageEnds) > 0 && s.selection.diskIsFree()
}

// ahead goes over some findings, as far as the page has time. Errors are left for the list.
func (s *scout) ahead(findings []uint64) {
	_ = s.selection.sideBySide(len(findings), 1, func(w worker, i, _ int) error {
		own := s.selection
		own.View = w.View
		if large, err := own.isLarge(findings[i]); err == nil && !large && time.Until(s.pageEnds) > 0 {
			_, _, _ = own.measure(findings[i])
		}
		return nil
	})
	s.waits = s.selection.Source.DiskWaits()
}
