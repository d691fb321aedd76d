// Package cache bounds a map of results that can be worked out again.
package cache

// Map is read like any map, and emptied when it is full. Its zero value is ready. It is not safe for concurrent use.
type Map[K comparable, V any] map[K]V

// Put stores a value. If the map already holds limit entries, it first forgets them all.
func (m *Map[K, V]) Put(key K, value V, limit int) {
	if *m == nil {
		*m = Map[K, V]{}
	} else if len(*m) >= limit {
		clear(*m)
	}
	(*m)[key] = value
}
