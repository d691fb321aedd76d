package index

import "bytes"

// cursor yields entries in rising order of key. An entry is valid until the
// next call.
type cursor interface {
	next() (key, value []byte, ok bool, err error)
	close()
}

// front is a cursor with the entry that it yielded last.
type front struct {
	cursor     cursor
	age        int // of equal keys the lowest age wins
	head       uint64
	key, value []byte
}

func (f *front) before(other *front) bool {
	if f.head != other.head {
		return f.head < other.head
	}
	order := bytes.Compare(f.key, other.key)
	return order < 0 || order == 0 && f.age < other.age
}

// mergeCursors calls fn for each distinct key of cursors, which are ordered
// newest first, with its newest value. It stops at to, unless that is nil, or
// when fn returns false, and closes the cursors.
func mergeCursors(cursors []cursor, to []byte, fn func(key, value []byte) bool) (err error) {
	defer func() {
		for _, c := range cursors {
			c.close()
		}
	}()
	fronts := make([]front, len(cursors))
	// queue is sorted, and filled from the back.
	all := make([]*front, len(cursors))
	queue := all[len(all):]
	for i, c := range cursors {
		fronts[i] = front{cursor: c, age: i}
		queue = all[len(all)-len(queue)-1:]
		queue[0] = &fronts[i]
		if queue, err = advance(queue); err != nil {
			return err
		}
	}
	for len(queue) > 0 {
		first := queue[0]
		if to != nil && bytes.Compare(first.key, to) >= 0 || !fn(first.key, first.value) {
			return nil
		}
		for len(queue) > 1 && queue[1].head == first.head && bytes.Equal(queue[1].key, first.key) {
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
	f.head, f.key, f.value = headOf(key), key, value
	for i := 1; i < len(queue) && queue[i].before(f); i++ {
		queue[i-1], queue[i] = queue[i], f
	}
	return queue, nil
}
