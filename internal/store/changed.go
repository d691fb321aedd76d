package store

// Changed returns a channel that is closed when the store next changes. Take it first, and then look.
func (s *Store) Changed() <-chan struct{} { return s.changes.next() }
