package tally

import (
	"context"
	"errors"
)

const (
	defaultLimit = 100
	// A page ends early, with a cursor, after looking at this many candidates or taking this many bytes.
	mostExamined  = 200_000
	mostPageBytes = 4 << 20
)

// page returns up to limit of the items that pick makes from a list, and the
// cursor of the next page.
func page[T interface{ size() int }](
	ctx context.Context, s *Queries, after string, limit int,
	source func(view) (list, error), pick func(view, uint64) (item T, ok bool, err error),
) (items []T, cursor string, err error) {
	if limit <= 0 {
		limit = defaultLimit
	}
	var key []byte
	var v view
	examined, bytes, full := 0, 0, false
	take := func(seq uint64) (bool, error) {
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
	err = s.read(func(pinned view) (err error) {
		v = pinned
		// Keys hold seqs, so a cursor is good only in the history that gave it.
		if after != "" {
			if _, key, err = v.parseToken(after); errors.Is(err, ErrGone) {
				return ErrBadCursor
			} else if err != nil {
				return err
			}
		}
		l, err := source(v)
		if err != nil {
			return err
		}
		return inSteps(ctx, func() (done bool, err error) {
			key, err = l.visit(key, take)
			return key == nil || full || examined >= mostExamined, err
		})
	})
	if err != nil || key == nil {
		return items, "", err
	}
	return items, token(v.Head, key), nil
}
