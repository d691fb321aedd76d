package workload

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
)

// Limits on one call and on one whole list of the audit.
const (
	auditTimeout = time.Minute
	listTimeout  = 20 * time.Minute
)

const maxAudits = 5

// Audit describes the last part of a run.
type Audit struct {
	// Since is when the last fault ended. Agreement is timed from it.
	Since history.Time
	// Patience is how long to wait for agreement before auditing all the same.
	Patience time.Duration
	// Stay is how long to go on asking once they agree. Each time that they then differ is recorded.
	Stay time.Duration
	// Whole is how many nodes list all their claims, at least one. Every node
	// lists its pool and a page of claims, and answers some rounds of reads.
	Whole int
	// Retries is how often to ask again for a page or an answer that does not come. Each time is recorded.
	Retries int
	// Gone has the nodes that were stopped for good.
	Gone map[string]bool
}

// Audit waits for the nodes to agree, then records what they hold. It sends no
// claim, so it cannot repair anything. A lab that expires claims can still collect
// after it has agreed, and an audit that this overtook is made again.
func (r *Run) Audit(audit Audit) {
	r.retries = audit.Retries
	nodes := without(r.Nodes, audit.Gone)
	settled := func(s []httpapi.Status) bool { return Agreed(s) && sameHorizon(s) }
	agreement := r.awaitAgreement(nodes, settled, audit.Since, audit.Patience)
	r.notePartings(nodes, audit.Stay)
	for agreement.Attempt = 1; ; agreement.Attempt++ {
		if agreement.Attempt > 1 || audit.Stay > 0 {
			agreement.Statuses = r.awaitAgreement(nodes, settled, history.Now(), audit.Patience).Statuses
		}
		r.attempt, agreement.Before = agreement.Attempt, history.Now()
		accepted := acceptedSoFar(nodes, agreement.Statuses)
		r.listAll(nodes, audit)
		overtaken := func() bool {
			expected := slices.Clone(agreement.Statuses)
			for i, now := range acceptedSoFar(nodes, expected) {
				if gained := now - accepted[i]; gained > 0 {
					expected[i].Claims += int(gained)
				}
			}
			return collected(expected, Statuses(context.Background(), nodes, 0))
		}
		if r.feeds.drain(audit.Gone, func() bool { return agreement.Attempt == maxAudits || !overtaken() }) {
			break
		}
	}
	r.recorder.Record(agreement)
}

// acceptedSoFar returns how many claims each node with a horizon has ever accepted, or NaN if it does not say.
// Nothing else shows that one has dropped claims and taken the same ones back.
func acceptedSoFar(nodes []httpapi.Node, statuses []httpapi.Status) []float64 {
	ctx, cancel := context.WithTimeout(context.Background(), auditTimeout)
	defer cancel()
	accepted := make([]float64, len(nodes))
	var asked sync.WaitGroup
	for i, node := range nodes {
		if statuses[i].Horizon != "" {
			asked.Go(func() {
				var err error
				accepted[i], err = node.As(0).Metric(ctx, "echomem_accepted_claims_total")
				if err != nil {
					accepted[i] = math.NaN()
				}
			})
		}
	}
	asked.Wait()
	return accepted
}

// collected reports whether a node with a horizon has moved it, or holds less than it did.
func collected(before, after []httpapi.Status) bool {
	return !slices.EqualFunc(before, after, func(a, b httpapi.Status) bool {
		return b.Horizon == "" || a.Horizon == b.Horizon && a.FarHorizon == b.FarHorizon && a.Claims <= b.Claims && a.Pending+a.Stranded <= b.Pending+b.Stranded
	})
}

func (r *Run) listAll(nodes []httpapi.Node, audit Audit) {
	var calls errgroup.Group
	calls.SetLimit(32)
	run := func(f func()) { calls.Go(func() error { f(); return nil }) }
	whole := spread(nodes, max(1, audit.Whole))
	for _, node := range whole {
		for _, part := range r.partsOfTheRun() {
			run(func() { r.list(node, history.AllClaims, "/v1/claims?limit=1000"+part) })
		}
	}
	findings := "/v1/findings?limit=1000"
	if r.generator.links() {
		findings += "&links=true"
		run(func() {
			r.list(whole[len(whole)/2], history.AllJoined, fmt.Sprint(findings, "&joined=true&min_count=", history.Threshold))
		})
	}
	run(func() { r.list(whole[0], history.AllFindings, findings) })
	if r.Resolves {
		run(func() {
			r.list(whole[len(whole)-1], history.AllOpen, fmt.Sprint(findings, "&open=true&min_count=", history.Threshold))
		})
	}
	run(func() { r.export(whole[len(whole)-1]) })
	for i, node := range r.Nodes {
		if audit.Gone[node.Name] {
			continue
		}
		run(func() {
			r.list(node, history.AllPending, "/v1/claims?limit=1000&status=pending")
			r.sample(i)
		})
	}
	_ = calls.Wait() // failures are in the history
}

// partsOfTheRun divides all clocks among a few queries, whose pages can be read side by side.
func (r *Run) partsOfTheRun() (queries []string) {
	const parts = 6
	var since history.Time
	for i := range history.Time(parts - 1) {
		until := r.began + (r.generator.lastAt-r.began)*(i+1)/parts
		queries, since = append(queries, "&since="+since.String()+"&until="+until.String()), until
	}
	return append(queries, "&since="+since.String())
}

// whole records the outcome of a list that takes many events. fetch is given
// the event to copy for each part.
func (r *Run) whole(node httpapi.Node, op history.Op, fetch func(context.Context, httpapi.Client, history.Event) error) {
	ctx, cancel := context.WithTimeout(context.Background(), listTimeout)
	defer cancel()
	agent, _ := unrevoked(ctx, node, "/v1/status")
	now := history.Now()
	e := history.Event{Op: op, Node: node.Name, Start: now, End: now, Code: http.StatusOK, Final: true, Attempt: r.attempt}
	if err := fetch(ctx, node.As(agent), e); err != nil {
		e.Code, e.Note = 0, err.Error()
		r.recorder.Record(e)
	}
}

func (r *Run) list(node httpapi.Node, op history.Op, path string) {
	r.whole(node, op, func(ctx context.Context, client httpapi.Client, e history.Event) error {
		for after := ""; ; {
			var page httpapi.Page
			err := r.retry(node.Name, func(again bool) error {
				if again {
					path, page = strings.Replace(path, "limit=1000", "limit=100", 1), httpapi.Page{}
				}
				return client.Get(ctx, path+after, &page)
			})
			if err != nil {
				return err
			}
			e.Claims, e.Findings = page.Claims, page.Findings
			r.recorder.Record(e)
			if page.Next == "" {
				return nil
			}
			after = "&after=" + url.QueryEscape(page.Next)
		}
	})
}

// retry makes a call of the audit until it succeeds or the retries run out.
func (r *Run) retry(node string, call func(again bool) error) error {
	for retries := 0; ; retries++ {
		start := history.Now()
		err := call(retries > 0)
		if err == nil || retries == r.retries {
			return err
		}
		r.recorder.Record(history.Event{Op: history.AskedAgain, Node: node, Start: start, End: history.Now(), Note: err.Error()})
		time.Sleep(time.Second)
	}
}

func (r *Run) export(node httpapi.Node) {
	r.whole(node, history.AllBlocks, func(ctx context.Context, client httpapi.Client, e history.Event) error {
		defer func() { r.recorder.Record(e) }()
		note := func(block httpapi.Block) {
			e.Blocks = append(e.Blocks, summed(block))
			if len(e.Blocks) == 1000 {
				r.recorder.Record(e)
				e.Blocks = nil
			}
		}
		return r.retry(node.Name, func(bool) error { return client.Export(ctx, note) })
	})
}

// sample asks one node for counts, since equal digests vouch only for its claims.
func (r *Run) sample(node int) {
	const rounds = 60
	ctx, cancel := context.WithTimeout(context.Background(), auditTimeout)
	defer cancel()
	t := turn{node: node, rng: rand.New(rand.NewPCG(r.Seed, uint64(node))), final: true}
	t.agent, _ = unrevoked(ctx, r.Nodes[node], "/v1/status")
	since := r.began + history.Time(t.rng.Int64N(int64(r.generator.lastAt-r.began)+1))
	var page httpapi.Page
	e := r.call(t, history.Event{Op: history.Sample}, "/v1/claims?limit=1000&since="+since.String(), &page)
	e.Claims = page.Claims
	r.recorder.Record(e)
	for i := 0; i < rounds && ctx.Err() == nil; i++ {
		r.read(ctx, t)
	}
}

// summed reads a block as docs/reference/formats.md says. The version of one that cannot be read is 0.
func summed(block httpapi.Block) history.Block {
	const version, after, seen, named, spanSize, nameSize = 0, 15, 25, 26, 20, 8
	sum := sha256.Sum256(block.Payload)
	b := history.Block{ID: block.ID, Hash: hex.EncodeToString(sum[:])}
	var items []cbor.RawMessage
	if cbor.Unmarshal(block.Payload, &items) == nil && len(items) > version {
		_ = cbor.Unmarshal(items[version], &b.Version)
	}
	if len(items) > after {
		_ = cbor.Unmarshal(items[after], &b.After)
	}
	var spans []byte
	if len(items) > seen && cbor.Unmarshal(items[seen], &spans) == nil {
		for ; len(spans) >= spanSize; spans = spans[spanSize:] {
			b.Seen = append(b.Seen, history.Time(binary.BigEndian.Uint64(spans[4:])))
		}
		slices.Sort(b.Seen)
	}
	var names []byte
	if len(items) > named && cbor.Unmarshal(items[named], &names) == nil && len(names) >= nameSize {
		b.NamedFrom = history.Time(binary.BigEndian.Uint64(names))
		for name := range slices.Chunk(names[nameSize:], nameSize) {
			b.Named = append(b.Named, hex.EncodeToString(name))
		}
	}
	return b
}
