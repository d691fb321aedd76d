package blocklog

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
)

// Compress replaces one finished file by a compressed one, and reports whether there was one to replace.
// It leaves alone a file that the disk has no room to copy twice over. Readers need not stop.
func (l *Log) Compress(ctx context.Context) (found bool, err error) {
	l.rewriting.Lock()
	defer l.rewriting.Unlock()
	free, err := l.fs.Free(l.dir)
	if err != nil || l.unsettled {
		return false, err
	}
	all := l.segments()
	i := slices.IndexFunc(all[:max(len(all)-1, 0)], func(s *segment) bool {
		return s.compressed == nil && s.size.Load() > 0 && 2*s.size.Load() < int64(free)
	})
	if i < 0 {
		return false, nil
	}
	plain, temporary := all[i], filepath.Join(l.dir, keptTemp)
	file, err := l.fs.OpenFile(temporary, true)
	if err != nil {
		return false, err
	}
	s := &segment{Span: plain.Span, name: plain.name + compressedSuffix, kept: plain.kept, fences: plain.fences, entriesEnd: plain.entriesEnd}
	s.size.Store(plain.size.Load())
	if s.compressed, err = compress(ctx, file, plain.file, s.size.Load()); err != nil {
		return false, errors.Join(err, l.fs.Remove(temporary), file.Close())
	}
	s.file = s.compressed
	if err := l.swap([]*segment{plain}, s.Span, s); err != nil {
		l.unsettled = true
		return false, fmt.Errorf("%w: %v", errUnsettled, err)
	}
	return true, nil
}
