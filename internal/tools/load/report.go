package load

import (
	"strings"
	"time"
)

// Report is the result of a run. Its JSON form is what `load --json` prints.
// Costs and latencies cover the timed traffic, less the faulty nodes.
type Report struct {
	Seed    uint64    `json:"seed"`
	Shape   string    `json:"shape"`
	Nodes   int       `json:"nodes"`
	Agents  int       `json:"agents"`
	Rate    float64   `json:"rate"`
	Burst   float64   `json:"burst"`
	Batch   int       `json:"batch"`
	Start   time.Time `json:"start"` // of the timed traffic
	Seconds float64   `json:"seconds"`

	StoredRate float64 `json:"stored_rate"` // claims a second that got a 201, until the last answer
	BlockBytes float64 `json:"block_bytes"` // mean

	CPU         Spread `json:"cpu_us_per_claim"`
	Received    Spread `json:"received_per_block_byte"`
	Sent        Spread `json:"sent_per_block_byte"`
	Memory      Spread `json:"private_mib"` // each node's highest reading
	IdleCPU     Spread `json:"idle_cpu_percent"`
	LinkChanges int    `json:"link_changes"`

	Counted  Delivery           `json:"counted"`
	Windows  []Window           `json:"windows"`
	Calls    map[string]Latency `json:"calls"`    // by outcome, such as "publish: stored"
	Lateness Latency            `json:"lateness"` // of the generator itself; part of every latency

	Flood *Flood `json:"flood,omitempty"`

	Agreement       Agreement `json:"agreement"`
	CountsChecked   int       `json:"counts_checked"`
	FindingsChecked int       `json:"findings_checked"`
	Wrong           int       `json:"wrong"`
	Faults          []string  `json:"faults"` // the first few of Wrong
}

// Flood is what became of a run's flood. The other figures of a Report are of the seeded traffic beside it.
type Flood struct {
	Rate    float64            `json:"rate"`
	Batch   int                `json:"batch"`
	Goodput float64            `json:"goodput"`     // claims a second that got their 201 within the timed span
	Calls   map[string]Latency `json:"calls"`       // by outcome, with n in claims
	NodeP99 Spread             `json:"node_p99_ms"` // from due to counted
}

// Spread is a figure over the nodes that ran throughout.
type Spread struct {
	Nodes     int     `json:"nodes"`
	Mean      float64 `json:"mean"`
	Worst     float64 `json:"worst"`
	WorstNode string  `json:"worst_node"`
}

// Add takes in one node's figure.
func (s *Spread) Add(node string, value float64) {
	s.Nodes++
	s.Mean += (value - s.Mean) / float64(s.Nodes)
	if s.Nodes == 1 || value > s.Worst {
		s.Worst, s.WorstNode = value, node
	}
}

// Delivery is the time from when a claim was due to when a node counted it,
// over the watched nodes whose feeds were never interrupted.
type Delivery struct {
	Latency
	NodeP99 Spread `json:"node_p99_ms"`
}

// Window is the delivery of the claims that were due in one span of the run.
type Window struct {
	From float64 `json:"from_s"`
	Delivery
}

func (r *run) report(agreement Agreement, findings int) *Report {
	report := &Report{
		Seed: r.Seed, Shape: r.Shape, Nodes: len(r.nodes), Agents: len(r.agents), Rate: r.Rate, Burst: r.Burst, Batch: r.Batch,
		Start: r.start.Add(r.Warmup), Seconds: r.Duration.Seconds(),
		BlockBytes: float64(r.ledger.blockBytes) / float64(max(1, r.ledger.blocks)),
		Counted:    r.delivery(0, r.windows()),
		Calls:      map[string]Latency{},
		Lateness:   r.ledger.lateness.Latency(),
		Agreement:  agreement, CountsChecked: r.faults.checked, FindingsChecked: findings,
		Wrong: r.faults.n, Faults: append([]string{}, r.faults.first...),
	}
	for outcome, took := range r.ledger.outcomes {
		report.Calls[outcome] = took.Latency()
	}
	report.StoredRate = float64(report.Stored().N) / max(r.Duration, r.answered-r.Warmup).Seconds()
	for i := range r.windows() {
		report.Windows = append(report.Windows, Window{float64(i) * r.Window.Seconds(), r.delivery(i, i+1)})
	}
	for _, node := range r.sound() {
		report.addCosts(node)
	}
	if r.flood != nil {
		report.Flood = r.flood.report()
	}
	return report
}

func (f *flood) report() *Flood {
	r := f.run
	report := &Flood{Rate: r.Flood, Batch: r.FloodBatch, Goodput: float64(f.inSpan) / r.Duration.Seconds(), Calls: map[string]Latency{}}
	for outcome, took := range f.outcomes {
		report.Calls[outcome] = took.Latency()
	}
	for _, node := range r.nodes {
		if node.feed != nil && !node.feed.broke {
			report.NodeP99.Add(node.Name, node.feed.flooded.Latency().P99)
		}
	}
	return report
}

// Stored returns the time from when a claim was due to its 201.
func (r *Report) Stored() Latency { return r.Calls[publishing+"stored"] }

// Offered returns the number of timed claims, whatever became of them.
func (r *Report) Offered() (claims int) {
	for outcome, took := range r.Calls {
		if strings.HasPrefix(outcome, publishing) {
			claims += took.N
		}
	}
	return claims
}

func (r *Report) addCosts(node *member) {
	m := &node.meter
	if m.peakMemory > 0 {
		r.Memory.Add(node.Name, m.peakMemory/(1<<20))
	}
	if grown, _, ok := between(m.first, m.last); ok && grown.Claims > 0 && r.BlockBytes > 0 {
		r.CPU.Add(node.Name, grown.CPUSeconds*1e6/grown.Claims)
		r.Received.Add(node.Name, grown.Received/grown.Claims/r.BlockBytes)
		r.Sent.Add(node.Name, grown.Sent/grown.Claims/r.BlockBytes)
		r.LinkChanges += int(grown.linkChanges)
	}
	if grown, took, ok := between(m.idleFirst, m.idleLast); ok {
		r.IdleCPU.Add(node.Name, 100*grown.CPUSeconds/took.Seconds())
	}
}

// delivery summarises the windows [from, to).
func (r *run) delivery(from, to int) Delivery {
	var d Delivery
	var all Histogram
	for _, node := range r.nodes {
		if node.feed == nil || node.feed.broke {
			continue
		}
		var own Histogram
		for i := from; i < to; i++ {
			own.Merge(&node.feed.windows[i])
		}
		d.NodeP99.Add(node.Name, own.Latency().P99)
		all.Merge(&own)
	}
	d.Latency = all.Latency()
	return d
}
