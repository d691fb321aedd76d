package blocklog

import (
	"context"
	"slices"
)

// Revive calls take with each dropped record that is still in its file, in order. The payload is valid during the call only, and its
// signature is not to be taken on trust. After each file it calls saved, and then takes back that file's room as Reclaim does,
// so appending them all again needs room for one file only.
func (l *Log) Revive(ctx context.Context, sound func(Record) bool, take func(Record) error, saved func() error) error {
	l.rewriting.Lock()
	defer l.rewriting.Unlock()
	if l.unsettled {
		return errUnsettled
	}
	for _, s := range l.segments() {
		dead := slices.Collect(l.dropped.Load().within(s.Span))
		if len(dead) == 0 {
			continue
		}
		err := l.scanExcept(s, nil, s.Span, func(r Record, _ bool) error {
			if !passTo(&dead, r.Position) {
				return ctx.Err()
			}
			return take(r)
		})
		if err == nil {
			err = saved()
		}
		if err == nil {
			err = l.reclaimFile(ctx, s, sound)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) reclaimFile(ctx context.Context, s *segment, sound func(Record) bool) error {
	l.dropping.Lock()
	defer l.dropping.Unlock()
	if err := l.leaveTail(s); err != nil {
		return err
	} else if err := l.rewrite(ctx, s, sound); err != nil {
		return err
	}
	return l.saveDropped()
}
