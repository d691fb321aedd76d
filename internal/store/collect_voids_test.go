package store

import (
	"fmt"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
)

// keyed makes an agent's observations, each with a key of its own, in so many findings.
func (w *world) keyed(by, claims, findings int) (list []*made) {
	for i := range claims {
		c := claim.Claim{Kind: claim.Observe, Subject: fmt.Sprint(by, " saw ", i%findings), Verdict: "reported", Key: claim.DigestOf(fmt.Sprint(i))}
		list = append(list, w.make(w.enrolments[by], c))
	}
	return list
}

func TestAVoidKeepsItsClaimsWithKeysUnlessTheyAreAFlood(t *testing.T) {
	const most = 10_000
	for _, findings := range []int{1, most} {
		w := newWorld(t, 1, 4)
		s, imported, flood := w.open(disktest.New()), w.keyed(0, most, findings), w.keyed(1, most+1, findings)
		w.observe(0, "no key")
		ingest(t, s, w.claims...)
		w.void(imported[0].by.Origin, 0, w.now())
		w.void(flood[0].by.Origin, 0, w.now())
		s.SignersChanged()
		sweep := sweepTo(w.now(), 2)
		w.equal("with no total", collect(t, s, sweep), outcome{Dropped: 1, Kept: 2*most + 1})
		sweep.Policy.Total = 32 * (most + 1)
		w.equal("under a large total", collect(t, s, sweep), outcome{Kept: 2*most + 1})
		sweep.Policy.Total = 100
		w.equal("under a small one", collect(t, s, sweep), outcome{Dropped: most + 1, Kept: most})
		w.holds(s, "what was imported", true, imported...)

		w.revoke(w.enrolments[0])
		s.SignersChanged()
		w.equal("once it is revoked", collect(t, s, sweepTo(w.now(), 2)), outcome{Dropped: most})
	}
}

func TestAVoidThatComesAfterTheMarkingKeepsItsClaimsWithKeys(t *testing.T) {
	w := newWorld(t, 1, 4)
	s, imported := w.open(disktest.New()), w.keyed(0, 2, 2)
	ingest(t, s, imported...)
	sweep := sweepTo(w.now(), 2)
	sweep.Meanwhile = func() {
		w.voidOnly(imported[0])
		s.SignersChanged()
	}
	w.equal("the collection", collect(t, s, sweep), outcome{Dropped: 1, Kept: 1})
	w.holds(s, "the voided claim", true, imported[0])
}
