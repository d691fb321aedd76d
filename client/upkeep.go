package client

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"
)

// Drained answers Drain.
type Drained struct {
	Drained  bool     `json:"drained" doc:"All that the node held as the call began is flushed on two other hosts that are staying, or on the only one."`
	Holders  []string `json:"holders,omitempty" doc:"If so: the nodes that have it."`
	Reason   string   `json:"reason,omitempty" doc:"If not: what it waits for."`
	NoHolder bool     `json:"no_holder,omitempty" doc:"If not: waiting will not help, since the lab has no other node or this node's key has ended."`
}

// Drain waits a while for the node's whole log and pool to be flushed on
// other hosts. Call it again until the answer is Drained, or NoHolder.
func (c *Client) Drain(ctx context.Context) (d Drained, err error) {
	err = c.call(ctx, http.MethodPost, "/v1/drain", nil, nil, &d)
	return d, err
}

// Agents is what the lab's agents have published, busiest first.
type Agents struct {
	Agents        []AgentUsage `json:"agents"`
	RecentSeconds int          `json:"recent_seconds" doc:"About how far back the recent figures reach."`
	More          bool         `json:"more,omitzero" doc:"Less busy agents were left out."`
}

// AgentUsage is one agent's share of what a node holds.
type AgentUsage struct {
	Name         string `json:"name"`
	Node         string `json:"node"`
	Claims       uint64 `json:"claims"`
	Bytes        uint64 `json:"bytes"`
	RecentClaims uint64 `json:"recent_claims"`
	RecentBytes  uint64 `json:"recent_bytes"`
	Revoked      bool   `json:"revoked,omitzero"`
	ReadOnly     bool   `json:"read_only,omitzero"`
	Curator      bool   `json:"curator,omitzero" doc:"A link holds on its word alone."`
}

// Agents lists the limit busiest agents of the whole lab, or all for 0. It answers while the node catches up.
func (c *Client) Agents(ctx context.Context, limit int) (Agents, error) {
	return get[Agents](ctx, c, "/v1/agents", params{}.number("limit", limit))
}

// Falls is what a void or a revocation would do, were it signed.
type Falls struct {
	Claims   int      `json:"claims" doc:"The observations and derivations that it would cover."`
	Total    int      `json:"total" doc:"The findings whose count would fall."`
	Findings []Fall   `json:"findings" doc:"Up to 1,000 of the findings whose count would fall, highest count first."`
	Raised   int      `json:"raised" doc:"The findings whose count or open count would rise, as when a retraction or a resolve is withdrawn."`
	Misdated Misdated `json:"misdated,omitzero" doc:"For a void: what the agent made in the span, but dated outside it. The other figures include those that it names."`
	View
}

// Misdated is what an agent made in a span of time, but dated outside it. Only the agent's own node can tell.
type Misdated struct {
	Named        []NamedClaim `json:"named,omitempty" doc:"The claims that this node signed in the span, or after the claim. The void names each."`
	Uncovered    int          `json:"uncovered,omitzero" doc:"The claims that may have been made then, and are not covered."`
	UncoveredIDs []string     `json:"uncovered_ids,omitempty" doc:"Up to 100 of those."`
	Doubts       []string     `json:"doubts,omitempty" doc:"Each reason why the void may leave something, in a phrase for people."`
	Claims       int          `json:"claims,omitzero" doc:"Only a node of 0.5.0 gives it: how many claims it would name."`
	Spans        any          `json:"spans,omitempty" doc:"Ignore it. Beside named it is a sentence, so that a program of 0.5.0, which expects a list here, fails and does not leave those claims in silence."`
}

// NamedClaim is a claim that a void names.
type NamedClaim struct {
	ID string    `json:"id"`
	At time.Time `json:"at"`
}

// Span is the times from Since up to, but not including, Until.
type Span struct {
	Since time.Time `json:"since"`
	Until time.Time `json:"until"`
}

// Fall is a finding, and the lower count that it would have.
type Fall struct {
	Finding
	CountAfter int `json:"count_after"`
}

// PreviewVoid says what voiding what an agent dated or made in [since, until) would do. It changes nothing.
func (c *Client) PreviewVoid(ctx context.Context, agent string, since, until time.Time) (Falls, error) {
	falls, err := preview[Falls](ctx, c, "void", params{}.text("agent", agent).time("since", since).time("until", until))
	falls.Misdated.Spans = nil
	return falls, err
}

// PreviewVoidAfter is PreviewVoid for what an agent published after a claim.
func (c *Client) PreviewVoidAfter(ctx context.Context, agent, claim string) (Falls, error) {
	return preview[Falls](ctx, c, "void", params{}.text("agent", agent).text("after", claim))
}

// PreviewRevokeAgent says what revoking an agent would do. It changes nothing.
func (c *Client) PreviewRevokeAgent(ctx context.Context, agent string) (Falls, error) {
	return preview[Falls](ctx, c, "revoke", params{}.text("agent", agent))
}

// PreviewRevokeNode says what revoking a node would do. It changes nothing.
func (c *Client) PreviewRevokeNode(ctx context.Context, node string) (Falls, error) {
	return preview[Falls](ctx, c, "revoke", params{}.text("node", node))
}

// Retention is a policy of what a lab keeps.
type Retention struct {
	Claims        int
	AtLeast, Step time.Duration
	KeepCount     int
	// Grace is how long the policy waits before its first drop, and how long a drop waits for an absent node.
	Grace time.Duration
	// KeepVerdict is a verdict whose sightings are kept until the far horizon, whatever their count, or "".
	KeepVerdict string
	Bound
}

// Bound is the part of a policy that makes a store level off. The zero value is none.
type Bound struct {
	Total     int  `json:"total,omitzero" doc:"About this many claims are kept in all."`
	Witnesses int  `json:"witnesses,omitzero" doc:"How many witnesses the total leaves to a finding that is still reported."`
	Reach     bool `json:"reach,omitzero" doc:"A relay or a derivation is refused if it has an ancestor from before the horizon."`
}

// Policy is the Retention that a lab follows. Its lengths of time are as time.ParseDuration reads them.
type Policy struct {
	Claims    int       `json:"claims" doc:"This many of the newest claims are kept."`
	AtLeast   string    `json:"at_least" doc:"All claims that are younger than this are kept, such as 24h0m0s."`
	KeepCount int       `json:"keep_count" doc:"The findings with at least this count are kept; 0 keeps none for its count."`
	Step      string    `json:"step" doc:"What the horizon is a multiple of."`
	Grace     string    `json:"grace" doc:"How long a new policy waits before its first drop, and a drop waits for an absent node."`
	Now       bool      `json:"now,omitzero" doc:"It was signed with --now, and so began to drop at once."`
	SignedAt  time.Time `json:"signed_at"`

	KeepVerdict string `json:"keep_verdict,omitzero" doc:"The sightings with this verdict are kept until the far horizon, whatever their count."`
	Bound
}

// Retention returns the policy's values.
func (p Policy) Retention() (Retention, error) {
	atLeast, atLeastErr := time.ParseDuration(p.AtLeast)
	step, stepErr := time.ParseDuration(p.Step)
	grace, graceErr := time.ParseDuration(p.Grace)
	return Retention{p.Claims, atLeast, step, p.KeepCount, grace, p.KeepVerdict, p.Bound}, errors.Join(atLeastErr, stepErr, graceErr)
}

// Expiry is what a policy would let go from one node.
type Expiry struct {
	Horizon *time.Time `json:"horizon" doc:"Null if nothing would go."`
	Claims  uint64     `json:"claims" doc:"The claims that would go."`
	Bytes   uint64     `json:"bytes" doc:"The size of the claims that would go."`
	Kept    uint64     `json:"kept" doc:"The claims that would stay."`
	KeptOld uint64     `json:"kept_old" doc:"The claims from before the horizon that would stay."`
	Holders []Holder   `json:"holders" doc:"The claims that keep the most old ones, most first."`

	KeptNow      uint64 `json:"kept_now" doc:"The claims that the present policy keeps: all, if there is none."`
	NewlyDropped uint64 `json:"newly_dropped" doc:"Those of kept_now that would go."`

	FarHorizon *time.Time `json:"far_horizon,omitempty" doc:"With a total, the time before which no finding would be kept for its count."`
	LevelsOff  bool       `json:"levels_off" doc:"The store would stop growing, but for what retractions and voids keep."`
	Needs      []string   `json:"needs,omitempty" doc:"The values that the policy lacks to level off: total, reach or both."`

	OldClaimsPerDay uint64     `json:"old_claims_per_day" doc:"How fast the older claims that stay are growing."`
	OldBytesPerDay  uint64     `json:"old_bytes_per_day" doc:"The disk that old_claims_per_day take."`
	DiskFullAt      *time.Time `json:"disk_full_at" doc:"When the older claims that stay would fill this node's disk; null if not within a century."`
	View
}

// Holder is a claim that keeps claims from before the horizon, because it rests on them.
type Holder struct {
	ID      string `json:"id"`
	Agent   string `json:"agent"`
	Subject string `json:"subject"`
	Holds   uint64 `json:"holds" doc:"How many old claims it keeps."`
}

// PreviewRetain says what a policy would let go. It changes nothing.
func (c *Client) PreviewRetain(ctx context.Context, r Retention) (Expiry, error) {
	query := params{}.number("claims", r.Claims).text("keep_count", strconv.Itoa(r.KeepCount)).
		text("at_least", r.AtLeast.String()).text("step", r.Step.String()).text("grace", r.Grace.String())
	// A value that is left out is the present policy's.
	status, err := c.Status(ctx)
	if err != nil {
		return Expiry{}, err
	}
	if r.Bound != (Bound{}) || status.Policy != nil && status.Policy.Bound != (Bound{}) {
		query.text("total", strconv.Itoa(r.Total)).text("witnesses", strconv.Itoa(r.Witnesses)).text("reach", strconv.FormatBool(r.Reach))
	}
	if r.KeepVerdict != "" {
		query.text("keep_verdict", r.KeepVerdict)
	} else if status.Policy != nil && status.Policy.KeepVerdict != "" {
		query.text("keep_no_verdict", "true")
	}
	return preview[Expiry](ctx, c, "retain", query)
}
