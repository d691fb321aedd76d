package links

import (
	"slices"
	"time"
)

// SaveGap separates two saves of a Saver, unless a caller waits for the second.
const SaveGap = time.Second

// Saved is a list on the disk.
type Saved[T comparable] struct {
	// Held is what the disk has. Save flushes the store, and then replaces that.
	Held []T
	Save func([]T) error
}

// Saver keeps such a list up to date, one job at a time.
type Saver[T comparable] struct {
	Saved[T]
	links  *Table
	saving bool
	saveAt time.Duration
}

// NewSaver returns the Saver of a list.
func NewSaver[T comparable](t *Table, saved Saved[T]) *Saver[T] {
	return &Saver[T]{Saved: saved, links: t}
}

// Hurry has the next save wait for no gap.
func (s *Saver[T]) Hurry() { s.saveAt = 0 }

// Advance starts a save, if one is due. The list must never change.
func (s *Saver[T]) Advance(list []T) {
	if s.saving || slices.Equal(list, s.Held) || !s.links.Due(s.saveAt) {
		return
	}
	var err error
	s.saving, s.saveAt = true, s.links.Now()+SaveGap
	s.links.Work(func() { err = s.Save(list) }, func() {
		if s.saving = false; err == nil {
			s.Held = list
		}
	})
}
