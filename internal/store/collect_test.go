package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
	"weak"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/store/expiry"
)

func sweepTo(horizon uint64, keepCount uint32) Sweep {
	return Sweep{
		Policy: identity.Retention{Claims: 1, Step: time.Second, KeepCount: keepCount}, Horizon: horizon,
		Node: "node-0", Unspread: math.MaxUint64, Holds: func() bool { return true },
	}
}

func collect(t *testing.T, s *Store, sweep Sweep) Outcome {
	t.Helper()
	outcome, err := s.Collect(t.Context(), sweep)
	must(t, err)
	return outcome
}

func (w *world) now() uint64 { return 1_800_000_000_000_000 + uint64(w.elapsed+len(w.claims))*700 }

// judgeCollection wants a store to hold all that a sweep's policy keeps of the world, with the same
// counts. The world then forgets the rest.
func (w *world) judgeCollection(s *Store, sweep Sweep) (gone int) {
	before, held := w.oracle(w.claims), claimSet{}
	for _, m := range w.claims {
		has, err := s.Has(m.id)
		must(w.t, err)
		pinned := sweep.Policy.KeepCount > 0 && before.findings[findingOf(m)].Count >= int(sweep.Policy.KeepCount)
		if has {
			held[m] = true
		} else if gone++; m.id.Clock() >= sweep.Horizon || m.Kind == claim.Retract || pinned {
			w.t.Fatalf("%v is lost, though the policy keeps it", m.id)
		}
	}
	w.equal("the held claims, with their ancestors", len(withAncestors(maps.Clone(held))), len(held))
	w.claims = slices.DeleteFunc(w.claims, func(m *made) bool { return !held[m] })
	maps.DeleteFunc(w.byID, func(_ claim.ID, m *made) bool { return !held[m] })
	for id, is := range w.oracle(w.claims).findings {
		was := before.findings[id]
		w.equal("a kept finding", []any{is.Count, is.Nodes, is.FirstAt, is.LastAt}, []any{was.Count, was.Nodes, was.FirstAt, was.LastAt})
	}
	w.check(s, w.claims)
	return gone
}

// A store that has collected again and again must keep just what a new one keeps of the same claims, in another order.
func TestACollectionKeepsWhatThePolicySays(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w, gone := newWorld(t, seed, []int{3, 12, 80}[seed%3]), 0
		s, keepCount := w.open(disktest.New()), uint32(seed%4)
		for range 5 {
			sweep := sweepTo(w.now(), keepCount)
			for range 10 {
				_, err := s.Ingest(blocksOf(w.episode(25)...), IngestOptions{Vouched: math.MaxUint64})
				must(t, err)
				must(t, s.checkpoints.take())
			}
			fresh := w.open(disktest.New())
			ingest(t, fresh, w.claims...)
			forecast, outcome := collect(t, fresh, sweep), collect(t, s, sweep)
			w.equal("the new store's collection", forecast, outcome)
			got, want := fresh.Expiry(), s.Expiry()
			got.Collections = want.Collections
			w.equal("what it left", got, want)
			if gone += w.judgeCollection(s, sweep); w.rng.IntN(3) == 0 {
				w.withdraw()
				s.SignersChanged()
			}
		}
		w.equal("some went", gone > 0, true)
		w.verify(s)
	})
}

func TestAPowerCutInCollectKeepsWhatThePolicySays(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w, fs := newWorld(t, seed, 12), disktest.New()
		s := w.open(fs)
		for range 20 {
			ingest(t, s, w.episode(25)...)
			must(t, s.checkpoints.take())
		}
		sweep := sweepTo(w.now(), 3)
		cut := cutPowerAt(fs, 1+w.rng.IntN(pick(w.rng, 20, 60, 200)), seed)
		collect(t, s, sweep)
		var logged bytes.Buffer
		o := w.options(cmp.Or(cut.happened(), fs.Crash(nil)))
		o.Log = slog.New(slog.NewTextHandler(&logged, nil))
		after := open(t, o)
		w.equal("a rebuild, and the head", []any{strings.Contains(logged.String(), "rebuilt"), after.Head()}, []any{false, s.Head()})
		w.judgeCollection(after, sweep)
		collect(t, after, sweep)
		w.equal("what is left", after.Expiry(), s.Expiry())
		w.judgeCollection(after, sweep)
		w.verify(after)
	})
}

func (w *world) holds(s *Store, what string, want bool, claims ...*made) {
	w.t.Helper()
	for _, m := range claims {
		has, err := s.Has(m.id)
		w.equal(what, []any{has, err}, []any{want, nil})
	}
}

func (w *world) scan(by int, subject, run string) *made {
	return w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: subject, Verdict: "reported", Run: run})
}

// Each night one agent imports a scan, and another imports it three times more.
func TestALateCopyOfARunDoesNotCountWhileItsFindingIsKept(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	const nights = 12
	for night := range nights {
		sweep, run := sweepTo(w.now(), 2), fmt.Sprint("night ", night)
		ingest(t, s, w.scan(0, "x", run), w.scan(1, "x", run), w.scan(1, "x", run), w.scan(1, "x", run))
		collect(t, s, sweep)
	}
	held, last := s.Stats().Claims, w.claims[len(w.claims)-1]
	forecast, err := s.Forecast(t.Context(), identity.Retention{Claims: 1, Step: time.Microsecond, KeepCount: 2}, w.now())
	must(t, err)
	w.equal("what a dry run names", []any{len(forecast.Holders), forecast.Holders[0].ID, forecast.Holders[0].Holds}, []any{1, last.id, uint64(3 * nights)})
	counts := func(what string, late *made) {
		ingest(t, s, late)
		f, _, err := s.Finding(findingOf(late))
		w.equal(what, []any{f.Count, err}, []any{1, nil})
	}
	counts("with a copy of the second night's", w.scan(2, "x", "night 1"))
	w.revoke(w.enrolments[0])
	s.SignersChanged()
	counts("with another, once the original is withdrawn", w.scan(3, "x", "night 2"))
	w.equal("what was held: all but the repeats between others", held, uint64(3*nights+1))
	collect(t, s, sweepTo(w.now(), 2))
	w.equal("once nobody reports it", s.Stats().Claims, uint64(0))
}

func TestAnOwnClaimStaysUntilItHasSpread(t *testing.T) {
	w := newWorld(t, 1, 4)
	s, others := w.open(disktest.New()), w.observe(1, "x")
	spread, own := w.observe(0, "y"), w.relay(0, others)
	ingest(t, s, others, spread, own)
	sweep := sweepTo(w.now(), 2)
	sweep.Unspread = 2
	w.equal("the first", collect(t, s, sweep), Outcome{Dropped: 1, Kept: 2, HeldBack: 1})
	w.equal("it vouches for nothing", s.Expiry().Collected.Horizon, uint64(0))
	w.holds(s, "it and its parent", true, own, others)
	sweep.Unspread = 3
	w.equal("the second", collect(t, s, sweep), Outcome{Dropped: 2})
}

func TestANewPolicyStopsACollection(t *testing.T) {
	w := newWorld(t, 1, 4)
	s, old := w.open(disktest.New()), w.observe(1, "x")
	ingest(t, s, old)
	sweep := sweepTo(w.now(), 2)
	sweep.Holds = func() bool { return false }
	_, err := s.Collect(t.Context(), sweep)
	w.equal("the error, and the horizon", []any{err, s.Expiry().Horizon}, []any{ErrRecordsChanged, uint64(0)})
	w.holds(s, "the claim", true, old)
}

func TestOnlyOtherNodesOldOrphansExpire(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs := disktest.New()
	s, absent, awaited := w.open(fs), w.observe(1, "absent"), w.observe(1, "awaited")
	others, own, retraction := w.relay(1, absent), w.relay(0, absent), w.retract(1, absent)
	returned := w.relay(0, own) // signed here, and sent by a peer
	sweep := sweepTo(w.now(), 2)
	recent := w.derive(1, "recent", absent, awaited)
	ingest(t, s, awaited, others, own, retraction, recent)
	_, err := s.Ingest(blocksOf(returned), IngestOptions{Source: 2})
	must(t, errors.Join(err, s.compactPool(t.Context())))
	s = w.open(fs.Kill())
	w.equal("the collection", collect(t, s, sweep), Outcome{Kept: 1, Orphans: 2})
	_, err = s.Ingest(blocksOf(absent), IngestOptions{Vouched: sweep.Horizon})
	must(t, err)
	settle(t, s)
	w.holds(s, "what waited", true, own, retraction, recent)
	w.holds(s, "another's copy", false, others, returned)
	w.equal("the collection no longer covers every old claim", s.Expiry().Collected.Horizon, uint64(0))
}

func TestAClaimThatOnceWaitedDoesNotComeBackAfterARestart(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, root := w.open(fs), w.observe(1, "x")
	echo := w.relay(0, root)
	sweep := sweepTo(w.now(), 2)
	ingest(t, s, echo)
	ingest(t, s, root, w.relay(2, root))
	w.equal("the collection", collect(t, s, sweep), Outcome{Dropped: 1, Kept: 1})
	s = w.open(fs.Kill())
	settle(t, s)
	w.holds(s, "the echo", false, echo)
}

// An upgrade rebuilds the index, which may then not fit.
func TestARebuildOnAFullDiskLeavesRoomToCollect(t *testing.T) {
	w, fs := newWorld(t, 1, 5), disktest.New()
	o := Options{FS: fs, Dir: "data", Signers: w, checkpointBytes: 64 << 10}
	s, claims := open(t, o), w.loners(20_000, 600)
	ingest(t, s, claims...)
	must(t, s.Close())
	s.health.giveUpReserve()
	fs.SetCapacity(fs.Used() - 200<<10)
	must(t, removeIndex(o))
	s = open(t, o)
	must(t, disk.WriteAtomic(fs, "the policy's record", make([]byte, 200<<10)))
	if _, err := s.Collect(t.Context(), sweepTo(claims[10_000].id.Clock(), 2)); !errors.Is(err, ErrFull) {
		must(t, err)
	}
	must(t, s.Writable())
	w.holdsExactly(w.open(fs.Crash(nil)), claims[10_000:])
}

func TestAnOldSecondCopyIsJudgedBeforeItIsOfferedToPeers(t *testing.T) {
	w := newWorld(t, 1, 4)
	s, old := w.open(disktest.New()), w.observe(1, "x")
	sweep := sweepTo(w.now(), 2)
	collect(t, s, sweep)
	w.equal("from a peer", ingest(t, s, old)[0].Err, ErrExpired)
	_, err := s.Ingest(blocksOf(old), IngestOptions{AnyAge: true})
	w.equal("as a copy", []any{err, s.Expiry().Collected.Horizon, s.SinceRestore() < time.Hour}, []any{nil, uint64(0), true})
	w.equal("the next collection", []any{collect(t, s, sweep), s.Expiry().Collected.Horizon}, []any{Outcome{Dropped: 1}, sweep.Horizon})
}

func TestWhatLastsIsFoundAmongTheUnjudgedAndTheLate(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s := w.open(fs)
	pinned, witness, mistake := []*made{w.observe(1, "pinned"), w.observe(2, "pinned")}, w.observe(1, "goes on"), w.observe(0, "mistake")
	late, retraction := []*made{w.observe(1, "late"), w.observe(2, "late")}, w.retract(0, mistake)
	repeat, alone := w.observe(1, "goes on"), w.observe(0, "alone")
	floor := w.now()
	ingest(t, s, append(pinned, witness, mistake, retraction, repeat, alone, w.observe(1, "goes on"))...)
	finds := func(what string, l Lasting, want ...*made) {
		var found, wanted []claim.ID
		for l.Before, l.KeepCount, l.Node = floor, 2, "node-0"; !l.Done(); {
			offers, err := s.NextLasting(&l)
			must(t, err)
			for _, o := range offers {
				if o.Until >= floor {
					found = append(found, o.ID)
				}
			}
		}
		for _, m := range want {
			wanted = append(wanted, m.id)
		}
		w.equal(what, found, wanted)
	}
	finds("in a store that is filling", Lasting{}, retraction)
	finds("there, with a node away", Lasting{Away: func(node string) bool { return node == "node-1" }}, pinned[0], witness, retraction)
	must(t, s.Close())
	s = w.open(fs)
	finds("for a peer that was away", Lasting{}, append(pinned, witness, retraction)...)
	finds("its own", Lasting{Own: true}, retraction)
	finds("after a whole pull", Lasting{Taken: expiry.Taken{Seq: s.Head(), Clock: floor}}, retraction)
	finds("after the floor has risen", Lasting{Taken: expiry.Taken{Seq: s.Head(), Clock: witness.id.Clock()}}, witness, retraction)
	finds("after the log has grown", Lasting{Taken: expiry.Taken{Seq: 1, Clock: floor}}, pinned[1], witness, retraction)
	ingest(t, s, late...)
	finds("for a peer that has covered it", Lasting{Late: true}, late...)
}

func TestAncestorsComeWithWhatDecidesTheirCounts(t *testing.T) {
	w := newWorld(t, 1, 4)
	s, root := w.open(disktest.New()), w.observe(0, "x")
	conclusion := w.derive(1, "y", root)
	echo, witness := w.relay(2, conclusion), w.make(w.enrolments[3], claim.Claim{Kind: claim.Observe, Subject: "y", Verdict: "summary"})
	ingest(t, s, root, conclusion, echo, witness, w.relay(0, witness))
	found, rest, err := s.Ancestors([]claim.ID{echo.id}, 10)
	w.equal("the answer", []any{found, len(rest), err}, []any{[]claim.ID{echo.id, conclusion.id, root.id, witness.id}, 0, nil})
}

// A few findings stay in every part of the store, so that none of it ever dies whole.
func TestTheIndexStaysNearWhatTheKeptClaimsNeed(t *testing.T) {
	w := newWorld(t, 1, 5)
	s := open(t, Options{FS: disktest.New(), Dir: "data", Signers: w})
	for range 20 {
		sweep, claims := sweepTo(w.now(), 2), []*made(nil)
		for i := range 2000 {
			subject := fmt.Sprint(len(w.claims), strings.Repeat(" long", 80))
			if claims = append(claims, w.observe(0, subject)); i%8 == 0 {
				claims = append(claims, w.observe(1, subject))
			}
		}
		ingest(t, s, claims...)
		collect(t, s, sweep)
	}
	fresh := open(t, Options{FS: disktest.New(), Dir: "data", Signers: w})
	ingest(t, fresh, slices.DeleteFunc(w.claims, func(m *made) bool { has, _ := s.Has(m.id); return !has })...)
	must(t, fresh.checkpoints.take())
	if has, needs := s.Stats().IndexBytes, fresh.Stats().IndexBytes; has > needs*3/2 {
		t.Errorf("the index has %d bytes, and a new one %d", has, needs)
	}
}

// A moment has the set of all survivors, so one for each finding that was ever read would outweigh the rest of a node.
func TestAFindingThatWasReadDoesNotKeepItsMomentInMemory(t *testing.T) {
	w := newWorld(t, 1, 4)
	s := w.open(disktest.New())
	for night := range 20 {
		ingest(t, s, w.scan(night%2, "x", fmt.Sprint(night)))
	}
	_, _, err := s.Finding(findingOf(w.claims[0]))
	must(t, err)
	then := weak.Make(s.now())
	ingest(t, s, w.observe(0, "y"))
	eventually(t, func() bool { runtime.GC(); return then.Value() == nil })
}

// Its agent was told that it is stored, not that it is pending, and its parent will never come again.
func TestAnOwnClaimThatDamageOrphanedExpires(t *testing.T) {
	w, fs := newWorld(t, 1, 4), disktest.New()
	s, root := w.open(fs), w.observe(0, "x")
	ingest(t, s, root, w.relay(0, root))
	must(t, errors.Join(s.Close(), removeIndex(s.options), fs.FlipBit(fs.Files("data/" + logDir)[0], 8*100)))
	must(t, w.open(fs).Close())
	s = w.open(fs)
	w.equal("pending after the damage", s.Stats().Pending, uint64(1))
	sweep := sweepTo(w.now(), 2)
	ingest(t, s, w.observe(1, "y"))
	collect(t, s, sweep)
	w.equal("pending after a collection", s.Stats().Pending, uint64(0))
	must(t, s.Close())
	w.equal("pending after a restart", w.open(fs).Stats().Pending, uint64(0))
}
