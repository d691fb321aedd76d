package arrivals

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/internal/blocklog"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/disk/disktest"
)

const path = "/arrivals"

// A node has a log of one position for each claim, a clock that can be stepped, and a Timeline.
type node struct {
	*Timeline
	t       *testing.T
	fs      *disktest.FS
	stamps  []uint32
	step    time.Duration
	filling bool
	// stall holds up the next caller of Now, after the clock is read.
	stall time.Duration
}

func (n *node) Now() time.Time {
	now := time.Now().Add(n.step)
	time.Sleep(n.stall)
	n.stall = 0
	return now
}

func (n *node) InSync() bool { return !n.filling }

func (n *node) point() Point {
	if len(n.stamps) == 0 {
		return Point{}
	}
	return Point{End: blocklog.Position(len(n.stamps) + 1), Stamp: n.stamps[len(n.stamps)-1]}
}

func (n *node) open() {
	n.Timeline = mustOpen(n.fs, path, n.point(), func(p Point) bool { return int(p.End) <= len(n.stamps)+1 && n.stamps[p.End-2] == p.Stamp })
	n.Follow(n)
	n.must(n.Tend())
}

func (n *node) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

type accepted struct {
	position blocklog.Position
	at       time.Time
}

// unnoted accepts a claim, a second from now, as a release that keeps no record does.
func (n *node) unnoted() accepted {
	time.Sleep(time.Second)
	n.stamps = append(n.stamps, rand.Uint32())
	return accepted{blocklog.Position(len(n.stamps)), n.Now()}
}

func (n *node) accept() accepted {
	c := n.unnoted()
	n.Note(n.point(), false)
	n.Save()
	return c
}

func (n *node) wantKnown(known bool, claims ...accepted) {
	n.t.Helper()
	for _, c := range claims {
		got, at := n.Of(c.position), uint64(c.at.UnixMicro())
		if got.Known != known || got.First > at || got.Last < at || known && got.At() != at {
			n.t.Errorf("claim %d came at %d, and that is known: %t; got %+v", c.position, at, known, got)
		}
	}
}

// wantAround checks how many claims the node may have had just after a time.
func (n *node) wantAround(then time.Time, least, most int) {
	n.t.Helper()
	earliest, latest := n.Around(then.Add(time.Millisecond))
	if a, b := max(int(earliest.End)-1, 0), max(int(latest.End)-1, 0); a != least || b != most {
		n.t.Errorf("it had %d to %d claims, want %d to %d", a, b, least, most)
	}
}

func withNode(t *testing.T, test func(*node)) {
	synctest.Test(t, func(t *testing.T) {
		n := &node{t: t, fs: disktest.New()}
		n.open()
		test(n)
	})
}

func TestAStallIsNoStepOfTheClock(t *testing.T) {
	withNode(t, func(n *node) {
		first := n.accept()
		n.accept()
		n.stall = 5 * time.Second
		n.wantAround(first.at, 1, 1)
	})
}

func TestASaveWaitsForAnAppendThatIsUnderWay(t *testing.T) {
	n := &node{t: t, fs: disktest.New(), stamps: []uint32{7}}
	n.open()
	n.stamps = append(n.stamps, 8)
	n.Note(n.point(), false)
	n.file.mu.Lock()
	time.AfterFunc(10*time.Millisecond, n.file.mu.Unlock)
	n.Save()
	n.open() // as after a kill
	if !n.Of(2).Known {
		t.Error("a saved arrival is lost")
	}
}

func TestTimesOutlastARestart(t *testing.T) {
	withNode(t, func(n *node) {
		start := time.Now()
		first, second := n.accept(), n.accept()
		time.Sleep(time.Hour)
		n.open() // as after a kill
		third := n.accept()
		n.wantKnown(true, first, second, third)
		n.wantAround(start, 0, 0)
		n.wantAround(first.at, 1, 1)
		n.wantAround(second.at.Add(time.Minute), 2, 2)
		n.wantAround(third.at, 3, 3)
	})
}

func TestWhatAnotherReleaseAcceptedIsUnknown(t *testing.T) {
	withNode(t, func(n *node) {
		before := n.accept()
		n.must(n.Close())
		during, _ := n.unnoted(), n.unnoted()
		time.Sleep(time.Second)
		n.open()
		after := n.accept()
		n.wantKnown(true, before, after)
		n.wantKnown(false, during)
		n.wantAround(during.at, 1, 3)
	})
}

func TestTimesOfLostClaimsAreNotGivenToOthers(t *testing.T) {
	for _, kept := range []int{0, 1} {
		withNode(t, func(n *node) {
			had := []accepted{n.accept(), n.accept(), n.accept()}
			n.stamps = n.stamps[:kept]
			others := []accepted{n.unnoted(), n.unnoted(), n.unnoted()}
			for range 2 {
				n.open()
				n.wantKnown(true, had[:kept]...)
				n.wantKnown(false, others...)
			}
		})
	}
}

func TestDamageCostsOnlyItsNeighbour(t *testing.T) {
	withNode(t, func(n *node) {
		claims := []accepted{n.accept(), n.accept(), n.accept(), n.accept()}
		content, err := disk.ReadFile(n.fs, path)
		n.must(err)
		content[len(content)-3*entrySize+20] ^= 1
		n.must(disk.WriteAtomic(n.fs, path, content))
		n.open()
		n.wantKnown(true, claims[0], claims[3])
		n.wantKnown(false, claims[1], claims[2])
	})
}

func TestAFirstFillStandsForAllEarlierTimes(t *testing.T) {
	withNode(t, func(n *node) {
		n.fs, n.filling = disktest.New(), true
		n.open()
		during := n.accept()
		n.open()
		n.accept()
		n.filling = false
		after := n.accept()
		n.wantAround(during.at.Add(-time.Hour), 0, 2)
		n.wantAround(during.at, 0, 2)
		n.wantAround(after.at, 3, 3)
	})
}

func TestAPastTimeIsFoundAcrossASteppedClock(t *testing.T) {
	for _, step := range []time.Duration{-24 * time.Hour, -time.Second, time.Second, 24 * time.Hour} {
		withNode(t, func(n *node) {
			first := n.accept()
			n.accept()
			n.step = step
			third := n.accept()
			n.accept()
			n.wantAround(first.at.Add(step), 1, 1)
			n.wantAround(third.at, 3, 3)
			n.step = 0
			n.open()
			time.Sleep(time.Second)
			then := n.Now()
			n.accept()
			n.wantAround(then, 4, 4)
		})
	}
}

func TestTenBusyYearsStaySmallAndWithinAThousandth(t *testing.T) {
	withNode(t, func(n *node) {
		// Claims come ever faster, so that each age is as crowded as its precision allows.
		const years = 10 * 365 * 24 * time.Hour
		var claims []accepted
		most := 0
		for left := years; left > time.Second; left -= left / 5000 {
			time.Sleep(left / 5000)
			n.stamps = append(n.stamps, rand.Uint32())
			n.Note(n.point(), false)
			claims = append(claims, accepted{blocklog.Position(len(n.stamps)), n.Now()})
			if len(claims)%1000 == 0 {
				n.must(n.Tend())
				most = max(most, int(disk.BytesIn(n.fs, "/")))
			}
		}
		n.must(n.Close())
		n.open()
		for _, c := range claims {
			late := time.UnixMicro(int64(n.Of(c.position).At())).Sub(c.at.Truncate(time.Microsecond))
			if late < 0 || late > time.Since(c.at)/precision+time.Microsecond {
				n.t.Fatalf("a claim of %v ago is given as %v late", time.Since(c.at), late)
			}
		}
		n.t.Logf("%d arrivals took %d bytes at most", len(claims), most)
		if most > 2<<20 {
			n.t.Error("that is too many")
		}
	})
}

func TestThinningByAWrongClockMakesTimesUnknownAndNotWrong(t *testing.T) {
	withNode(t, func(n *node) {
		first := n.accept()
		for range leastToThin {
			n.accept()
		}
		n.step = 365 * 24 * time.Hour
		n.must(n.Tend())
		n.step = 0
		n.wantKnown(false, first)
	})
}

func FuzzParse(f *testing.F) {
	sound := encode([]span{{entry: entry{Point{9, 1, 0}, 0, 5, true, true}}, {entry: entry{Point{20, 2, 1}, 7, 8, false, false}}})
	f.Add(sound, int64(1), int64(2), uint64(30))
	f.Add(sound[3:], int64(-1), int64(1<<62), uint64(0))
	f.Fuzz(func(t *testing.T, content []byte, first, last int64, end uint64) {
		// A fuzzer cannot find a checksum, so one entry is given its own.
		content = append(encode([]span{{entry: entry{Point: Point{End: blocklog.Position(end)}, First: first, Last: last}}}), content...)
		spans := parse(content)
		if again := parse(encode(spans)); !slices.Equal(again, spans) {
			t.Fatalf("%v is read back as %v", spans, again)
		}
		fsys := disktest.New()
		if err := disk.WriteAtomic(fsys, path, content); err != nil {
			t.Fatal(err)
		}
		timeline := mustOpen(fsys, path, Point{End: 1 << 63}, func(p Point) bool { return p.End < 1<<63 })
		earliest, latest := timeline.Around(time.UnixMicro(last))
		if came := timeline.Of(blocklog.Position(end / 2)); came.First > came.Last || earliest.End > latest.End {
			t.Fatalf("it gives %+v, and %+v to %+v", came, earliest, latest)
		}
	})
}

func BenchmarkNoteAndSave(b *testing.B) {
	timeline := mustOpen(disk.OS, b.TempDir()+path, Point{}, nil)
	for i := 0; b.Loop(); i++ {
		timeline.Note(Point{End: blocklog.Position(i)}, false)
		timeline.Save()
	}
	if err := timeline.Close(); err != nil {
		b.Fatal(err)
	}
}

func mustOpen(fsys disk.FS, path string, now Point, passes func(Point) bool) *Timeline {
	timeline, err := Open(fsys, path, now, passes)
	if err != nil {
		panic(err)
	}
	return timeline
}

func TestAFileThatCannotBeOpenedIsNotBegunAgain(t *testing.T) {
	fsys := disktest.New()
	fsys.SetHook(func(disktest.Op) error { return syscall.EMFILE })
	if _, err := Open(fsys, path, Point{}, nil); err == nil {
		t.Error("it was taken for missing")
	}
}
