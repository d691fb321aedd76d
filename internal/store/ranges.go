package store

import "tallowreach.example/echomem/internal/reconcile"

// WithRanges calls fn with the range tree of the accepted ids, which holds still meanwhile.
func (s *Store) WithRanges(fn func(*reconcile.Tree) error) error { return s.ranges.With(fn) }

// WithRangesThrough is WithRanges with a tree whose nodes need count only the claims before a position. In a heal the
// same leaves change again and again, so the fewer folds the less hashing.
func (s *Store) WithRangesThrough(position uint64, fn func(*reconcile.Tree) error) error {
	return s.ranges.WithThrough(position, fn)
}
