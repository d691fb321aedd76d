package tally

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

type everyone struct{}

func (everyone) Withdrawals() uint64 { return 0 }

func (everyone) Signer(id claim.EnrolmentID) (identity.Signer, bool) {
	return identity.Signer{Origin: string(id[:]), Node: "n"}, true
}

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// entriesOf returns some of a lab's traffic. Nothing is signed, and an id has no real hash.
func entriesOf(tb testing.TB, shape string, claims int, runs, retractions float64) (entries []Entry) {
	nodes := make([]int, 4000)
	for i := range nodes {
		nodes[i] = i / 5
	}
	g, err := traffic.New(traffic.Options{
		Seed: 7, Shape: shape, Rate: 1333, Burst: 1, Duration: time.Hour, Batch: 1, NodeOf: nodes, Runs: runs, Retractions: retractions,
	})
	must(tb, err)
	for start := time.Unix(1_800_000_000, 0); len(entries) < claims; {
		planned := g.Next().Claims[0]
		e := Entry{Seq: uint64(len(entries)), Size: 700}
		e.Claim, _ = planned.Unsigned(start)
		binary.LittleEndian.PutUint64(e.Claim.Enrolment[:], uint64(planned.Agent)*0x9e3779b97f4a7c15)
		for _, parent := range planned.Parents {
			e.Parents = append(e.Parents, uint64(parent.Seq))
		}
		e.ID, e.Claim.Body, e.Claim.Evidence, e.Claim.Parents = claim.MakeID(e.Claim.At, [32]byte{}), fmt.Sprint(e.Seq), nil, nil
		planned.Settle(e.ID, traffic.Stored)
		entries = append(entries, e)
	}
	return entries
}

// bare is a tally with no log, and the times that it has taken.
type bare struct {
	db     *index.DB
	ledger *ledger.Writer
	*Writer
	looking, applying, committing time.Duration
}

func newBare(tb testing.TB, fs disk.FS) *bare {
	db, err := index.Open(fs, tb.TempDir(), slices.Concat(Tables, ledger.Tables), slices.Concat(Columns, ledger.Columns))
	must(tb, err)
	l, err := ledger.NewWriter(db, nil, ledger.Extent{})
	must(tb, err)
	w, err := Open(db, nil, everyone{}, l, LargeAfter)
	must(tb, err)
	w.salt = salt{3, 5 << 20, 7 << 40, 11 << 60} // so that two indexes can be compared
	return &bare{db: db, ledger: l, Writer: w}
}

// wave is some entries between Look and Apply.
type wave struct {
	source  []Entry
	room    []Entry
	entries []*Entry
	ahead   Ahead
	view    index.Snapshot
}

func (t *bare) lookAt(tb testing.TB, w *wave, entries []Entry) {
	w.source, w.room, w.entries = entries, append(w.room[:0], entries...), w.entries[:0]
	for i := range w.room {
		e := &w.room[i] // decoding leaves its text in the cache
		e.Claim.Subject, e.Claim.Verdict, e.Parents = strings.Clone(e.Claim.Subject), strings.Clone(e.Claim.Verdict), slices.Clone(e.Parents)
		for j, seq := range e.Parents {
			if seq >= t.Claims() {
				e.Parents[j] = ledger.Unknown
			}
		}
		t.Prepare(e)
		w.entries = append(w.entries, e)
	}
	snapshot := t.db.Snapshot()
	defer snapshot.Release()
	now, began := Pinned{Ledger: new(t.ledger.Tip()).On(snapshot), Index: snapshot, State: new(t.State())}, time.Now()
	must(tb, snapshot.Mapped(&w.view, func(mapped *index.Snapshot) error { now.Index = mapped; return w.ahead.Look(now, w.entries) }))
	t.looking += time.Since(began)
}

func (t *bare) take(tb testing.TB, w *wave, commitAt int) {
	for i, e := range w.entries {
		copy(e.Parents, w.source[i].Parents)
		t.ledger.Enter(&e.ID, &index.Hint{}, &blocklog.Record{})
	}
	began := time.Now()
	must(tb, t.Apply(w.entries))
	t.applying += time.Since(began)
	t.db.Publish(nil)
	if t.db.Unflushed() >= commitAt {
		began = time.Now()
		must(tb, t.db.Freeze(t.Meta())())
		t.committing += time.Since(began)
	}
}

// BenchmarkApply times the tally alone. Live, waves are short, and other work empties the
// caches between them. In catching up, each is looked at some waves before it is applied.
func BenchmarkApply(b *testing.B) {
	for _, c := range []struct {
		name, shape                          string
		claims, wave, ahead, sweep, commitAt int
		runs, retractions                    float64
	}{
		{"live", traffic.Mixed, 80_000, 128, 1, 64 << 20, 2 << 20, 0, 0},
		{"live with runs", traffic.Mixed, 80_000, 128, 1, 64 << 20, 2 << 20, 0.3, 0.02},
		{"catching up", traffic.Mixed, 600_000, 256, 16, 0, 8 << 20, 0, 0},
		{"hot", "hot", 100_000, 256, 1, 0, 2 << 20, 0, 0},
		{"hot with runs", "hot", 100_000, 256, 1, 0, 2 << 20, 0.3, 0.02},
		{"summaries", "summaries", 20_000, 256, 1, 0, 2 << 20, 0, 0},
	} {
		b.Run(c.name, func(b *testing.B) {
			all, other := slices.Collect(slices.Chunk(entriesOf(b, c.shape, c.claims, c.runs, c.retractions), c.wave)), make([]byte, c.sweep)
			var looking, applying, committing time.Duration
			for b.Loop() {
				t, waves, looked := newBare(b, disk.OS), make([]wave, c.ahead), 0
				for i := range all {
					for j := 0; j < len(other); j += 64 {
						other[j]++
					}
					for ; looked < min(i+c.ahead, len(all)); looked++ {
						t.lookAt(b, &waves[looked%c.ahead], all[looked])
					}
					t.take(b, &waves[i%c.ahead], c.commitAt)
				}
				must(b, t.db.Close())
				looking, applying, committing = looking+t.looking, applying+t.applying, committing+t.committing
			}
			for unit, total := range map[string]time.Duration{"look": looking, "apply": applying, "commit": committing} {
				b.ReportMetric(float64(total)/float64(b.N*c.claims), unit+"-ns/claim")
			}
		})
	}
}
