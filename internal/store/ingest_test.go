package store

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/store/pool"
	"tallowreach.example/echomem/test/lengthy"
)

func TestBadBlocksAreRefusedAndChangeNothing(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	held, good := w.observe(0, "held"), w.observe(1, "good")
	ingest(t, s, held)
	sealed := func(c claim.Claim, by int) claim.Block {
		c.Kind, c.Subject, c.Body = claim.Observe, "s", "b"
		block, _, err := claim.Seal(c, w.enrolments[by].key)
		must(t, err)
		return block
	}
	forgedOrphan := w.relay(0, w.observe(2, "absent")).block
	forgedOrphan.Signature = good.block.Signature
	bad := []struct {
		block claim.Block
		want  error
	}{
		{sealed(claim.Claim{Lab: w.Lab(), Enrolment: w.enrolments[0].id}, 1), ErrBadSignature},
		{claim.Block{Payload: held.block.Payload, Signature: good.block.Signature}, ErrBadSignature},
		{forgedOrphan, ErrBadSignature},
		{sealed(claim.Claim{Lab: claim.LabID{2}, Enrolment: w.enrolments[0].id}, 0), ErrOtherLab},
		{sealed(claim.Claim{Lab: w.Lab(), Enrolment: claim.EnrolmentID{99}}, 0), ErrUnknownEnrolment},
	}
	blocks := []claim.Block{good.block, {Payload: append(slices.Clone(good.block.Payload), 0)}}
	for _, b := range bad {
		blocks = append(blocks, b.block)
	}
	results, err := s.Ingest(blocks, IngestOptions{})
	must(t, err)
	var unreadable *claim.FieldError
	w.equal("the good block", results[0].Status, Accepted)
	w.equal("the unreadable block", errors.As(results[1].Err, &unreadable), true)
	for i, b := range bad {
		w.equal("refusal", []any{results[2+i].Status, results[2+i].Err}, []any{Refused, b.want})
	}
	w.check(s, []*made{held, good})
}

func (w *world) chain(depth int) (root, tip *made) {
	root = w.observe(0, "root")
	tip = root
	for i := range depth {
		tip = w.relay(i%len(w.enrolments), tip)
	}
	return root, tip
}

func TestThePoolRefusesPastItsBudgetsAndCanBePurged(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs := disktest.New()
	o := w.options(fs)
	o.PendingBytes, o.PendingBytesPerAgent = 150*pool.LeastCharge, 100*pool.LeastCharge
	s := open(t, o)
	root := w.observe(0, "late")
	orphans := func(by int) (held []*made) {
		for range 120 {
			m := w.relay(by, root)
			if r := ingest(t, s, m)[0]; r.Status == Pending {
				held = append(held, m)
			} else {
				w.equal("refusal", []any{r.Status, r.Err, r.Missing}, []any{Refused, ErrPoolFull, []claim.ID{root.id}})
			}
		}
		return held
	}
	first, second := orphans(1), orphans(2)
	w.equal("held", []int{len(first), len(second)}, []int{100, 50})
	w.equal("a held orphan, again", ingest(t, s, first[0])[0].Status, Pending)
	other := w.observe(1, "needs no budget")
	w.equal("a root", ingest(t, s, other)[0].Status, Accepted)
	results, err := s.Ingest(blocksOf(w.relay(3, root)), IngestOptions{RefuseMissing: true})
	w.equal("refused on request", []any{results[0].Err, err}, []any{ErrMissingParents, nil})

	purged, err := s.PurgePending("agent-001")
	w.equal("purged", []any{purged, err}, []any{100, nil})
	s = w.open(fs.Crash(nil))
	w.check(s, append(second, other))
	ingest(t, s, root)
	w.check(s, append(second, other, root))
}

func TestAClaimIsNeverReadAsWaitingForNothing(t *testing.T) {
	lengthy.Test(t)
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	root := w.observe(0, "late")
	var orphans []*made
	for range 8 * admitBlocks {
		orphans = append(orphans, w.relay(1, root))
	}
	ingest(t, s, orphans...)
	ingest(t, s, root)
	for _, m := range orphans {
		r, err := s.Claim(m.id)
		w.equal("pending after its parent came", []any{r.Pending, err}, []any{false, nil})
	}
	w.check(s, w.claims)
}

func TestThePoolGivesItsSpaceBack(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs := disktest.New()
	s := w.open(fs)
	stays := w.relay(1, w.observe(0, "never comes"))
	root, _ := w.chain(2000)
	chain := w.claims[3:]
	ingest(t, s, stays)
	for _, m := range slices.Backward(chain) {
		ingest(t, s, m)
	}
	must(t, s.Sync())
	ingest(t, s, root)
	eventually(t, func() bool { return len(fs.Files("data/pending")) == 1 })
	w.check(w.open(fs.Crash(nil)), append(chain, root, stays))
}

func TestVerifyFindsWhatChecksumsCannot(t *testing.T) {
	for problem, spoil := range map[string]func(*world, *Store){
		"signature": func(w *world, s *Store) {
			forged := w.observe(0, "forged").block
			forged.Signature[0]++
			_, err := s.Ingest([]claim.Block{forged}, IngestOptions{SignedHere: true})
			must(w.t, err)
		},
		"range tree": func(w *world, s *Store) {
			must(w.t, s.writer.turn(func(*writer) error {
				s.db.Table("ids").Put(slices.Repeat([]byte{9}, claim.IDSize), []byte{0})
				return nil
			}))
		},
	} {
		t.Run(problem, func(t *testing.T) {
			w := newWorld(t, 1, 4)
			s := open(t, Options{FS: disktest.New(), Dir: "data", Signers: w})
			ingest(t, s, w.grow(400)...)
			spoil(w, s)
			must(t, s.Close())
			report, err := Verify(t.Context(), s.options, nil)
			if err != nil || !strings.Contains(fmt.Sprint(report.Problems), problem) {
				t.Fatal(report.Problems, err)
			}
		})
	}
}

// BenchmarkRelease frees 200,000 orphans with one root.
func BenchmarkRelease(b *testing.B) {
	const orphans = 200_000
	for _, shape := range []string{"chain", "one parent"} {
		b.Run(shape, func(b *testing.B) {
			w := newWorld(b, 1, 4)
			root := w.observe(0, "late")
			for parent := root; len(w.claims) <= orphans; {
				relay := w.make(w.enrolments[1], claim.Claim{Kind: claim.Relay, At: uint64(orphans + 1 - len(w.claims))}, parent)
				if shape == "chain" {
					parent = relay
				}
			}
			for b.Loop() {
				b.StopTimer()
				s := open(b, Options{Dir: b.TempDir(), Signers: w})
				ingest(b, s, w.claims[1:]...)
				b.StartTimer()
				ingest(b, s, root)
				settle(b, s)
				w.equal("claims", s.Stats().Claims, uint64(orphans+1))
			}
		})
	}
}

// A peer chooses which blocks go in a frame, and the log is read ahead of each.
// The test is not parallel, because it measures the whole process.
func TestBlocksTakeNoMoreMemoryThanTheirSize(t *testing.T) {
	w := newWorld(t, 6, 1)
	o := w.options(disktest.New())
	o.segmentSize = 0 // reading ahead stops at a segment's end
	s := open(t, o)
	var ids []claim.ID
	for i, gap := 0, 100; i < 100; i, gap = i+1, min(gap*5/4, 64<<10) {
		small := w.observe(0, fmt.Sprint("small ", i))
		ingest(t, s, small)
		ingest(t, s, w.make(w.enrolments[0], claim.Claim{Kind: claim.Observe, Subject: fmt.Sprint(i), Body: strings.Repeat("x", gap)}))
		ids = append(ids, small.id)
	}
	heapInUse := func() uint64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return stats.HeapAlloc
	}
	before := heapInUse()
	blocks, _, err := s.AnyBlocks(slices.Repeat(ids, 30), 1<<20)
	must(t, err)
	if after := heapInUse(); after > before+16<<20 {
		t.Errorf("%d small blocks grew the heap from %d to %d bytes", len(blocks), before, after)
	}
	runtime.KeepAlive(blocks)
}
