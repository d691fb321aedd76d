package traffic

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
)

// plan seals and stores the first seconds of a shape, and returns the mean block size.
func plan(t *testing.T, seed uint64, shape string, batch int, until time.Duration, change ...func(*Options)) (*Generator, float64) {
	t.Helper()
	nodeOf := make([]int, 160)
	for agent := range nodeOf {
		nodeOf[agent] = agent / 5
	}
	opts := Options{Seed: seed, Shape: shape, Rate: 1333, Burst: 4, Duration: until, Batch: batch, NodeOf: nodeOf, Tag: "abcdefgh"}
	for _, apply := range change {
		apply(&opts)
	}
	g, err := New(opts)
	if err != nil {
		t.Fatal(err)
	}
	key, start, size := sig.NewPrivateKey([32]byte{}), time.Unix(1.8e9, 0), 0
	for g.now < until {
		request := g.Next()
		for _, c := range request.Claims {
			for _, parent := range c.Parents {
				if parent.Due > c.Due-seenHere || nodeOf[parent.Agent] != nodeOf[c.Agent] && parent.Due > c.Due-seenElsewhere {
					t.Fatalf("claim %d cites %d, which its agent cannot have seen", c.Seq, parent.Seq)
				}
			}
			unsigned, _ := c.Unsigned(start)
			block, id, err := claim.Seal(unsigned, key)
			if err != nil || c.Agent != request.Agent {
				t.Fatalf("claim %d by agent %d, in a request of agent %d: %v", c.Seq, c.Agent, request.Agent, err)
			}
			size += block.Size()
			c.Settle(id, Stored)
		}
	}
	return g, float64(size) / float64(len(g.history))
}

func walk(c *Claim, visited map[*Claim]bool, origins map[int]bool) {
	if visited[c] {
		return
	}
	visited[c] = true
	if c.Kind == claim.Observe {
		origins[c.Agent] = true
	}
	for _, parent := range c.Parents {
		walk(parent, visited, origins)
	}
}

func withRetractionsAndRuns(o *Options) { o.Retractions, o.Runs = 0.1, 0.7 }

// standing counts a finding's origins by the definition, walking from each claim that is held.
func standing(f *Finding, held func(*Claim) bool) int {
	withdrawn := func(c *Claim) bool {
		return slices.ContainsFunc(c.Finding.claims, func(r *Claim) bool {
			return r.Kind == claim.Retract && r.Agent == c.Agent && held(r) && c.id.Compare(r.id) < 0
		})
	}
	isCopy := func(c *Claim) bool {
		first := c
		for _, o := range c.Finding.claims {
			if c.run != "" && o.run == c.run && held(o) && !withdrawn(o) && o.id.Compare(first.id) < 0 {
				first = o
			}
		}
		return first.Agent != c.Agent
	}
	var soundRoots func(*Claim) []*Claim
	soundRoots = func(c *Claim) (roots []*Claim) {
		switch {
		case c.Kind == claim.Relay:
			return soundRoots(c.Parents[0])
		case withdrawn(c) || isCopy(c):
			return nil
		case c.Kind == claim.Observe:
			return []*Claim{c}
		}
		needed, met := map[*Finding]bool{}, map[*Finding]bool{}
		for _, parent := range c.Parents {
			needed[parent.Finding] = true
			if beneath := soundRoots(parent); beneath != nil {
				roots, met[parent.Finding] = append(roots, beneath...), true
			}
		}
		if len(met) < len(needed) {
			return nil
		}
		return roots
	}
	counted, users := map[int]bool{}, map[string][]int{}
	for _, c := range slices.SortedFunc(slices.Values(f.claims), func(a, b *Claim) int { return a.id.Compare(b.id) }) {
		beneath, origins := map[*Claim]bool{}, map[int]bool{}
		walk(c, beneath, origins)
		if !held(c) || c.Kind == claim.Relay || c.Kind == claim.Retract || len(origins) > 1 || !origins[c.Agent] || withdrawn(c) {
			continue
		}
		roots := []*Claim{c}
		if c.Kind == claim.Derive {
			roots = soundRoots(c)
		}
		restsOn, fresh, runs := map[*Finding]bool{}, map[*Finding]bool{}, []string{}
		for _, root := range roots {
			restsOn[root.Finding], runs = true, append(runs, root.run)
			if root.run == "" || !slices.ContainsFunc(users[root.run], func(agent int) bool { return agent != c.Agent }) {
				fresh[root.Finding] = true
			}
		}
		if len(roots) > 0 && len(fresh) == len(restsOn) {
			counted[c.Agent] = true
			for _, run := range runs {
				users[run] = append(users[run], c.Agent)
			}
		}
	}
	return len(counted)
}

func TestCountsEqualAnAncestorWalk(t *testing.T) {
	for _, shape := range Shapes() {
		for _, batch := range []int{1, 20} {
			g, _ := plan(t, 7, shape, batch, 4*time.Second, withRetractionsAndRuns)
			for _, f := range g.SampleFindings(20) {
				cited, visited := map[int]bool{}, map[*Claim]bool{}
				for _, c := range f.claims {
					origins := map[int]bool{}
					walk(c, map[*Claim]bool{}, origins)
					if c.Count != len(origins) {
						t.Fatalf("%s: claim %d counts %d; a walk finds %d", shape, c.Seq, c.Count, len(origins))
					}
					walk(c, visited, cited)
				}
				want := Tally{standing(f, func(*Claim) bool { return true }), len(cited), len(f.claims)}
				if least, most := f.Bounds(); least != want || most != want {
					t.Fatalf("%s: bounds are %v and %v; a walk finds %v", shape, least, most, want)
				}
			}
		}
	}
}

// A retraction or a run's original that may or may not be held moves a count the other way from an observation.
func TestBoundsHoldWhicheverUnansweredClaimsWereKept(t *testing.T) {
	g, _ := plan(t, 11, Mixed, 1, 10*time.Second, withRetractionsAndRuns)
	rng, loose := rand.New(rand.NewPCG(1, 1)), 0
	lost := map[*Claim]bool{}
	for _, c := range g.history {
		if rng.IntN(3) == 0 {
			c.status.Store(uint32(Unknown))
			lost[c] = rng.IntN(2) == 0
		}
	}
	for _, f := range g.SampleFindings(2000) {
		least, most := f.Bounds()
		if count := standing(f, func(c *Claim) bool { return !lost[c] }); count < least.Count || count > most.Count {
			t.Fatalf("%d is not from %d to %d", count, least.Count, most.Count)
		}
		loose += min(1, most.Count-least.Count)
	}
	if loose == 0 {
		t.Error("no count was in doubt")
	}
}

func TestMixedTrafficIsAsAdvertised(t *testing.T) {
	g, size := plan(t, 3, Mixed, 1, 20*time.Second)
	var observations, fresh, widest, deepest int
	depth := make([]int, len(g.history))
	for _, c := range g.history {
		if c.Kind == claim.Observe {
			observations++
			if c.Finding.claims[0] == c {
				fresh++
			}
		}
		for _, parent := range c.Parents {
			depth[c.Seq] = max(depth[c.Seq], depth[parent.Seq]+1)
		}
		widest, deepest = max(widest, len(c.Parents)), max(deepest, depth[c.Seq])
	}
	within := func(what string, got, least, most float64) {
		t.Logf("%s: %.2f", what, got)
		if got < least || got > most {
			t.Errorf("%s is %.2f; want %g to %g", what, got, least, most)
		}
	}
	within("rate", float64(len(g.history))/20, 1300, 1366)
	within("block size", size, 680, 740)
	within("share of observations", float64(observations)/float64(len(g.history)), 0.39, 0.44)
	within("share of them that are new findings", float64(fresh)/float64(observations), 0.7, 0.9)
	within("widest merge", float64(widest), 200, 256)
	within("deepest chain", float64(deepest), 150, 400)
}

func TestBurstsLastSecondsAndBodiesHaveALongTail(t *testing.T) {
	const rate, seconds = 1000, 60
	g, _ := New(Options{Seed: 5, Shape: Mixed, Rate: rate, Burst: 4, Duration: seconds * time.Second, Batch: 1, NodeOf: []int{0, 1}})
	var quarters [4 * seconds]int
	var longest, total int
	for c := g.Next().Claims[0]; c.Due < seconds*time.Second; c = g.Next().Claims[0] {
		quarters[c.Due*4/time.Second]++
		longest, total = max(longest, len(c.Content.Body)), total+1
		c.Settle(claim.ID{}, Stored)
	}
	bursting := 0
	for _, n := range quarters {
		if n > rate*85/100 {
			bursting++
		}
	}
	if bursting < 3*3 || bursting > 3*12 || longest != 32<<10 || total < rate*seconds*98/100 || total > rate*seconds*102/100 {
		t.Errorf("%d claims, %.2f s at four times the rate, and a longest body of %d bytes", total, float64(bursting)/4, longest)
	}
}

func TestASeedRepeats(t *testing.T) {
	ids := func(seed uint64) (all []claim.ID) {
		g, _ := plan(t, seed, Mixed, 1, 2*time.Second)
		for _, c := range g.history {
			all = append(all, c.id)
		}
		return all
	}
	if first := ids(1); !reflect.DeepEqual(first, ids(1)) || reflect.DeepEqual(first, ids(2)) {
		t.Error("the traffic does not follow from the seed")
	}
}

func TestFailedClaimsAreNotCited(t *testing.T) {
	for _, shape := range Shapes() {
		g, _ := New(Options{Seed: 1, Shape: shape, Rate: 500, Burst: 1, Duration: 5 * time.Second, Batch: 1, NodeOf: []int{0, 1, 2, 3}})
		for g.now < 5*time.Second {
			c := g.Next().Claims[0]
			for _, parent := range c.Parents {
				if parent.Agent == 0 {
					t.Fatalf("%s: claim %d cites a claim that failed", shape, c.Seq)
				}
			}
			c.Settle(claim.ID{}, map[bool]Status{true: Unknown, false: Stored}[c.Agent == 0])
		}
	}
}

func TestEachTextGivesBlocksOfItsSize(t *testing.T) {
	for text, want := range map[string]float64{"logs": 1666, "scanner": 455, "prose": 766, Mix: 962} {
		_, got := plan(t, 1, Mixed, 1, 8*time.Second, func(o *Options) { o.Text = text })
		t.Logf("%s: %.0f bytes", text, got)
		if got < 0.93*want || got > 1.07*want {
			t.Errorf("blocks of %s average %.0f bytes, want about %.0f", text, got, want)
		}
	}
}

func TestAConclusionFallsWithItsGrounds(t *testing.T) {
	g, _ := plan(t, 1, Mixed, 1, 0)
	seq := 0
	add := func(agent int, kind claim.Kind, verdict, run string, parents ...*Claim) *Claim {
		seq++
		f := g.finding(Statement{Subject: "grounds", Verdict: verdict})
		c := &Claim{Seq: seq, Agent: agent, Kind: kind, Parents: parents, Finding: f, Count: 1, origins: g.alone[agent], run: run}
		if c.roots = rootsOf(parents); kind == claim.Observe {
			c.roots = []*Claim{c}
		} else if kind == claim.Retract {
			f.retractions = map[int][]*Claim{agent: {c}}
		}
		c.id, f.claims = claim.MakeID(uint64(seq), [32]byte{}), append(f.claims, c)
		c.status.Store(uint32(Stored))
		return c
	}
	original, copied := add(0, claim.Observe, "crashes", "job"), add(1, claim.Observe, "crashes", "job")
	onCopy, between := add(1, claim.Derive, "on a copy", "", copied), add(0, claim.Derive, "between", "", original)
	onRetracted, sound := add(0, claim.Derive, "on a retracted one", "", between), add(0, claim.Derive, "sound", "", original)
	add(0, claim.Retract, "between", "", between)
	for c, want := range map[*Claim]int{onCopy: 0, onRetracted: 0, sound: 1} {
		if least, most := c.Finding.Bounds(); least.Count != want || most.Count != want {
			t.Errorf("%s: the count is from %d to %d, want %d", c.Finding.Verdict, least.Count, most.Count, want)
		}
	}
}
