package main

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
)

// Every kind, in versions 1 to 5 and with awkward text, comes back bit for bit.
func TestEveryKindComesBack(t *testing.T) {
	rng, key := rand.New(rand.NewPCG(1, 2)), sig.GenerateKey()
	bits := []string{" ", "  ", "\x00", "a", "0", "12", "deadbeef", "00ff00ff00", "é", "e\u0301", "字形", "🔥", "\n", "_", "Antidisestablishmentarianism", "crash", "ABC"}
	text := func(most int) (s string) {
		for range rng.IntN(most + 1) {
			s += bits[rng.IntN(len(bits))]
		}
		return s
	}
	var blocks []claim.Block
	var ids []claim.ID
	some := func(n int) (l []claim.ID) {
		for range n {
			l = append(l, ids[rng.IntN(len(ids))])
		}
		return l
	}
	for len(blocks) < 30000 {
		c := claim.Claim{Kind: claim.Kind(1 + rng.IntN(min(5, 1+len(ids)))), At: rng.Uint64N(claim.MaxAt) >> rng.IntN(60), Enrolment: claim.EnrolmentID{byte(rng.IntN(200))}}
		if c.Kind <= claim.Derive && rng.IntN(2) == 0 {
			c.Confidence = new(uint16(rng.IntN(10001)))
		}
		if c.Kind != claim.Relay && rng.IntN(5) == 0 {
			c.After = c.At + 1 + rng.Uint64N(1<<50)
		}
		switch c.Kind {
		case claim.Relay:
			c.Parents, c.Drop = some(1), claim.Drop{Confidence: c.Confidence == nil, Body: rng.IntN(2) == 0, AllEvidence: rng.IntN(2) == 0}
			if !c.Drop.AllEvidence {
				c.Drop.Evidence = rng.Uint64() >> rng.IntN(65)
			}
		case claim.Retract, claim.Resolve:
			c.Parents, c.Body = some(1), text(9)
		case claim.Derive:
			c.Parents, c.About = some(1+rng.IntN(40)), some(rng.IntN(3))
		case claim.Observe:
			c.Run = text(3)
		}
		if c.Kind.States() {
			c.Subject, c.Verdict, c.Body = "s"+text(6), text(3), "b"+text(60)
			if rng.IntN(500) == 0 {
				c.Body = strings.Repeat("0f", claim.MaxBody/2)
			}
			for range rng.IntN(4) {
				e := claim.Evidence{URI: text(4)}
				if e.URI == "" || rng.IntN(2) == 0 {
					e.SHA256 = bytes.Repeat([]byte{0, byte(252 + rng.IntN(4))}, 16)
				}
				c.Evidence = append(c.Evidence, e)
			}
		}
		block, id, err := claim.SealAsSpelt(c, key)
		if err != nil {
			t.Fatal(err)
		}
		blocks, ids = append(blocks, block), append(ids, id)
	}
	items, err := Items(blocks)
	if err != nil {
		t.Fatal(err)
	}
	for _, repeats := range []int{0, 8} {
		book := Learn(items[:5000], 0, repeats)
		s := book.Pack(items, 0)
		if again := Learn(items[:5000], 0, repeats).Pack(items, 0); !bytes.Equal(again.Groups, s.Groups) {
			t.Error("the same claims gave other bytes")
		}
		r := &Reader{Book: book, Segment: s, ID: func(n uint64, id *claim.ID) { *id = ids[n] }, Clock: func(n uint64) uint64 { return ids[n].Clock() },
			Fetch: func(g int) []byte { return s.Groups[s.GroupAt[g]:s.GroupAt[g+1]] }}
		buffer := make([]byte, 0, Room)
		for i, want := range blocks {
			if payload, signature := r.Block(buffer, i); !bytes.Equal(payload, want.Payload) || *signature != want.Signature {
				t.Fatalf("claim %d:\n%x\n%x", i, payload, want.Payload)
			}
		}
	}
}
