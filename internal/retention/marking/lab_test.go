package marking

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/store/seqset"
)

var seeds = flag.Uint64("seeds", 60, "how many histories the model runs")

const agents = 6

// The model's voids cover a few claims each, so this makes floods of some.
func init() { mostOfAVoid = 3 }

// lab is one node that drops claims, beside a disk that has kept them all. A tick is a second.
type lab struct {
	*testing.T
	*disk
	whole        *disk
	rng          *rand.Rand
	now, horizon uint64
	keepCount    int
	former       bool
	// reach refuses what rests on an old claim, and calm lets only one retraction in 25 through.
	reach, calm bool
	// links makes some claims links, and linksGone counts those that held and were dropped.
	links     bool
	linksGone int
	// ended is the findings that have been dropped whole.
	ended map[uint64]bool
	drops int
}

func newLab(t *testing.T, seed uint64) *lab {
	l := &lab{T: t, disk: newDisk(), whole: newDisk(), rng: rand.New(rand.NewPCG(seed, 13)), now: 10_000 * second, keepCount: int(seed % 5), former: seed%4 == 3, ended: map[uint64]bool{}}
	for a := range agents {
		l.records.signers = append(l.records.signers, identity.Signer{Origin: fmt.Sprint(a), Node: fmt.Sprint(a / 2)})
	}
	return l
}

func (l *lab) rules() Rules { return Rules{KeepCount: l.keepCount, Former: l.former} }

func pick[T any](l *lab, list []T) T { return list[l.rng.IntN(len(list))] }

func (l *lab) publish() {
	b := &block{number: l.rng.Uint64(), at: l.now + uint64(l.rng.IntN(3)), agent: uint32(l.rng.IntN(agents)), own: true}
	if l.rng.IntN(8) == 0 {
		b.at -= uint64(l.rng.IntN(100 * second))
	}
	b.finding = pick(l, []uint64{b.number, b.number, l.rng.Uint64N(4), l.now/second/8 + l.rng.Uint64N(6)})
	citable := l.where(func(p *block) bool { return p.kind != claim.Retract })
	if l.rng.IntN(4) > 0 {
		citable = citable[max(0, len(citable)-10):]
	}
	switch roll := l.rng.IntN(20); {
	case roll < 10 || len(citable) == 0:
		b.kind, b.run = claim.Observe, uint32(max(0, l.rng.IntN(mostRuns+10)-10))
	case roll < 15:
		b.kind, b.parents = claim.Relay, []*block{pick(l, citable)}
	case roll < 19:
		b.kind, b.parents = claim.Derive, []*block{pick(l, citable), pick(l, citable)}[:1+l.rng.IntN(2)]
	default:
		b.kind, b.parents = claim.Retract, []*block{pick(l, citable)}
		b.agent = b.parents[0].agent
		if !b.parents[0].states() || l.calm && l.rng.IntN(25) > 0 {
			return
		}
	}
	l.relink(b)
	b.clock = b.at
	if b.at < l.horizon || l.reach && b.kind != claim.Retract && b.restsBefore(l.horizon) {
		return
	}
	for _, p := range b.parents {
		b.clock, b.own = max(b.clock, p.clock+1), b.own && p.own && p.agent == b.agent
		if b.run == 0 || p.run != 0 && p.run < b.run {
			b.run = p.run
		}
	}
	if b.states() {
		b.keyed = b.number%3 == 0
	} else {
		b.finding = b.parents[0].finding
	}
	l.add(b)
	l.whole.add(b)
}

func (l *lab) withdraw() {
	l.records.signers = slices.Clone(l.records.signers)
	l.records.withdrawals++
	s, since := &l.records.signers[l.rng.IntN(agents)], l.now-l.rng.Uint64N(60*second)
	if l.rng.IntN(8) == 0 {
		s.RevokedAt = 1
	} else {
		s.Voids = append(slices.Clip(s.Voids), identity.Void{Since: since, Until: since + l.rng.Uint64N(15*second), Position: l.records.withdrawals})
	}
}

// collect marks, takes a few more claims, and drops.
func (l *lab) collect() {
	horizon := max(l.horizon, l.now-l.rng.Uint64N(20*second))
	old, spared := new(seqset.Set), new(seqset.Set)
	for _, b := range l.before(horizon) {
		old.Add(l.seqs[b])
		if l.rng.IntN(50) == 0 {
			spared.Add(l.seqs[b])
		}
	}
	doomed := old.Clone()
	doomed.Subtract(spared)
	m, err := Start(l.Context(), l.disk, old, doomed, l.rules(), Far{})
	if err != nil || !slices.Equal(slices.Collect(m.Doomed.From(0)), slices.Collect(l.plainlyDoomed(old, spared, l.rules()).From(0))) {
		l.Fatalf("the marking differs from a plain one (error: %v)", err)
	}
	for range l.rng.IntN(10) {
		l.publish()
		if l.rng.IntN(20) == 0 {
			l.withdraw()
			m.Reconsider()
		}
	}
	if err := m.Follow(l.Context(), l.disk); err != nil {
		l.Fatal(err)
	}
	if slices.ContainsFunc(l.keptByVoids(old), func(b *block) bool { return m.Doomed.Contains(l.seqs[b]) }) {
		l.Fatal("a claim that a late void keeps is doomed")
	}
	l.horizon = horizon
	l.drop(m.Doomed)
}

// remove takes some claims away. It returns all findings as they were, and those that have changed.
func (l *lab) remove(doomed *seqset.Set) (was map[uint64][]*block, touched map[uint64]bool) {
	was, touched = maps.Clone(l.findings), map[uint64]bool{}
	for seq := range doomed.From(0) {
		b := l.log[seq]
		l.log[seq], touched[b.finding] = nil, true
		l.findings[b.finding] = slices.DeleteFunc(slices.Clone(l.findings[b.finding]), func(o *block) bool { return o == b })
		delete(l.seqs, b)
		l.drops++
		if b.clock >= l.horizon || b.kind == claim.Retract {
			l.Fatal("a recent claim or a retraction was dropped")
		}
	}
	for _, b := range l.all() {
		if slices.ContainsFunc(b.parents, func(p *block) bool { return !l.holds(p) }) {
			l.Fatal("a claim is held without its parent")
		}
	}
	l.judgeLinks(was)
	return was, touched
}

// drop removes some claims, and judges that by the policy's own words.
func (l *lab) drop(doomed *seqset.Set) {
	was, touched := l.remove(doomed)
	for finding := range touched {
		before, left := l.records.stand(was[finding]), l.inFinding(finding)
		l.ended[finding] = l.ended[finding] || len(left) == 0
		if l.keepCount > 0 && len(before.agents) >= l.keepCount {
			l.Fatal("a pinned finding lost a claim")
		} else if len(left) > 0 && !l.records.stand(left).equal(before) {
			l.Fatal("a kept finding's numbers changed")
		} else if len(left) > 0 && l.records.lateCopyCounts(was[finding], left) {
			l.Fatal("a late copy of a run would count, where it would not have before the collection")
		}
	}
}

func TestWhatIsKeptGivesTheSameCountsAndNeverHigherOnes(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			l := newLab(t, seed)
			for range 1000 {
				switch l.now += second / 6; l.rng.IntN(100) {
				case 0:
					l.withdraw()
					l.wantNoHigherCount()
				case 1, 2, 3, 4:
					l.collect()
				default:
					l.publish()
				}
			}
			l.wantNoHigherCount()
			if l.drops == 0 {
				t.Error("nothing was dropped")
			}
		})
	}
}

// Only a finding that has gone whole, and started again, may count more than if nothing had expired.
func (l *lab) wantNoHigherCount() {
	for finding, held := range l.findings {
		if !l.ended[finding] && len(l.records.stand(held).agents) > len(l.records.stand(l.whole.inFinding(finding)).agents) {
			l.Fatal("a finding that was always kept counts more than if nothing had expired")
		}
	}
}
