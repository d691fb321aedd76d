package store

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/tools/load/traffic"
)

// day is some of a lab's traffic, signed.
type day struct {
	*world
	blocks   []claim.Block
	ids      []claim.ID
	findings []claim.FindingID // of each claim
	subjects []string
}

var days sync.Map

func dayOf(b *testing.B, shape string, claims int, runs, retractions float64) *day {
	key := fmt.Sprint(shape, claims, runs, retractions)
	if d, ok := days.Load(key); ok {
		return d.(*day)
	}
	const agents = 4000
	d, nodes := &day{world: newWorld(b, 1, agents)}, make([]int, agents)
	for i := range nodes {
		nodes[i] = i / 5
	}
	d.enrolments = d.enrolments[:agents]
	g, err := traffic.New(traffic.Options{
		Seed: 7, Shape: shape, Rate: 1333, Burst: 1, Duration: time.Hour, Batch: 1, NodeOf: nodes, Runs: runs, Retractions: retractions,
	})
	must(b, err)
	for start := time.Unix(1_800_000_000, 0); len(d.blocks) < claims; {
		planned := g.Next().Claims[0]
		c, _ := planned.Unsigned(start)
		by := d.enrolments[planned.Agent]
		c.Lab, c.Enrolment = d.Lab(), by.id
		block, id, err := claim.Seal(c, by.key)
		must(b, err)
		planned.Settle(id, traffic.Stored)
		f := planned.Finding
		d.blocks, d.ids, d.subjects = append(d.blocks, block), append(d.ids, id), append(d.subjects, f.Subject)
		d.findings = append(d.findings, claim.FindingOf(f.Subject, f.Verdict, f.Body))
	}
	days.Store(key, d)
	return d
}

func (d *day) fill(b *testing.B) *Store {
	s := open(b, Options{Dir: b.TempDir(), Signers: d.world})
	for wave := range slices.Chunk(d.blocks, 200) {
		_, err := s.Ingest(wave, IngestOptions{SignedHere: true})
		must(b, err)
	}
	return s
}

func BenchmarkIngestADay(b *testing.B) {
	const claims = 200_000
	d := dayOf(b, traffic.Mixed, claims, 0, 0)
	for b.Loop() {
		must(b, d.fill(b).Close())
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*claims), "ns/claim")
}

// BenchmarkReads times each read on a store of 200,000 claims, or of 20,000 that are mostly wide merges.
func BenchmarkReads(b *testing.B) {
	for _, c := range []struct {
		name, shape       string
		claims            int
		runs, retractions float64
	}{
		{"mixed", traffic.Mixed, 200_000, 0, 0},
		{"hot", "hot", 200_000, 0, 0},
		{"summaries", "summaries", 20_000, 0, 0},
		{"mixed with runs", traffic.Mixed, 200_000, 0.3, 0.02},
		{"hot with runs", "hot", 200_000, 0.3, 0.02},
	} {
		b.Run(c.name, func(b *testing.B) { dayOf(b, c.shape, c.claims, c.runs, c.retractions).timeReads(b) })
	}
}

func (d *day) timeReads(b *testing.B) {
	s, ctx := d.fill(b), b.Context()
	findings := func(q FindingQuery) error { _, _, err := s.Findings(ctx, q); return err }
	claims := func(q ClaimQuery) error { _, _, err := s.Claims(ctx, q); return err }
	empty := open(b, Options{Dir: b.TempDir(), Signers: d.world})
	watchAt, err := empty.Watch(WatchQuery{}, "")
	must(b, err)
	feedAt, err := empty.Feed("")
	must(b, err)
	watch := func(least int, from string) error {
		w, err := s.Watch(WatchQuery{Threshold: Threshold{MinCount: least}}, from)
		must(b, err)
		return drain(ctx, w.Next)
	}
	for _, read := range []struct {
		name string
		call func(i int) error
	}{
		{"claim", func(i int) error { _, err := s.Claim(d.ids[i]); return err }},
		{"roots", func(i int) error { _, err := s.Roots(ctx, d.ids[i]); return err }},
		{"finding", func(i int) error { _, _, err := s.Finding(d.findings[i]); return err }},
		{"explain", func(i int) error { _, err := s.ExplainFinding(ctx, d.findings[i], 1000); return err }},
		{"subject", func(i int) error { return findings(FindingQuery{Subject: d.subjects[i]}) }},
		{"newest", func(int) error { return findings(FindingQuery{}) }},
		{"count 2", func(int) error { return findings(FindingQuery{MinCount: 2}) }},
		{"prefix", func(i int) error { return findings(FindingQuery{Prefix: d.subjects[i][:14]}) }},
		{"verdict", func(int) error { return findings(FindingQuery{Verdict: "crashes"}) }},
		{"finding's claims", func(i int) error { return claims(ClaimQuery{Finding: &d.findings[i]}) }},
		{"agent's claims", func(i int) error { return claims(ClaimQuery{Agent: d.enrolments[i%4000].Origin}) }},
		{"watch 1, standing", func(int) error { return watch(1, "") }},
		{"watch 2, standing", func(int) error { return watch(2, "") }},
		{"watch 2, following", func(int) error { return watch(2, watchAt.Position()) }},
		{"feed", func(int) error {
			f, err := s.Feed(feedAt.Position())
			must(b, err)
			return drain(ctx, f.Next)
		}},
	} {
		b.Run(read.name, func(b *testing.B) {
			rng := rand.New(rand.NewPCG(1, 2))
			for b.Loop() {
				must(b, read.call(rng.IntN(len(d.ids))))
			}
		})
	}
}

// idleContext ends as soon as anyone waits for it.
type idleContext struct {
	context.Context
	cancel func()
}

func (c idleContext) Done() <-chan struct{} { c.cancel(); return c.Context.Done() }

// drain reads a stream until it would wait.
func drain[E any](ctx context.Context, next func(context.Context) ([]E, error)) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for err == nil {
		_, err = next(idleContext{ctx, cancel})
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// BenchmarkIngestConclusions takes the worst traffic for the tally: every other claim concludes from two logs of its own.
func BenchmarkIngestConclusions(b *testing.B) {
	const claims, agents = 100_000, 4000
	d := &day{world: newWorld(b, 1, agents)}
	last := make([]*made, agents)
	for i := range claims / 2 {
		by, subject := d.enrolments[i%agents], fmt.Sprint("crash-", i/3)
		crash := d.make(by, claim.Claim{Kind: claim.Observe, Subject: subject, Verdict: "crashes", Run: fmt.Sprint("job-", i)})
		d.make(by, claim.Claim{Kind: claim.Derive, Subject: subject, Verdict: "exploitable"}, crash, cmp.Or(last[i%agents], crash))
		last[i%agents] = crash
	}
	d.blocks, d.claims, d.byID = blocksOf(d.claims...), nil, nil
	for b.Loop() {
		must(b, d.fill(b).Close())
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*claims), "ns/claim")
}
