package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/query"
)

// The power is cut before each write of an upgrade in turn.
func TestAnUpgradeThatIsCutShortStillFindsItsPlace(t *testing.T) {
	for name, damaged := range map[string]bool{"sound": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			w, fs := newWorld(t, 1, 4), disktest.New()
			s, old, sweep := open(t, w.asNode(fs)), w.loners(100, 200), sweepTo(w.now(), 2)
			ingest(t, s, old...)
			ingest(t, s, w.loners(100, 200)...)
			collect(t, s, sweep)
			for range 100 {
				ingest(t, s, w.loners(1, 200)...)
			}
			trust(t, s)
			saved := s.Mark()
			must(t, s.Close())
			manifest := []byte("another format\n")
			manifest = binary.LittleEndian.AppendUint32(manifest, crc32.Checksum(manifest, crc32.MakeTable(crc32.Castagnoli)))
			must(t, disk.WriteAtomic(fs, filepath.Join("data", indexDir, "manifest"), manifest))
			if damaged {
				spoil(t, fs, logDir, w.claims[len(w.claims)-1])
			}

			cuts := make(chan *disktest.FS, 1000)
			fs.SetHook(func(op disktest.Op) error {
				if op.Mutates() {
					cuts <- fs.Crash(nil)
				}
				return nil
			})
			must(t, open(t, w.asNode(fs)).Close())
			fs.SetHook(nil)
			cuts <- fs
			close(cuts)
			for cut := range cuts {
				s = open(t, w.asNode(cut))
				w.equal("the position is found", []bool{trusted(s), s.Mark() == saved}, []bool{!damaged, !damaged})
				must(t, s.Close())
			}
		})
	}
}

func TestStreamsResumeAfterARebuildThatFollowsADrop(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, wanted := open(t, w.asNode(fs)), WatchQuery{Threshold: Threshold{MinCount: 2}}
	confirmed := func(subjects ...string) (all []*made) {
		for _, subject := range subjects {
			all = append(all, w.observe(0, subject), w.observe(1, subject))
		}
		return all
	}
	for round := range 2 { // the second time, the index that goes was itself built after a drop
		ingest(t, s, confirmed(numbered(fmt.Sprint("kept", round), 3)...)...)
		ingest(t, s, w.loners(50, 200)...)
		sweep := sweepTo(w.now(), 2)
		ingest(t, s, confirmed(fmt.Sprint("young", round))...)
		w.equal("dropped", collect(t, s, sweep).Dropped >= 49, true)
		feed, err := s.Feed("")
		must(t, err)
		watch, err := s.Watch(wanted, "")
		must(t, err)
		midScan := watch.Position()
		watch.Close()
		watch, err = s.Watch(WatchQuery{Threshold: wanted.Threshold, FromNow: true}, "")
		must(t, err)
		caughtUp := watch.Position()
		watch.Close()
		_, cursor, err := s.Findings(t.Context(), FindingQuery{Limit: 1})
		must(t, err)
		missed := confirmed(fmt.Sprint("missed", round))
		ingest(t, s, missed...)
		must(t, errors.Join(s.Close(), disk.RemoveAll(fs, "data/"+indexDir)))

		s = open(t, w.asNode(fs))
		feed, err = s.Feed(feed.Position())
		must(t, err)
		fed, err := feed.Next(ctx)
		must(t, err)
		w.equal("the feed's claims", []any{len(fed), fed[0].ID, fed[1].ID}, []any{2, missed[0].id, missed[1].id})
		watch, err = s.Watch(wanted, caughtUp)
		must(t, err)
		events, err := watch.Next(ctx)
		must(t, err)
		watch.Close()
		w.equal("the watch's findings", []any{len(events), events[0].Finding.Subject}, []any{1, missed[0].Subject})

		// These two hold the seqs of claims from before the drop, which have changed.
		_, err = s.Watch(wanted, midScan)
		w.equal("a watch that was amid its scan", err, query.ErrGone)
		_, _, err = s.Findings(t.Context(), FindingQuery{After: cursor})
		w.equal("a list's cursor", err, query.ErrBadCursor)
		_, cursor, err = s.Findings(t.Context(), FindingQuery{Limit: 1})
		must(t, err)
		_, _, err = s.Findings(t.Context(), FindingQuery{After: cursor})
		must(t, err)
		watch, err = s.Watch(wanted, "")
		must(t, err)
		watch.Close()
		watch, err = s.Watch(wanted, watch.Position())
		must(t, err)
		watch.Close()
	}
}
