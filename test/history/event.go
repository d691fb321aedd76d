// Package history records what clients sent and got. A history is a gzipped
// file of JSON lines. Events carry their own times, so their order in the file
// means nothing.
package history

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"tallowreach.example/echomem/test/httpapi"
)

// Op says what an event records, and so which of its fields are set.
type Op string

// Calls.
const (
	Publish Op = "publish" // Agent, Request, and one of Claims after a 2xx
	Read    Op = "read"    // ID, and one of Claims; Other is a child of ID that the node just showed accepted
	Subject Op = "subject" // Subject, and all its Findings
	Finding Op = "finding" // one of Findings, with its witnesses; Other is a claim of it that the node just showed
	Roots   Op = "roots"   // ID, Roots
	Compare Op = "compare" // ID, Other, Comparison
	Sample  Op = "sample"  // Claims: one page of a list
)

// Repeat is a publish with a key, which was answered with an earlier claim: Agent, Request, and one of Claims.
const Repeat Op = "repeat"

// Began has the Statuses of all nodes before the first call.
const Began Op = "began"

// IsCall reports whether an event of this kind is one request and its reply.
func (op Op) IsCall() bool {
	return slices.Contains([]Op{Publish, Read, Subject, Finding, Roots, Compare, Sample}, op)
}

// What was seen over time.
const (
	Followed Op = "followed" // Feed, of /v1/feed
	Watched  Op = "watched"  // Feed, of /v1/watch
	Level    Op = "level"    // every node gave the same digest for ids older than Before
	Far      Op = "far"      // some node had Before as its far horizon, which none had yet shown
	Apart    Op = "apart"    // the nodes had agreed, and now did not, as Note says
)

// The audit, made when all faults have ended. Its lists take many events each.
const (
	Agreement   Op = "agreement"    // Statuses of all nodes; the wait was from Start to End, and the last Attempt began at Before
	AllClaims   Op = "all-claims"   // Claims
	AllFindings Op = "all-findings" // Findings
	AllOpen     Op = "all-open"     // Findings: those whose open count is at least Threshold
	AllJoined   Op = "all-joined"   // Findings: one for each group whose joined count is at least Threshold
	AllPending  Op = "all-pending"  // Claims
	AskedAgain  Op = "asked-again"  // a call to Node failed as Note says, and was made again
	AllBlocks   Op = "all-blocks"   // Blocks
)

// What was done to the lab. A Fault excuses nothing.
const (
	Fault     Op = "fault"     // Note
	DiskLost  Op = "disk-lost" // Node's data was wiped, or put back from an old copy; Host is where
	PutBack   Op = "put-back"  // beside DiskLost: Node's data is now an old copy
	Skewed    Op = "skewed"    // Node's clock was set wrong by Skew
	Slewed    Op = "slewed"    // from Start, Node's clocks gain Skew at SlewRate
	Slow      Op = "slow"      // Node was slow, dead or frozen, as Note says. The delays leave it out
	Away      Op = "away"      // Node was failing or restarting. The delays and refusals leave it out for just that time
	Rekeyed   Op = "rekeyed"   // Node and its agents, who had stopped, were enrolled anew
	Finalized Op = "finalized" // the lab's feature level was raised through Node
	Revoked   Op = "revoked"   // Agent was revoked through Node
	Voided    Op = "voided"    // what Agent signed from Since until Before was voided through Node, unless there is a Note
	Retained  Op = "retained"  // Policy was set. If Before is not 0, every node had a later one by then
	Drained   Op = "drained"   // `echomem drain` succeeded on Node
	Doubled   Op = "doubled"   // Node, whose agents had stopped, said that none of its claims had only one copy
	Ended     Op = "ended"     // Node's process was killed or stopped
	Left      Op = "left"      // Node was drained and stopped for good
)

// Threshold is the count that watches and lists ask for. It is the one that most falls cross.
const Threshold = 2

// SlewRate is how many seconds it takes to slew a clock by one. That is 83,333 ppm, the most that chrony uses.
const SlewRate = 12

// Event is one call and its outcome, or one thing done to the lab.
type Event struct {
	Op    Op     `json:"op"`
	Node  string `json:"node,omitempty"`
	Agent string `json:"agent,omitempty"`
	Start Time   `json:"start"`
	End   Time   `json:"end"`
	// Code is the HTTP status, or 0 if none came: the outcome is then unknown.
	Code int `json:"code,omitempty"`
	// Note is the error, the problem document or the fault.
	Note string `json:"note,omitempty"`
	// Final marks a call made after the nodes agreed, which has one right answer.
	Final bool `json:"final,omitempty"`
	// Attempt numbers the audit that an event is part of. Only the last is judged.
	Attempt int `json:"attempt,omitempty"`
	// Covers is what the headers of a reply said.
	Covers *httpapi.Coverage `json:"covers,omitempty"`

	// Defaulted says that the request's time was sent as `default_at`, so that the node may move its id.
	Defaulted bool `json:"defaulted,omitempty"`

	Request *httpapi.Request `json:"request,omitempty"`
	ID      string           `json:"id,omitempty"`
	Other   string           `json:"other,omitempty"`
	Subject string           `json:"subject,omitempty"`
	Since   Time             `json:"since,omitempty"`
	Before  Time             `json:"before,omitempty"`
	Host    string           `json:"host,omitempty"`
	Skew    time.Duration    `json:"skew,omitempty"`

	Claims     []httpapi.Claim     `json:"claims,omitempty"`
	Findings   []httpapi.Finding   `json:"findings,omitempty"`
	Roots      *httpapi.Roots      `json:"roots,omitempty"`
	Comparison *httpapi.Comparison `json:"comparison,omitempty"`
	Policy     *Policy             `json:"policy,omitempty"`
	Statuses   []httpapi.Status    `json:"statuses,omitempty"`
	Blocks     []Block             `json:"blocks,omitempty"`
	Feed       *Feed               `json:"feed,omitempty"`
}

// Policy is what `echomem retain` was given.
type Policy struct {
	Claims    int           `json:"claims"`
	AtLeast   time.Duration `json:"at_least"`
	Step      time.Duration `json:"step"`
	Grace     time.Duration `json:"grace"`
	KeepCount int           `json:"keep_count"`
	Total     int           `json:"total,omitempty"`
	Witnesses int           `json:"witnesses,omitempty"`
	Reach     bool          `json:"reach,omitempty"`
}

// Block stands for an exported block.
type Block struct {
	ID string `json:"id"`
	// Hash is the SHA-256 of the payload, taken by the recorder.
	Hash string `json:"hash"`
	// Version and After are the payload's.
	Version uint64 `json:"version,omitempty"`
	After   Time   `json:"after,omitempty"`
	// Seen has the first date of each span that a resolve lists.
	Seen []Time `json:"seen,omitempty"`
	// Named has, in order, the first 16 hex digits of each hash that a resolve names. A claim from NamedFrom on needs that.
	Named     []string `json:"named,omitempty"`
	NamedFrom Time     `json:"named_from,omitempty"`
}

// Time is microseconds since 1970 on the recorder's clock.
type Time int64

var began = time.Now()

// Now never steps, whatever happens to the wall clock.
func Now() Time { return Time(began.UnixMicro() + time.Since(began).Microseconds()) }

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t-u) * time.Microsecond }

// String gives RFC 3339, as the API takes it.
func (t Time) String() string { return time.UnixMicro(int64(t)).UTC().Format(time.RFC3339Nano) }

// abridged replaces long texts by their hashes. Equal texts stay equal, which
// is all that the checker asks of them.
func (e Event) abridged() Event {
	if e.Request != nil {
		r := *e.Request
		r.Body, r.Evidence = abridge(r.Body), abridgeEvidence(r.Evidence)
		e.Request = &r
	}
	e.Claims = slices.Clone(e.Claims)
	for i, c := range e.Claims {
		e.Claims[i].Body, e.Claims[i].Why, e.Claims[i].Evidence = abridge(c.Body), abridge(c.Why), abridgeEvidence(c.Evidence)
	}
	e.Findings = slices.Clone(e.Findings)
	for i, f := range e.Findings {
		e.Findings[i].Body = abridge(f.Body)
	}
	return e
}

func abridgeEvidence(evidence []httpapi.Evidence) []httpapi.Evidence {
	var short []httpapi.Evidence
	for _, item := range evidence {
		short = append(short, httpapi.Evidence{URI: abridge(item.URI), SHA256: abridge(item.SHA256)})
	}
	return short
}

func abridge(text string) string {
	const kept = 16
	if len(text) <= kept {
		return text
	}
	sum := sha256.Sum256([]byte(text))
	return "#" + hex.EncodeToString(sum[:kept/2])
}
