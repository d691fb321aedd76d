package api

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
)

var pagerRuns = flag.Int("pager-runs", 24, "how many random histories to put a pager through")

// A pagerModel puts a real pager through a random history, and holds its reports against the node's lists.
type pagerModel struct {
	*pagedNode
	rng *rand.Rand
	// said has each agent's claims that it may retract.
	said [curator + 1][]client.Claim
	// told has the findings that stand as reported, each with its last report. taken counts the reports in that.
	told  map[string]client.Finding
	taken int
}

func TestAPagersLastWordOnEachFindingIsRight(t *testing.T) {
	for seed := range uint64(*pagerRuns) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			threshold := client.Threshold{Verdict: "reported", MinCount: 2, Open: seed%4 != 0, Joined: seed%3 != 0, Changes: seed%5 == 0}
			withPagedNode(t, threshold, func(n *pagedNode) {
				if seed%7 != 0 {
					n.raiseLevel()
				}
				if seed%2 == 1 {
					n.condition = client.Condition{Verdict: "exploitable", Count: 1}
				}
				m := &pagerModel{pagedNode: n, rng: rand.New(rand.NewPCG(seed, 0)), told: map[string]client.Finding{}}
				m.startPager()
				for round := 0; round < 25 && !t.Failed(); round++ {
					m.round()
				}
			})
		})
	}
}

func (m *pagerModel) round() {
	names := slices.Sorted(maps.Keys(absences))
	absence, before, resolves := names[m.rng.IntN(len(names))], maps.Clone(m.told), 0
	absences[absence](m.pagedNode, func() {
		for range 1 + m.rng.IntN(8) {
			resolves += m.act()
			time.Sleep(time.Duration(m.rng.IntN(3)) * 2 * time.Second)
		}
	})
	time.Sleep(time.Minute)
	rose := m.takeReports()
	m.checkLastWords(absence)
	if resolves > 0 || absence == "it runs" {
		return
	}
	for id := range rose { // with no resolve, a finding that stands before and after an absence is no news
		if _, stood := before[id]; stood && !m.threshold.Joined {
			m.t.Errorf("%s: %s was paged again", absence, m.told[id].Subject)
		}
	}
}

// act publishes a claim, and returns 1 if that is a resolve.
func (m *pagerModel) act() int {
	subject := func() string { return fmt.Sprint("s", m.rng.IntN(5)) }
	agent, r := m.rng.IntN(curator), observe(subject(), "reported")
	switch n := m.rng.IntN(100); {
	case n < 12:
		r.Verdict = "exploitable"
	case n < 22:
		if agent, r = curator, client.Same(subject(), subject(), ""); r.Subject == r.SameAs {
			return 0
		}
	case n < 34 && len(m.said[agent]) > 0:
		m.publish(m.agents[0], resolve(m.said[agent][m.rng.IntN(len(m.said[agent]))].ID))
		return 1
	case n < 60:
		if agent = min(m.rng.IntN(curator+3), curator); len(m.said[agent]) > 0 {
			i := m.rng.IntN(len(m.said[agent]))
			m.publish(m.agents[agent], retract(m.said[agent][i].ID))
			m.said[agent] = slices.Delete(m.said[agent], i, i+1)
		}
		return 0
	}
	m.said[agent] = append(m.said[agent], m.publish(m.agents[agent], r))
	time.Sleep(time.Millisecond)
	return 0
}

// takeReports wants each report to be news, and returns the findings that rose.
func (m *pagerModel) takeReports() (rose map[string]bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	rose = map[string]bool{}
	equal(m.t, "the reports, with any error", len(m.reports), len(m.heard))
	for _, r := range m.heard[m.taken:] {
		m.taken++
		was, stood := m.told[r.ID]
		recounted := m.threshold.Changes && m.threshold.CountOf(was) != m.threshold.CountOf(r.Finding)
		if isNews := stood == r.Fell || stood && recounted; !isNews || r.Number != uint64(m.taken) {
			m.t.Errorf("report %d, on %s, is no news or out of turn", r.Number, r.Subject)
		}
		if m.told[r.ID] = r.Finding; r.Fell {
			delete(m.told, r.ID)
		} else if !stood {
			rose[r.ID] = true
		}
	}
	return rose
}

// checkLastWords wants exactly one reported finding for each bug that stands, and none for any other.
func (m *pagerModel) checkLastWords(absence string) {
	t, node, ctx := m.threshold, m.agents[0], m.t.Context()
	groupOf := func(subject string) []string {
		if t.Joined {
			return must(node.Group(ctx, subject)).Subjects
		}
		return []string{subject}
	}
	exploitable := func(subject string) bool {
		return len(must(node.Findings(ctx, client.FindingQuery{Subject: subject, Verdict: "exploitable", MinCount: 1})).Findings) > 0
	}
	var want, got []string
	name := func(f client.Finding) string {
		if t.Changes {
			return fmt.Sprint(slices.Min(groupOf(f.Subject)), " at ", t.CountOf(f))
		}
		return slices.Min(groupOf(f.Subject))
	}
	for _, f := range must(node.Findings(ctx, client.FindingQuery{Verdict: t.Verdict, MinCount: t.MinCount, Open: t.Open, Joined: t.Joined})).Findings {
		if m.condition.Count == 0 || slices.ContainsFunc(groupOf(f.Subject), exploitable) {
			want = append(want, name(f))
		}
	}
	for _, f := range m.told {
		got = append(got, name(f))
	}
	slices.Sort(want)
	slices.Sort(got)
	equal(m.t, absence+": what stands", fmt.Sprint(got), fmt.Sprint(want))
}
