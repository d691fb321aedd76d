package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

const (
	ownPrefix = "feature timing " // starts the subjects that this program publishes
	pageSize  = 10
	batchSize = 1000
)

// input is the arguments of one call. Each feature uses a few of them.
type input struct {
	A        string `json:"a"`
	B        string `json:"b"`
	Subject  string `json:"subject"`
	Prefix   string `json:"prefix"`
	Search   string `json:"search"`
	MinCount int    `json:"min_count"`
	Open     bool   `json:"open"`
	Finding  string `json:"finding"`
	Agent    string `json:"agent"`
	// want is text that a right answer contains.
	want string
}

// A feature is one row of the table: a call, and how to choose its input from two old claims.
type feature struct {
	name, call string
	input      func(s *sampler, a, b client.Claim) input
}

var features = []feature{
	{"observe", "observe", func(s *sampler, _, _ client.Claim) input { return s.statement() }},
	{"relay", "relay", func(_ *sampler, a, _ client.Claim) input { return input{A: a.ID, want: a.Finding} }},
	{"derive", "derive", func(s *sampler, a, b client.Claim) input {
		in := s.statement()
		in.A, in.B = a.ID, b.ID
		return in
	}},
	{"observe, with about", "about", func(s *sampler, a, b client.Claim) input {
		in := s.statement()
		in.A, in.B = a.ID, b.ID
		return in
	}},
	{"resolve", "resolve", func(_ *sampler, a, _ client.Claim) input { return input{Finding: a.Finding, want: a.Finding} }},
	{"resolve the hottest", "resolve", func(s *sampler, _, _ client.Claim) input { return input{Finding: s.hot.ID, want: s.hot.ID} }},
	{"publish 1,000", "batch", func(s *sampler, _, _ client.Claim) input {
		return input{Subject: s.statement().Subject, want: `"stored":1000`}
	}},
	{"read a claim", "show", func(_ *sampler, a, _ client.Claim) input { return input{A: a.ID, want: a.Finding} }},
	{"roots", "roots", func(_ *sampler, a, _ client.Claim) input { return input{A: a.ID, want: `"witnesses"`} }},
	{"read a finding", "finding", func(_ *sampler, a, _ client.Claim) input { return input{Finding: a.Finding, want: a.Finding} }},
	{"the hottest's claims", "claims", func(s *sampler, _, _ client.Claim) input { return input{Finding: s.hot.ID, want: s.hot.ID} }},
	{"an agent's claims", "claims", func(_ *sampler, a, _ client.Claim) input { return input{Agent: a.Agent, want: a.Agent} }},
	{"findings by subject", "findings", func(_ *sampler, a, _ client.Claim) input { return input{Subject: a.Subject, want: `"cited"`} }},
	{"findings by prefix", "findings", func(_ *sampler, a, _ client.Claim) input {
		subject := []rune(a.Subject)
		return input{Prefix: string(subject[:(len(subject)+1)/2]), want: `"cited"`}
	}},
	{"search, rare words", "findings", func(_ *sampler, a, _ client.Claim) input {
		subject := []rune(a.Subject)
		return input{Search: strings.ToUpper(string(subject[max(0, len(subject)-12):])), want: `"cited"`}
	}},
	{"search, an absent word", "findings", func(*sampler, client.Claim, client.Claim) input {
		return input{Search: fmt.Sprintf("%010x", rand.Uint64()>>24), want: "[]"}
	}},
	{"findings by count", "findings", func(*sampler, client.Claim, client.Claim) input { return input{MinCount: 2, want: `"cited"`} }},
	{"open findings by count", "findings", func(*sampler, client.Claim, client.Claim) input {
		return input{MinCount: 2, Open: true, want: `"cited"`}
	}},
	{"the highest count", "findings", func(s *sampler, _, _ client.Claim) input { return input{MinCount: s.hot.Count, want: s.hot.ID} }},
	{"explain", "explain", func(_ *sampler, a, _ client.Claim) input { return input{Finding: a.Finding, want: a.Finding} }},
	{"explain a claim", "explain claim", func(_ *sampler, a, _ client.Claim) input { return input{A: a.ID, want: a.Finding} }},
	{"explain the hottest", "explain", func(s *sampler, _, _ client.Claim) input { return input{Finding: s.hot.ID, want: s.hot.ID} }},
	{"compare", "compare", func(_ *sampler, a, b client.Claim) input { return input{A: a.ID, B: b.ID, want: `"relation"`} }},
	{"watch, first event", "watch", func(s *sampler, _, _ client.Claim) input { return input{MinCount: s.hot.Count, want: `"cited"`} }},
	{"status", "status", func(*sampler, client.Claim, client.Claim) input { return input{want: `"ready"`} }},
}

// A sampler draws claims that the store held before this program ever ran.
type sampler struct {
	node           *client.Client
	random         *rand.Rand
	claims         uint64
	oldest, newest uint64 // clocks
	hot            client.Finding
}

func newSampler(ctx context.Context, node *client.Client, seed uint64) (*sampler, error) {
	status, err := node.Status(ctx)
	if err != nil {
		return nil, err
	}
	s := &sampler{node: node, random: rand.New(rand.NewPCG(seed, 0)), claims: status.Claims, newest: uint64(time.Now().UnixMicro())}
	for step := 1 << 13; step > 0; { // the highest count, by bisection
		page, err := node.FirstFindings(ctx, client.FindingQuery{MinCount: s.hot.Count + step, Limit: 1})
		if err != nil {
			return nil, err
		}
		step /= 2
		if len(page.Findings) > 0 {
			s.hot, step = page.Findings[0], max(step, 1)
		}
	}
	if s.hot.Count < 2 {
		return nil, errors.New("no finding on this node has count 2: fill it first, such as with `echomem load --dir`")
	}
	first, err := node.IDs(ctx, "", 1)
	if err != nil {
		return nil, err
	}
	id, err := claim.ParseID(first.IDs[0])
	s.oldest = id.Clock()
	return s, err
}

func (s *sampler) draw(ctx context.Context, f feature) (input, error) {
	a, err := s.oldClaim(ctx)
	if err != nil {
		return input{}, err
	}
	b, err := s.oldClaim(ctx)
	return f.input(s, a, b), err
}

// oldClaim picks a moment, and takes the next claim that is an observation or a derivation. A moment
// after the store was filled narrows the span for later draws.
func (s *sampler) oldClaim(ctx context.Context) (client.Claim, error) {
	for s.oldest < s.newest {
		clock := s.oldest + s.random.Uint64N(s.newest-s.oldest)
		page, err := s.node.IDs(ctx, claim.MakeID(clock, [32]byte{}).String(), 1)
		if err != nil {
			return client.Claim{}, err
		}
		if len(page.IDs) == 0 {
			s.newest = clock
			continue
		}
		c, err := s.node.Claim(ctx, page.IDs[0])
		if strings.HasPrefix(c.Subject, ownPrefix) {
			s.newest = clock
		} else if err != nil || c.Kind == client.Observe || c.Kind == client.Derive {
			return c, err
		}
	}
	return client.Claim{}, errors.New("the node holds no claims to draw")
}

// statement makes a new subject, for publishing with verdict.
func (s *sampler) statement() input {
	subject := fmt.Sprintf("%s%016x", ownPrefix, rand.Uint64())
	return input{Subject: subject, want: claim.FindingOf(subject, verdict, "").String()}
}

const verdict = "seen"

// request is what the publishing calls send, through every interface.
func request(call string, in input) client.Request {
	switch call {
	case "relay":
		return client.Request{Kind: client.Relay, Parents: []string{in.A}}
	case "resolve":
		return client.Request{Kind: client.Resolve, Finding: in.Finding}
	case "about":
		r := request("observe", in)
		r.About = []string{in.A, in.B}
		return r
	case "derive":
		return client.Request{Kind: client.Derive, Parents: []string{in.A, in.B}, Subject: in.Subject, Verdict: verdict}
	}
	return client.Request{Kind: client.Observe, Subject: in.Subject, Verdict: verdict, Evidence: []client.Evidence{{URI: in.Subject}}}
}

func batch(in input) []client.Request {
	requests := make([]client.Request, batchSize)
	for i := range requests {
		requests[i] = request("observe", input{Subject: fmt.Sprint(in.Subject, i)})
	}
	return requests
}

// storedAnswer is the answer to a batch, in the words of `echomem import --json`.
func storedAnswer(results string) string {
	return fmt.Sprintf(`"stored":%d`, strings.Count(results, `"stored"`))
}
