package index

import (
	"bytes"
	"slices"
	"sync"
)

// cursor yields entries in rising order of key. An entry is valid until the
// next call.
type cursor interface {
	// floor returns a key below which the cursor yields nothing. It reads nothing.
	floor() []byte
	next() (key, value []byte, ok bool, err error)
	close()
}

// front is a cursor with the entry that it yielded last or, until it is started,
// with its floor. So a scan never reads a run that begins after the scan ends.
type front struct {
	cursor     cursor
	started    bool
	age        int // of equal keys the lowest age wins
	head       uint64
	key, value []byte
}

func (f *front) before(other *front) bool {
	if f.head != other.head {
		return f.head < other.head
	}
	if order := bytes.Compare(f.key, other.key); order != 0 {
		return order < 0
	}
	if f.started != other.started {
		return other.started
	}
	return f.age < other.age
}

// mergeRoom is the memory of one mergeCursors. Most scans are short, and would spend much of their time on allocating it.
type mergeRoom struct {
	fronts []front
	queue  []*front
}

var mergeRooms = sync.Pool{New: func() any { return new(mergeRoom) }}

// mergeCursors calls fn for each distinct key of cursors, which are ordered
// newest first, with its newest value. It stops at to, unless that is nil, or
// when fn returns false, and closes the cursors.
func mergeCursors(cursors []cursor, to []byte, fn func(key, value []byte) bool) (err error) {
	room, n := mergeRooms.Get().(*mergeRoom), len(cursors)
	room.fronts, room.queue = slices.Grow(room.fronts[:0], n)[:n], slices.Grow(room.queue[:0], n)[:n]
	defer func() {
		for _, c := range cursors {
			c.close()
		}
		clear(room.fronts)
		mergeRooms.Put(room)
	}()
	// queue is sorted, and filled from the back.
	fronts, all, queue, toHead := room.fronts, room.queue, room.queue[n:], headOf(to)
	for i, c := range cursors {
		floor := c.floor()
		fronts[i] = front{cursor: c, age: i, head: headOf(floor), key: floor}
		queue = all[len(all)-len(queue)-1:]
		queue[0] = &fronts[i]
		sink(queue)
	}
	for len(queue) > 0 {
		first := queue[0]
		if to != nil && first.head >= toHead && bytes.Compare(first.key, to) >= 0 || first.started && !fn(first.key, first.value) {
			return nil
		}
		for first.started && len(queue) > 1 && queue[1].head == first.head && bytes.Equal(queue[1].key, first.key) {
			rest, err := advance(queue[1:])
			if err != nil {
				return err
			}
			queue = queue[len(queue)-len(rest)-1:]
			queue[0] = first
		}
		if queue, err = advance(queue); err != nil {
			return err
		}
	}
	return nil
}

// advance moves the queue's first cursor on, and then to its place in the
// queue. It drops a cursor that has ended.
func advance(queue []*front) ([]*front, error) {
	f := queue[0]
	key, value, ok, err := f.cursor.next()
	if !ok {
		return queue[1:], err
	}
	f.started, f.head, f.key, f.value = true, headOf(key), key, value
	sink(queue)
	return queue, nil
}

// sink moves the first of a queue to its place among the rest.
func sink(queue []*front) {
	f := queue[0]
	for i := 1; i < len(queue) && queue[i].before(f); i++ {
		queue[i-1], queue[i] = queue[i], f
	}
}
