package client

import (
	"context"
	"time"
)

// Explanation says why a finding or a claim has the count that it has.
type Explanation struct {
	Finding Finding `json:"finding"`
	// Claim is set when a claim was explained. The numbers and witnesses are then the claim's.
	Claim             *Claim           `json:"claim,omitempty"`
	Count             int              `json:"count"`
	Standing          int              `json:"standing" doc:"The counted origins with a root that was not withdrawn. For a finding it equals count."`
	OwnEvidence       int              `json:"own_evidence" doc:"The counted origins that gave some evidence which no earlier origin gave."`
	Witnesses         []Testimony      `json:"witnesses" doc:"One claim for each counted origin."`
	SeenSince         []Testimony      `json:"seen_since,omitempty" doc:"For a resolved finding or group, the latest claim of each origin in its joined_open_count. One from before the resolve is open since that does not cover it."`
	SharedEvidence    []SharedEvidence `json:"shared_evidence" doc:"Evidence that more than one witness gave, in any of its observations."`
	Uncounted         []Uncounted      `json:"uncounted" doc:"The origins that made the finding's statement, and have no standing claim in it."`
	Changed           []ChangedVerdict `json:"changed" doc:"The witnesses that have since given the subject another verdict, unless they concluded one of the two from the other."`
	Echoes            int              `json:"echoes" doc:"The finding's messages that added no origin to its count."`
	Rivals            []Finding        `json:"rivals" doc:"Other findings on the same subject, highest count first."`
	Similar           []Finding        `json:"similar" doc:"Findings whose subject differs only in letter case or old spelling, highest count first."`
	Members           []Finding        `json:"members,omitempty" doc:"The findings that it is joined with, and itself, oldest first."`
	JoinedRivals      []Finding        `json:"joined_rivals,omitempty" doc:"Findings with another verdict on the other subjects of its group, highest count first."`
	Joined            *JoinedWitnesses `json:"joined,omitempty" doc:"For a finding that is joined: why its group has its joined_count."`
	Resolve           *Claim           `json:"resolve,omitempty" doc:"For a resolved finding or group, the latest resolve."`
	Concerning        []Finding        `json:"concerning,omitempty" doc:"For a finding: the others that have a claim about it, its members or its rivals, such as tested patches. Highest count first."`
	ConcerningPartial bool             `json:"concerning_partial,omitzero" doc:"Those have over 128 claims, and what names only one that is not quoted here may be missing from concerning. A list of claims by about has all."`
	Links             []Link           `json:"links,omitempty" doc:"The links that join its subject's group, and then those of its subject that do not hold yet."`
	GroupTooLarge     bool             `json:"group_too_large,omitzero" doc:"Links connect more than 256 subjects, so none of them is joined."`
	Alike             []Finding        `json:"alike,omitempty" doc:"Up to 10 findings with its verdict that are not joined with it, and whose subjects differ only in a line or a caller."`
	More              bool             `json:"more,omitzero" doc:"A list was cut, at limit items or 4 MiB. The counts are still exact."`
	View
}

// JoinedWitnesses is the witnesses of a group's findings, taken as one finding's.
type JoinedWitnesses struct {
	Witnesses      []Testimony      `json:"witnesses" doc:"One claim for each origin in joined_count."`
	Uncounted      []Uncounted      `json:"uncounted"`
	Changed        []ChangedVerdict `json:"changed" doc:"The witnesses that have since given any of its subjects another verdict."`
	OwnEvidence    *int             `json:"own_evidence,omitempty" doc:"Absent if the group is too large to compare it all. shared_evidence is then among the listed claims."`
	SharedEvidence []SharedEvidence `json:"shared_evidence"`
}

// Testimony is a witness with what it observed.
type Testimony struct {
	Witness
	Kind        Kind       `json:"kind" enum:"observe,derive"`
	Node        string     `json:"node" doc:"The node on which it was signed."`
	At          time.Time  `json:"at"`
	Subject     string     `json:"subject"`
	SameAs      string     `json:"same_as,omitempty"`
	Verdict     string     `json:"verdict"`
	Body        string     `json:"body"`
	Evidence    []Evidence `json:"evidence"`
	Confidence  *float64   `json:"confidence,omitempty"`
	Run         string     `json:"run,omitempty"`
	Method      string     `json:"method,omitempty" doc:"Among a finding's witnesses it is the method that the origin counts towards, which may be that of a later claim."`
	BuiltAt     time.Time  `json:"built_at,omitzero"`
	About       []string   `json:"about,omitempty"`
	Retracted   bool       `json:"retracted,omitzero" doc:"Only beneath a claim, whose count keeps withdrawn roots."`
	WithdrawnBy Withdrawal `json:"withdrawn_by,omitempty" enum:"retraction,void,roots"`
	Copied      bool       `json:"copied,omitzero" doc:"Only beneath a claim: another origin reported its run first."`
	Withheld    bool       `json:"withheld,omitzero"`
}

// SharedEvidence is one URI or one hash, and the origins that all gave it.
type SharedEvidence struct {
	Evidence
	Origins  []string `json:"origins"`
	Withheld bool     `json:"withheld,omitzero" doc:"The authority has withheld it, so neither uri nor sha256 is given."`
}

// Reason says why an origin's claim does not stand.
type Reason string

// The reasons for which a claim does not stand.
const (
	Retracted Reason = "retracted"
	Voided    Reason = "voided"
	Revoked   Reason = "revoked"
	Copied    Reason = "copied"
	// The rest apply only to derivations.
	Borrowed       Reason = "borrowed"
	TooManyRuns    Reason = "too_many_runs"
	RootsWithdrawn Reason = "roots_withdrawn"
)

// Uncounted is an origin that adds nothing to a finding's count, with its latest claim there.
type Uncounted struct {
	Witness
	Reason Reason `json:"reason" enum:"retracted,voided,revoked,copied,borrowed,too_many_runs,roots_withdrawn"`
	By     string `json:"by,omitempty" doc:"The id of the retraction, or of the claim whose run it copies."`
	CopyOf string `json:"copy_of,omitempty" doc:"The origin whose run it copies. Absent if it only says that it is a copy."`
	Body   string `json:"body,omitempty" doc:"What the retraction says."`
}

// ChangedVerdict is a witness's later claim in another finding on the same subject.
type ChangedVerdict struct {
	Witness
	At      time.Time `json:"at"`
	Finding string    `json:"finding"`
	Verdict string    `json:"verdict"`
}

// ExplainFinding says why a finding has its count.
func (c *Client) ExplainFinding(ctx context.Context, id string) (Explanation, error) {
	return c.explain(ctx, findingPath(id), 0)
}

// ExplainClaim says why a claim has its count.
func (c *Client) ExplainClaim(ctx context.Context, id string) (Explanation, error) {
	return c.explain(ctx, claimPath(id), 0)
}

// Explain is ExplainClaim or ExplainFinding, whichever the form of id calls for.
func (c *Client) Explain(ctx context.Context, id string) (Explanation, error) {
	return c.ExplainBriefly(ctx, id, 0)
}

// ExplainBriefly is Explain with at most limit witnesses and limit rivals, which
// costs little however high the count. Zero is the node's own limit.
func (c *Client) ExplainBriefly(ctx context.Context, id string, limit int) (Explanation, error) {
	if isClaimID(id) {
		return c.explain(ctx, claimPath(id), limit)
	}
	return c.explain(ctx, findingPath(id), limit)
}

func (c *Client) explain(ctx context.Context, path string, limit int) (Explanation, error) {
	return read[Explanation](ctx, c, path+"/explain", params{}.number("limit", limit))
}
