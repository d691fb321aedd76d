package store

import (
	"bytes"
	"testing"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/store/ledger"
)

// A bound that was worked out from another moment says nothing of the index, which must not be rebuilt for it.
func TestAWalkPastTheHeadIsNoDamage(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	ingest(t, s, w.loners(142, 10)...)
	err := s.readLedger(func(r ledger.Reader) error {
		return r.Each(0, admitBlocks, func(blocklog.Record) error { return nil })
	})
	must(t, s.Err())
	w.equal("the walk's error", err, ErrNoSuchPosition)
}

// pageCache hides a flipped bit of one file until that is evicted.
type pageCache struct {
	*disktest.FS
	path string
	bit  int64
}

type cachedFile struct {
	disk.File
	evict func() error
}

func (f cachedFile) Evict() error { return f.evict() }

func (c *pageCache) OpenFile(path string, create bool) (disk.File, error) {
	file, err := c.FS.OpenFile(path, create)
	if err != nil {
		return nil, err
	}
	return cachedFile{file, func() error {
		if path != c.path {
			return nil
		}
		return c.FlipBit(path, c.bit)
	}}, nil
}

func TestAReadBackFindsDamageThatThePageCacheHides(t *testing.T) {
	for _, dir := range []string{logDir, pendingDir} {
		w, fs := newWorld(t, 1, 4), &pageCache{FS: disktest.New()}
		s := w.open(fs)
		claims := map[string]*made{logDir: w.observe(0, "held"), pendingDir: w.relay(1, w.observe(2, "never sent"))}
		ingest(t, s, claims[logDir], claims[pendingDir])
		_, err := s.ReadBack(0)
		must(t, err)
		fs.path = fileOf(fs.FS, dir, 0)
		content, err := disk.ReadFile(fs, fs.path)
		must(t, err)
		fs.bit = 8 * int64(bytes.Index(content, claims[dir].block.Signature[:8]))
		if _, err := s.ReadBack(0); err == nil {
			t.Errorf("it found nothing in %s", dir)
		}
	}
}
