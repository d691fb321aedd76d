package store

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
)

// world is a lab and every claim made in it. It is the stores' Signers and the tests' oracle.
type world struct {
	t   testing.TB
	rng *rand.Rand
	// older keeps version 6 out of its random claims.
	older bool
	// links puts links among them.
	links bool
	// largeAfter, unless it is 0, makes findings of a few steps large.
	largeAfter uint64

	mu         sync.Mutex
	enrolments []*enrolment
	stamps     []uint64 // one for each withdrawal
	former     bool     // it is counted as an old proof is
	withheld   []claim.ID

	elapsed int // added to the number of claims, to give the time
	claims  []*made
	byID    map[claim.ID]*made
}

type enrolment struct {
	id  claim.EnrolmentID
	key *sig.PrivateKey
	Signer
}

type made struct {
	claim.Claim
	id      claim.ID
	block   claim.Block
	by      *enrolment
	parents []*made

	once   sync.Once
	walked walked
}

// newWorld enrols some origins, every fourth of them twice. Every fourth seed gives a lab below the counting level.
func newWorld(t testing.TB, seed uint64, origins int) *world {
	w := &world{t: t, rng: rand.New(rand.NewPCG(seed, 1)), older: seed%5 == 0, byID: map[claim.ID]*made{}}
	if seed >= seedsOfLargeFindings {
		w.largeAfter = []uint64{2, 5, 9, 17, 3}[seed%5]
	}
	for i := range origins {
		w.enrol(fmt.Sprintf("agent-%03d", i))
	}
	for i := 0; i < origins; i += 4 {
		w.enrol(fmt.Sprintf("agent-%03d", i))
	}
	return w
}

func (w *world) enrol(origin string) *enrolment {
	n := len(w.enrolments)
	e := &enrolment{id: claim.EnrolmentID{byte(n), byte(n >> 8)}, key: sig.NewPrivateKey([32]byte{byte(n), byte(n >> 8)})}
	e.Signer = Signer{Origin: origin, Node: fmt.Sprint("node-", n%7), Key: sig.NewVerifier(e.key.Public())}
	w.enrolments = append(w.enrolments, e)
	return e
}

func (w *world) Lab() claim.LabID { return claim.LabID{1} }

func (w *world) Signer(id claim.EnrolmentID) (Signer, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if n := int(id[0]) | int(id[1])<<8; n < len(w.enrolments) {
		return w.enrolments[n].Signer, true
	}
	return Signer{}, false
}

func (w *world) Withdrawals() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return uint64(len(w.stamps))
}

func (w *world) FormerRules() bool { return w.former }

func (w *world) WithdrawalStamp(n uint64) (uint64, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if n == 0 || n > uint64(len(w.stamps)) {
		return 0, n == 0
	}
	return w.stamps[n-1], true
}

func (w *world) Withheld() ([]claim.ID, []claim.FindingID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.withheld, nil
}

func (w *world) withhold(m *made) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.withheld = append(w.withheld, m.id)
}

func (w *world) revoke(e *enrolment) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stamps = append(w.stamps, rand.Uint64())
	if e.RevokedAt == 0 {
		e.RevokedAt = uint64(len(w.stamps))
	}
}

// void withdraws what an origin dated in a span, or only some named claims there.
func (w *world) void(origin string, since, until uint64, named ...*made) {
	ids := ""
	for _, m := range named {
		ids += string(m.id[:])
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stamps = append(w.stamps, rand.Uint64())
	for _, e := range w.enrolments {
		if e.Origin == origin {
			e.Voids = append(slices.Clip(e.Voids), identity.Void{Since: since, Until: until, Position: uint64(len(w.stamps)), Claims: ids})
		}
	}
}

// withdraw revokes an enrolment, or voids some of an origin's time.
func (w *world) withdraw() {
	m := pick(w.rng, w.claims...)
	if w.rng.IntN(3) == 0 {
		w.revoke(pick(w.rng, w.enrolments...))
	} else {
		var named []*made
		for i := 0; i < len(w.claims) && m.id[claim.IDSize-1]%3 == 0; i += 2 {
			named = append(named, w.claims[i])
		}
		w.void(m.by.Origin, m.At, m.At+pick[uint64](w.rng, 0, 20_000, 100_000), named...)
	}
}

func (w *world) make(by *enrolment, c claim.Claim, parents ...*made) *made {
	c.Lab, c.Enrolment = w.Lab(), by.id
	if c.At == 0 {
		c.At = w.now()
	}
	for _, p := range parents {
		c.Parents = append(c.Parents, p.id)
	}
	block, id, err := claim.SealAsSpelt(c, by.key)
	must(w.t, err)
	if m := w.byID[id]; m != nil {
		return m
	}
	c, _, err = claim.Decode(block.Payload)
	must(w.t, err)
	m := &made{Claim: c, id: id, block: block, by: by, parents: parents}
	w.claims, w.byID[id] = append(w.claims, m), m
	return m
}

func (w *world) observe(by int, subject string) *made {
	return w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: subject, Verdict: "exploitable"})
}

func (w *world) relay(by int, parent *made) *made {
	return w.make(w.enrolments[by], claim.Claim{Kind: claim.Relay}, parent)
}

func (w *world) derive(by int, subject string, parents ...*made) *made {
	return w.make(w.enrolments[by], claim.Claim{Kind: claim.Derive, Subject: subject, Verdict: "summary"}, parents...)
}

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

func (w *world) retract(by int, parent *made) *made {
	return w.make(w.enrolments[by], claim.Claim{Kind: claim.Retract, Body: "mistaken"}, parent)
}

// grow adds n random claims: chains, diamonds, wide merges, rival verdicts, drops,
// runs, own conclusions, retractions and resolves of anything by anyone, old spellings and odd or equal clocks.
func (w *world) grow(n int) []*made {
	rng, start := w.rng, len(w.claims)
	earlier := func() *made {
		if rng.IntN(2) == 0 {
			return w.claims[len(w.claims)-1-rng.IntN(min(len(w.claims), 4))]
		}
		return pick(rng, w.claims...)
	}
	for len(w.claims) < start+n {
		c := claim.Claim{Kind: pick(rng, claim.Observe, claim.Relay, claim.Derive)}
		if len(w.claims) == 0 {
			c.Kind = claim.Observe
		} else if rng.IntN(10) == 0 {
			c.Kind = pick(rng, claim.Retract, claim.Retract, claim.Retract, claim.Resolve)
		}
		if rng.IntN(5) == 0 {
			c.At = pick(rng, 1, 1_700_000_000_000_000, 1_700_000_000_000_001, 1+rng.Uint64N(claim.MaxAt))
		}
		if rng.IntN(3) == 0 && c.Kind < claim.Retract {
			c.Confidence = new(uint16(rng.IntN(3) * 5000))
		}
		by := pick(rng, w.enrolments...)
		var parents []*made
		switch c.Kind {
		case claim.Relay:
			parents = append(parents, earlier())
			if rng.IntN(2) == 0 {
				c.Drop = claim.Drop{Confidence: rng.IntN(3) == 0, Body: rng.IntN(4) == 0, AllEvidence: rng.IntN(8) == 0, Evidence: 1 << rng.IntN(6)}
			}
		case claim.Retract, claim.Resolve:
			parents, c.Body = append(parents, earlier()), pick(rng, "", "why")
			if w.links && rng.IntN(4) == 0 {
				parents[0] = w.someLink(parents[0])
			}
			by = w.mostlyBy(parents[0].by.Origin)
		case claim.Derive:
			for range pick(rng, 1, 2, 2, 3, 40) {
				parents = append(parents, earlier())
			}
			if rng.IntN(3) == 0 {
				parents, by = w.ownParents(parents[0]), w.mostlyBy(parents[0].by.Origin)
			}
			w.phrase(&c, n)
		default:
			w.phrase(&c, n)
			if c.Subject != "ab/c" { // which leaves some large findings without runs
				c.Run = pick(rng, "", "", "run-1", "run-2", "run-10", fmt.Sprint(rng.Uint64()))
			}
		}
		w.concern(&c)
		if w.links && c.Kind.States() {
			w.relink(&c)
		}
		w.make(by, w.inVersion6(c, "run-1", "run-2", "run-10", "file"), parents...)
	}
	return slices.Clone(w.claims[start:])
}

// listSightings gives a resolve most of the dates and names so far, and now and then the time of a fix.
func (w *world) listSightings(c *claim.Claim) {
	rng, held := rand.New(rand.NewPCG(uint64(len(w.claims)), 0)), []claim.Sighting{{At: 2}}
	for _, m := range w.claims[max(0, len(w.claims)-300):] {
		if rng.IntN(4) > 0 {
			held = append(held, claim.Sighting{At: m.At})
		}
	}
	if c.Seen = claim.SeenOf(held); rng.IntN(2) == 0 {
		c.FixedAt = pick(rng, w.claims...).At
	}
	var names []claim.ShortID
	for _, m := range w.claims[max(0, len(w.claims)-300):] {
		if rng.IntN(4) > 0 {
			names = append(names, m.id.Short())
		}
	}
	c.Named = pick(rng, "", claim.NamedOf(0, names), claim.NamedOf(pick(rng, w.claims...).At, names))
}

// inVersion6 gives some claims an After, and some what version 6 adds. Runs, reports and keys have names in common.
func (w *world) inVersion6(c claim.Claim, names ...string) claim.Claim {
	if w.older {
		return c
	}
	if c.Kind == claim.Resolve && len(w.claims)%3 > 0 {
		w.listSightings(&c)
	}
	rng := w.rng
	name := func() claim.Digest { return claim.DigestOf(pick(rng, names...)) }
	if c.Kind != claim.Relay && rng.IntN(8) == 0 {
		c.After = max(c.At, w.now()+rng.Uint64N(20_000))
	}
	if c.Run != "" && rng.IntN(3) == 0 {
		c.Report = name()
	}
	if c.Kind.States() && rng.IntN(3) == 0 {
		c.Key = name()
	} else if !c.Report.IsZero() && rng.IntN(3) == 0 {
		c.Key = c.Report
	}
	if c.Kind == claim.Observe && len(w.claims) > 0 && rng.IntN(4) == 0 {
		c.At = cmp.Or(c.At, w.now())
		c.BuiltAt = min(pick(rng, w.claims...).At, c.At)
	}
	if c.Kind.States() && rng.IntN(3) == 0 {
		c.Method = pick(rng, "asan", "asan", "codeql", "model-x")
	}
	c.ByOwnTime = c.Kind == claim.Retract && rng.IntN(3) > 0
	c.Copy = c.Kind == claim.Observe && !w.former && len(w.claims)%7 == 6
	return c
}

func (w *world) phrase(c *claim.Claim, n int) {
	rng := w.rng
	c.Subject = pick(rng, "a", "a", "a\x00", "ab", "ab/c", "é", fmt.Sprint("s", rng.IntN(n)), fmt.Sprint("s", rng.IntN(n)),
		pick(rng, "CVE-1 x", "cve-1 x", "CVE\u20111 x", "CVE-1 X", "cve-list", "É", "Ab"))
	c.Verdict, c.Body = pick(rng, "", "exploitable", "benign", pick(rng, "exploitable", "be\u00adnign")), pick(rng, "one", "two")
	for range rng.IntN(4) {
		e := claim.Evidence{URI: pick(rng, "", "file:0", "file:1", fmt.Sprint("file:", rng.IntN(n)))}
		if e.URI == "" || rng.IntN(2) == 0 {
			e.SHA256 = slices.Repeat([]byte{byte(rng.IntN(pick(rng, 3, 256)))}, 32)
		}
		c.Evidence = append(c.Evidence, e)
	}
}

// mostlyBy picks one of an origin's enrolments, or now and then any.
func (w *world) mostlyBy(origin string) *enrolment {
	stranger := w.rng.IntN(8) == 0
	return pick(w.rng, slices.DeleteFunc(slices.Clone(w.enrolments), func(e *enrolment) bool { return !stranger && e.Origin != origin })...)
}

// ownParents adds to a claim up to two observations by its origin.
func (w *world) ownParents(first *made) []*made {
	parents := []*made{first}
	for _, m := range slices.Backward(w.claims[max(0, len(w.claims)-200):]) {
		if len(parents) < 3 && m.by.Origin == first.by.Origin && m.Kind == claim.Observe && w.rng.IntN(2) == 0 {
			parents = append(parents, m)
		}
	}
	return parents
}

// options makes segments and checkpoints tiny, so that small tests cross many.
func (w *world) options(fs disk.FS) Options {
	return Options{FS: fs, Dir: "data", Signers: w, segmentSize: 8 << 10, checkpointBytes: 16 << 10, largeAfter: w.largeAfter}
}

func (w *world) open(fs disk.FS) *Store { return open(w.t, w.options(fs)) }

func open(t testing.TB, o Options) *Store {
	t.Helper()
	s, err := Open(o)
	must(t, err)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func blocksOf(claims ...*made) (blocks []claim.Block) {
	for _, m := range claims {
		blocks = append(blocks, m.block)
	}
	return blocks
}

func ingest(t testing.TB, s *Store, claims ...*made) []Result {
	t.Helper()
	results, err := s.Ingest(blocksOf(claims...), IngestOptions{})
	must(t, err)
	return results
}

// settle waits until the pool has nothing that it could release.
func settle(t testing.TB, s *Store) {
	t.Helper()
	eventually(t, func() bool {
		s.writer.mu.Lock()
		defer s.writer.mu.Unlock()
		return !s.pool.HasReady() || s.Err() != nil
	})
}

func eventually(t testing.TB, ok func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !ok(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("still waiting after a minute")
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
