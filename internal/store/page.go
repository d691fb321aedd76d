package store

import "context"

const (
	defaultLimit = 100
	// A page ends early, with a cursor, after looking at this many candidates or taking this many bytes.
	mostExamined  = 200_000
	mostPageBytes = 4 << 20
)

// page returns up to limit of the items that pick makes from a list, and the
// cursor of the next page. source and pick run under the lock.
func page[T interface{ size() int }](
	ctx context.Context, s *Store, after string, limit int,
	source func(view) (list, error), pick func(view, uint32) (item T, ok bool, err error),
) (items []T, cursor string, err error) {
	if limit <= 0 {
		limit = defaultLimit
	}
	var key []byte
	var at mark
	var v view
	var l list
	examined, bytes, full := 0, 0, false
	take := func(seq uint32) (bool, error) {
		item, ok, err := pick(v, seq)
		examined++
		if err != nil || !ok {
			return true, err
		}
		if full = len(items) == limit || bytes > mostPageBytes; !full {
			items, bytes = append(items, item), bytes+item.size()
		}
		return !full, nil
	}
	err = s.readInSteps(ctx, func() (done bool, err error) {
		if l == nil {
			v = s.view()
			if key, err = v.parseCursor(after); err != nil {
				return false, err
			}
			if l, err = source(v); err != nil {
				return false, err
			}
		}
		key, err = l.visit(key, take)
		at = s.mark()
		return key == nil || full || examined >= mostExamined, err
	})
	if err != nil || key == nil {
		return items, "", err
	}
	return items, at.token(key), nil
}

// parseCursor returns a cursor's key. Keys hold seqs, so a cursor is good only in the history that gave it.
func (v view) parseCursor(cursor string) (key []byte, err error) {
	if cursor == "" {
		return nil, nil
	}
	at, key, err := parseMark(cursor)
	if err != nil {
		return nil, err
	}
	if ours, err := v.knows(at); err != nil {
		return nil, err
	} else if !ours {
		return nil, ErrBadCursor
	}
	return key, nil
}
