package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/disk"
)

// world is a lab and every claim made in it. It is the stores' Signers and the tests' oracle.
type world struct {
	t   testing.TB
	rng *rand.Rand

	mu          sync.Mutex
	enrolments  []*enrolment
	revocations uint64

	claims []*made
	byID   map[claim.ID]*made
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
}

// newWorld enrols some origins, every fourth of them twice.
func newWorld(t testing.TB, seed uint64, origins int) *world {
	w := &world{t: t, rng: rand.New(rand.NewPCG(seed, 1)), byID: map[claim.ID]*made{}}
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
	e.Signer = Signer{Origin: origin, Key: sig.NewVerifier(e.key.Public())}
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

func (w *world) Revocations() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.revocations
}

func (w *world) revoke(e *enrolment) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.revocations++; e.RevokedAt == 0 {
		e.RevokedAt = w.revocations
	}
}

func (w *world) make(by *enrolment, c claim.Claim, parents ...*made) *made {
	c.Lab, c.Enrolment = w.Lab(), by.id
	if c.At == 0 {
		c.At = 1_800_000_000_000_000 + uint64(len(w.claims))*700
	}
	for _, p := range parents {
		c.Parents = append(c.Parents, p.id)
	}
	block, id, err := claim.Seal(c, by.key)
	must(w.t, err)
	if m := w.byID[id]; m != nil {
		return m
	}
	c, _, err = claim.Decode(block.Payload)
	must(w.t, err)
	m := &made{c, id, block, by, parents}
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

// grow adds n random claims: chains, diamonds, wide merges, rival verdicts, drops and odd clocks.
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
		}
		if rng.IntN(5) == 0 {
			c.At = pick(rng, 1, 1_700_000_000_000_000, 1+rng.Uint64N(claim.MaxAt))
		}
		if rng.IntN(3) == 0 {
			c.Confidence = new(uint16(rng.IntN(3) * 5000))
		}
		var parents []*made
		if c.Kind == claim.Relay {
			parents = append(parents, earlier())
			if rng.IntN(2) == 0 {
				c.Drop = claim.Drop{Confidence: rng.IntN(3) == 0, Body: rng.IntN(4) == 0, AllEvidence: rng.IntN(8) == 0, Evidence: 1 << rng.IntN(6)}
			}
		} else {
			c.Subject = pick(rng, "a", "a\x00", "ab", "ab/c", "é", fmt.Sprint("s", rng.IntN(n)))
			c.Verdict, c.Body = pick(rng, "", "exploitable", "benign"), pick(rng, "one", "two")
			for i := range rng.IntN(5) {
				c.Evidence = append(c.Evidence, claim.Evidence{URI: fmt.Sprint("file:", i)})
			}
		}
		if c.Kind == claim.Derive {
			for range pick(rng, 1, 2, 2, 3, 40) {
				parents = append(parents, earlier())
			}
		}
		w.make(pick(rng, w.enrolments...), c, parents...)
	}
	return slices.Clone(w.claims[start:])
}

// options makes segments and checkpoints tiny, so that small tests cross many.
func (w *world) options(fs disk.FS) Options {
	return Options{FS: fs, Dir: "data", Signers: w, segmentSize: 8 << 10, checkpointBytes: 16 << 10}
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
