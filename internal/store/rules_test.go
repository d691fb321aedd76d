package store

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/store/tally"
)

// report observes that x is exploitable, as part of a run.
func (w *world) report(by int, run string, at uint64, evidence ...claim.Evidence) *made {
	return w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: "x", Verdict: "exploitable", Run: run, At: at, Evidence: evidence})
}

// conclude derives that x is exploitable from a crash of the signer's own.
func (w *world) conclude(by int, run string) *made {
	crash := w.make(w.enrolments[by], claim.Claim{Kind: claim.Observe, Subject: "x", Verdict: "crashes", Run: run})
	return w.make(w.enrolments[by], claim.Claim{Kind: claim.Derive, Subject: "x", Verdict: "exploitable"}, crash)
}

var exploitableX = claim.FindingOf("x", "exploitable", "")

// The numbers here are worked out by hand, so they hold the oracle to the rules too.
func TestWhatCounts(t *testing.T) {
	forty := func(each func(agent int)) {
		for agent := range 40 {
			each(agent)
		}
	}
	for name, c := range map[string]struct {
		story   func(w *world)
		counted string // the agents' numbers
	}{
		"forty import one report":          {func(w *world) { forty(func(i int) { w.report(i, "r", 0) }) }, "0"},
		"forty conclude from one report":   {func(w *world) { forty(func(i int) { w.conclude(i, "r") }) }, "0"},
		"two conclude from their own":      {func(w *world) { w.conclude(1, ""); w.conclude(2, "") }, "1 2"},
		"a backdated copy":                 {func(w *world) { w.report(1, "r", 0); w.report(2, "r", 5) }, "2"},
		"a copier with a run of its own":   {func(w *world) { w.report(1, "r", 0); w.report(2, "r", 0); w.report(2, "s", 0) }, "1 2"},
		"the original is retracted":        {func(w *world) { m := w.report(1, "r", 0); w.report(2, "r", 0); w.retract(1, m) }, "2"},
		"the original is revoked":          {func(w *world) { w.report(1, "r", 0); w.report(2, "r", 0); w.revoke(w.enrolments[1]) }, "2"},
		"a retraction takes all before":    {func(w *world) { m := w.report(1, "", 0); w.report(1, "", 0); w.retract(1, m) }, ""},
		"a later observation stands":       {func(w *world) { w.retract(1, w.report(1, "", 0)); w.report(1, "", 0) }, "1"},
		"a stranger retracts":              {func(w *world) { w.report(2, "", 0); w.retract(2, w.report(1, "", 0)) }, "1 2"},
		"a relay is retracted":             {func(w *world) { w.retract(1, w.relay(1, w.report(1, "", 0))) }, "1"},
		"a new key retracts":               {func(w *world) { w.retract(40, w.report(0, "", 0)) }, ""},
		"a revoked key retracts":           {func(w *world) { w.retract(40, w.report(0, "", 0)); w.revoke(w.enrolments[40]) }, "0"},
		"a conclusion falls with its root": {func(w *world) { w.retract(1, w.conclude(1, "").parents[0]) }, ""},
		"a void takes only its range": {func(w *world) {
			w.report(1, "", 10)
			w.report(2, "", 20)
			w.void("agent-001", 10, 10)
			w.void("agent-002", 0, 19)
		}, "2"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, 40)
			c.story(w)
			w.countsInAnyOrder(c.counted)
		})
	}
}

func TestEvidenceIsSharedOnASecondObservationAndNotByAnHonestRerun(t *testing.T) {
	w := newWorld(t, 1, 6)
	s := w.open(disktest.New())
	log := func(hash byte) claim.Evidence {
		return claim.Evidence{URI: "/tmp/log", SHA256: slices.Repeat([]byte{hash}, 32)}
	}
	w.report(0, "", 0, log(0))
	w.report(1, "", 0, log(1))
	w.report(1, "", 0, claim.Evidence{SHA256: log(0).SHA256})
	w.report(2, "monday", 0, claim.Evidence{URI: "a.c:12"})
	w.report(3, "tuesday", 0, claim.Evidence{URI: "a.c:12"})
	w.report(5, "", 0)
	ingest(t, s, w.claims...)
	e, err := s.ExplainFinding(t.Context(), exploitableX, 10)
	must(t, err)
	w.equal("shared", e.Shared, []SharedEvidence{{Evidence: claim.Evidence{SHA256: log(0).SHA256}, Origins: []string{"agent-000", "agent-001"}}})
	w.equal("count and own evidence", []int{e.Finding.Count, e.OwnEvidence}, []int{5, 4})
}

// supposed is a world's records with one more, which the store has not been told of.
type supposed struct {
	*world
	signers map[claim.EnrolmentID]Signer
}

func (s supposed) Signer(id claim.EnrolmentID) (Signer, bool) { return s.signers[id], true }

func (s supposed) Withdrawals() (n uint64) {
	for _, signer := range s.signers {
		n = max(n, signer.RevokedAt)
		for _, v := range signer.Voids {
			n = max(n, v.Position)
		}
	}
	return n
}

func TestADryRunListsWhatTheRecordThenLowers(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, 6)
		s := w.open(disktest.New())
		ingest(t, s, w.grow(400)...)
		for round := range 4 {
			target, records, position := w.enrolments[round], supposed{w, map[claim.EnrolmentID]Signer{}}, w.Withdrawals()+1
			void := identity.Void{Since: pick(w.rng, w.claims...).At, Until: claim.MaxAt, Position: position}
			for _, e := range w.enrolments {
				signer := e.Signer
				if round%2 == 0 && e == target {
					signer.RevokedAt = position
				} else if round%2 == 1 && e.Origin == target.Origin {
					signer.Voids = append(slices.Clip(signer.Voids), void)
				}
				records.signers[e.id] = signer
			}
			preview, err := s.Preview(t.Context(), records, 1000)
			must(t, err)
			before := w.oracle(w.claims)
			covered := func() (n int) {
				return len(slices.DeleteFunc(slices.Clone(w.claims), func(m *made) bool { return !states(m) || m.by.RevokedAt == 0 && !voided(m) }))
			}
			were := covered()
			if round%2 == 0 {
				w.revoke(target)
			} else {
				w.void(target.Origin, void.Since, void.Until)
			}
			s.SignersChanged()
			got, want := map[claim.FindingID]Fall{}, map[claim.FindingID]Fall{}
			for _, fall := range preview.Findings {
				got[fall.ID] = fall
			}
			raised := 0
			for id, f := range w.oracle(w.claims).findings {
				was := before.findings[id].Finding
				if f.Count < was.Count {
					want[id] = Fall{Finding: was, CountAfter: f.Count}
				}
				if f.Count > was.Count || f.OpenCount > was.OpenCount {
					raised++
				}
			}
			w.equal("what the dry run says would rise", preview.Raised, raised)
			w.equal("the dry run", []any{got, preview.Total, preview.Claims}, []any{want, len(want), covered() - were})
		}
	})
}

func TestAgentsAreListedByWhatTheySignedRecently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1, 3)
		fs := disktest.New()
		s := w.open(fs)
		listed := func() (list []string) {
			agents, err := s.Agents()
			must(t, err)
			for _, a := range agents {
				list = append(list, fmt.Sprint(a.Origin, " ", a.RecentClaims, "/", a.Claims))
			}
			return list
		}
		ingest(t, s, w.observe(1, "a"), w.observe(1, "b"))
		time.Sleep(tally.RecentWindow - time.Minute)
		ingest(t, s, w.report(2, "", 1))
		w.equal("within the window", listed(), []string{"agent-001 2/2", "agent-002 1/1"})
		time.Sleep(2 * time.Minute)
		w.equal("past it", listed(), []string{"agent-002 1/1", "agent-001 0/2"})
		s = w.open(fs.Kill())
		w.equal("after a replay", listed(), []string{"agent-001 0/2", "agent-002 0/1"})
		trust := func(trusted bool) { must(t, s.Remember(func(r *manifest.Record) { r.Node.Trusted = trusted })) }
		trust(false)
		ingest(t, s, w.observe(1, "refilled"))
		trust(true)
		ingest(t, s, w.observe(2, "new"))
		trust(true)
		w.equal("after a refill", listed(), []string{"agent-002 1/2", "agent-001 0/3"})
	})
}

// countReads opens a closed store again without its scrubber, so that every read of the disk is the test's.
func countReads(t *testing.T, fs *disktest.FS, o Options) (*Store, *atomic.Int64) {
	s, err := recoverStore(o, func(problem string) { t.Error(problem) })
	must(t, err)
	t.Cleanup(func() { must(t, s.Close()) })
	reads := new(atomic.Int64)
	fs.SetHook(func(op disktest.Op) error {
		if op.Kind == disktest.Read {
			reads.Add(1)
		}
		return nil
	})
	return s, reads
}

func TestPagesOfASearchCrossBlocks(t *testing.T) {
	w := newWorld(t, 1, 4)
	fs := disktest.New()
	o := Options{FS: fs, Dir: "data", Signers: w}
	s := open(t, o)
	const findings = 6000
	for i := range findings {
		w.observe(0, fmt.Sprintf("%s Überlauf CVE-2031-%05d", strings.Repeat("path/", 30), i))
		if i%2000 == 7 {
			w.make(w.enrolments[0], claim.Claim{Kind: claim.Observe, Subject: fmt.Sprintf("leak %05d", i), Verdict: "false positive"})
		}
	}
	ingest(t, s, w.claims...)
	must(t, s.Close())
	s = open(t, o)
	search := func(text string) (subjects []string) {
		for q, more := (FindingQuery{Search: text, Limit: 500}), true; more; more = q.After != "" {
			page, next, err := s.Findings(t.Context(), q)
			must(t, err)
			for _, f := range page {
				subjects = append(subjects, f.Subject[len(f.Subject)-5:])
			}
			q.After = next
		}
		return subjects
	}
	w.equal("absent", search("heartbleed"), []string(nil))
	w.equal("rare", search("cve-2031-00042 üBER"), []string{"00042"})
	w.equal("a rare verdict", search("False positive"), []string{"04007", "02007", "00007"})
	w.equal("a rare word and a common verdict", search("exploitable, (00042)"), []string{"00042"})
	w.equal("part of a verdict", search("leak positive"), []string{"04007", "02007", "00007"})
	w.equal("the verdict of others", search("lauf positive"), []string(nil))
	all := search("lauf")
	slices.Reverse(all)
	w.equal("each once, newest first", []any{len(slices.Compact(all)), slices.IsSorted(all)}, []any{findings, true})
}

func TestAPageOfRelaysEndsByWhatTheyInherit(t *testing.T) {
	w := newWorld(t, 1, 2)
	s := open(t, Options{FS: disktest.New(), Dir: "data", Signers: w})
	source := w.report(0, "", 0, slices.Repeat([]claim.Evidence{{URI: strings.Repeat("u", claim.MaxURI)}}, claim.MaxEvidence)...)
	for range 100 {
		w.relay(1, source)
	}
	ingest(t, s, w.claims...)
	page, next, err := s.Claims(t.Context(), ClaimQuery{Agent: "agent-001", Limit: 1000})
	must(t, err)
	w.equal("about 4 MiB, and a cursor", len(page) >= 4 && len(page) <= 9 && next != "", true)
}

// The evidence of so many claims is read in parts, side by side, and what was worked out is kept between answers.
func TestABusyFindingsEvidenceIsWeighedAsItGrows(t *testing.T) {
	const origins, rounds = 40, 80
	w := newWorld(t, 1, origins)
	s := w.open(disktest.New())
	log := func(by, round int) claim.Evidence { return claim.Evidence{URI: fmt.Sprint("log-", by, "-", round)} }
	explain := func(from, own, shared int) {
		t.Helper()
		ingest(t, s, w.claims[from:]...)
		e, err := s.ExplainFinding(t.Context(), exploitableX, 1000)
		must(t, err)
		w.equal("count, own evidence and shared", []int{e.Finding.Count, e.OwnEvidence, len(e.Shared)}, []int{origins, own, shared})
	}
	// Origin 0 makes a log in each round, and 1 gives it again. Each of the next 28 has a log in one round, and ten have none.
	for round := range rounds {
		w.report(0, "", 0, log(0, round))
		w.report(1, "", 0, log(0, round))
		for by := 2; by < origins; by++ {
			if by < 30 && round == by*rounds/30 {
				w.report(by, "", 0, log(by, 0))
			} else {
				w.report(by, "", 0)
			}
		}
	}
	explain(0, 29, rounds)
	held := len(w.claims)
	w.report(30, "", 0, log(2, 0)) // a first repeat, of a piece that has been weighed
	w.report(31, "", 0, log(31, 0))
	explain(held, 30, rounds+1)
}
