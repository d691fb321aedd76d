package reconcile

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"pgregory.net/rapid"

	"tallowreach.example/echomem/claim"
)

const epoch = 1_800_000_000_000_000 // a clock in 2027

type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

func check(t failer, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func idAt(rng *rand.Rand, clock uint64) claim.ID {
	var hash [sha256.Size]byte
	for i := 0; i < len(hash); i += 8 {
		binary.BigEndian.PutUint64(hash[i:], rng.Uint64())
	}
	return claim.MakeID(clock, hash)
}

// steadyIDs returns n ids, in order, made at the lab's peak rate.
func steadyIDs(seed uint64, n int) []claim.ID {
	rng := rand.New(rand.NewPCG(seed, 0))
	ids := make([]claim.ID, n)
	clock := uint64(epoch)
	for i := range ids {
		clock += 1 + uint64(rng.ExpFloat64()*750)
		ids[i] = idAt(rng, clock)
	}
	return ids
}

// floodIDs returns n ids of one microsecond, in order.
func floodIDs(seed uint64, n int) []claim.ID {
	rng := rand.New(rand.NewPCG(seed, 0))
	ids := make([]claim.ID, n)
	for i := range ids {
		ids[i] = idAt(rng, epoch)
	}
	return sorted(ids)
}

// drawIDs draws distinct ids, in no order, in clumps of every width: from all
// of time down to ids that differ in their last bytes alone.
func drawIDs(t *rapid.T) ([]claim.ID, *rand.Rand) {
	rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	var ids []claim.ID
	for range rapid.IntRange(0, 5).Draw(t, "clumps") {
		start := rapid.SampledFrom([]uint64{0, epoch, epoch + 70_000, 1 << 57}).Draw(t, "start")
		width := rapid.SampledFrom([]uint64{1, 3, 4096, 200_000, 1 << 30, 1 << 57}).Draw(t, "width")
		sameBytes := rapid.SampledFrom([]int{0, 0, 3, 30}).Draw(t, "same bytes")
		size := rapid.SampledFrom([]int{1, 9, 40, 255, 256, 257, 900, 5000}).Draw(t, "size")
		for range size {
			id := idAt(rng, start+rng.Uint64N(width))
			for i := range sameBytes {
				id[8+i] = 0xff
			}
			ids = append(ids, id)
		}
	}
	ids = slices.Compact(sorted(ids))
	rng.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids, rng
}

// drawClock draws a clock at or beside one of the ids'.
func drawClock(t *rapid.T, ids []claim.ID) uint64 {
	if len(ids) == 0 {
		return epoch
	}
	return ids[rapid.IntRange(0, len(ids)-1).Draw(t, "at")].Clock() + rapid.Uint64Range(0, 1).Draw(t, "after")
}

func sorted(ids []claim.ID) []claim.ID {
	return slices.SortedFunc(slices.Values(ids), claim.ID.Compare)
}

func where(ids []claim.ID, keep func(claim.ID) bool) []claim.ID {
	return slices.DeleteFunc(slices.Clone(ids), func(id claim.ID) bool { return !keep(id) })
}

func memoryOf(t failer, ids []claim.ID) *Memory {
	m := NewMemory()
	for _, id := range ids {
		m.Insert(id)
	}
	check(t, m.Tree().Refresh())
	return m
}

// outcome is what a whole pull found and cost.
type outcome struct {
	missing       []claim.ID
	bytes, rounds int
}

// pull runs an exchange to its end, calling between, if given, after each message.
func pull(t failer, ours, theirs *Tree, skip Window, between func(found []claim.ID)) (o outcome) {
	t.Helper()
	if between == nil {
		between = func([]claim.ID) {}
	}
	p := NewPull(0x5a17, skip)
	for !p.Done() {
		request, err := p.Request(ours)
		check(t, err)
		answer, err := theirs.Answer(request)
		check(t, err)
		between(nil)
		missing, err := p.Receive(ours, answer)
		check(t, err)
		between(missing)
		o.missing = append(o.missing, missing...)
		o.bytes += len(request) + len(answer)
		o.rounds++
	}
	return o
}
