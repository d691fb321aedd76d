package client

import "time"

// Kind says how an agent came by a claim.
type Kind string

// The kinds of claim. Only an observation is a root.
const (
	Observe Kind = "observe"
	Relay   Kind = "relay"
	Derive  Kind = "derive"
	Retract Kind = "retract"
	Resolve Kind = "resolve"
)

// ClaimStatus says what a node promises about a claim.
type ClaimStatus string

const (
	// Stored answers a publish: the claim and its ancestors are flushed on two nodes.
	Stored ClaimStatus = "stored"
	// Local answers a publish: the claim is flushed on this node, and no peer has confirmed it.
	Local ClaimStatus = "local"
	// Pending means flushed on this node, but waiting for ancestors. It has no count.
	Pending ClaimStatus = "pending"
	// Accepted answers a read or an import: the claim and all its ancestors are held and verified.
	Accepted ClaimStatus = "accepted"
	// Refused answers one item of a batch or an import. Nothing is promised.
	Refused ClaimStatus = "refused"
)

// MaxBatch is the most claims in one batch, and MaxLimit the most items on one page.
const (
	MaxBatch = 1000
	MaxLimit = 1000
)

// Evidence points at what a claim rests on. At least one field is set.
type Evidence struct {
	URI    string `json:"uri,omitempty" doc:"Up to 8 KiB."`
	SHA256 string `json:"sha256,omitempty" doc:"64 hex digits."`
}

// Request is a claim to publish. The token says which agent signs it.
type Request struct {
	Kind       Kind       `json:"kind" enum:"observe,relay,derive,retract,resolve" doc:"Required, so that hearsay never becomes an observation by default."`
	Parents    []string   `json:"parents,omitempty" doc:"One id for a relay, a retraction or a resolve, 1 to 1,024 for a derive. Order and repeats do not matter. A resolve cites any observation or derivation in its finding."`
	About      []string   `json:"about,omitempty" doc:"Observations and derivations: up to 16 ids of claims or findings that it concerns but does not rest on. They need not be held, affect no count and keep nothing from expiring."`
	Finding    string     `json:"finding,omitempty" doc:"In place of subject and verdict: the id of the finding to join. In a resolve, in place of parents. One that the node does not hold is a 404."`
	Run        string     `json:"run,omitempty" doc:"Observations only, up to 256 bytes: which act of observing this reports. Copies of one run count once."`
	Report     string     `json:"report,omitempty" doc:"With run, up to 256 bytes: which of that run's reports this is, such as a file's hash. Whoever gives it as a run has a copy."`
	Copy       bool       `json:"copy,omitzero" doc:"Observations only: somebody else saw it, as with another agent's crash log. It never counts, and reopens nothing. It needs feature level 5."`
	Key        string     `json:"key,omitempty" doc:"Observations and derivations, up to 256 bytes. If the agent's earlier claim with this key, run or report in the finding is retracted or voided, this one is withdrawn."`
	Line       string     `json:"line,omitempty" doc:"Any kind but a relay, up to 256 bytes: which line of which file this is. An import gives it, to know what it has published before. It changes no count."`
	Method     string     `json:"method,omitempty" doc:"Observations and derivations: the tool or model behind it. Up to 128 bytes once trimmed, lower-cased and put in NFC. It changes no count."`
	Subject    string     `json:"subject,omitempty" doc:"Required in an observation or derivation without finding. Up to 1 KiB once trimmed and put in NFC."`
	SameAs     string     `json:"same_as,omitempty" doc:"Observations only, in place of a verdict: another subject that is the same bug. The body may say why. Either order is the same finding."`
	Verdict    string     `json:"verdict,omitempty" doc:"Up to 256 bytes once trimmed, lower-cased and put in NFC."`
	Body       string     `json:"body,omitempty" doc:"Up to 64 KiB, kept byte for byte. Required where there is no verdict or same_as. A relay has none."`
	Evidence   []Evidence `json:"evidence,omitempty" maxItems:"64" doc:"Observations and derivations: up to 64 pieces, each with a uri, a sha256 or both."`
	Confidence *float64   `json:"confidence,omitempty" minimum:"0" maximum:"1" doc:"From 0 to 1, kept to four places. A relay without one keeps its parent's."`
	Drop       []string   `json:"drop,omitempty" doc:"Relays only: confidence, body, evidence or evidence:N, where N is a position in the source's list, from 0. Dropped bodies and evidence stay dropped in later relays."`
	At         time.Time  `json:"at,omitzero" doc:"When the agent observed, relayed or derived it, to the microsecond. Default now. It must lie between 1970 and 10 minutes after the status's lab_time."`
	BuiltAt    time.Time  `json:"built_at,omitzero" doc:"Observations only: the time of the code under test, no later than at. Code from before the at of a resolve reopens nothing."`
	// DefaultAt is set to the present by the client if both times are zero, so that a retry gives the same id.
	DefaultAt time.Time `json:"default_at,omitzero" doc:"Without at: what to take as now. Unlike with at, the claim then follows its origin's retractions, or all that it retracts."`
}

// Claim is a claim with everything that it inherits resolved. A pending relay
// inherits nothing yet.
type Claim struct {
	ID           string      `json:"id"`
	Status       ClaimStatus `json:"status" enum:"stored,local,pending,accepted"`
	Kind         Kind        `json:"kind" enum:"observe,relay,derive,retract,resolve"`
	Agent        string      `json:"agent" doc:"The agent that signed it."`
	At           time.Time   `json:"at"`
	AcceptedAt   time.Time   `json:"accepted_at,omitzero" doc:"When this node accepted it, to a thousandth of its age. It differs between nodes, and is absent where it is not known."`
	Parents      []string    `json:"parents"`
	Missing      []string    `json:"missing,omitempty" doc:"The ids that a pending claim waits for."`
	Source       string      `json:"source,omitempty" doc:"The nearest claim at or beneath this one that is no relay."`
	AssertedBy   string      `json:"asserted_by,omitempty" doc:"The source's agent."`
	ObservedAt   time.Time   `json:"observed_at,omitzero" doc:"The source's at."`
	DerivedFrom  []string    `json:"derived_from" doc:"The source's parents."`
	Subject      string      `json:"subject" doc:"That of its finding."`
	SameAs       string      `json:"same_as,omitempty" doc:"In a link: the subject that is the same bug."`
	Verdict      string      `json:"verdict" doc:"That of its finding."`
	Body         string      `json:"body" doc:"The source's. Empty if it was dropped or withheld."`
	Evidence     []Evidence  `json:"evidence" doc:"The source's, less what was dropped or withheld."`
	Confidence   *float64    `json:"confidence,omitempty" doc:"The nearest one given. Absent if there is none, or it was dropped."`
	Drop         []string    `json:"drop,omitempty" doc:"What this relay itself dropped."`
	Run          string      `json:"run,omitempty" doc:"The source's."`
	Report       string      `json:"report,omitempty" doc:"The source's, as the first 32 hex digits of its SHA-256."`
	Key          string      `json:"key,omitempty" doc:"The source's, as the first 32 hex digits of its SHA-256."`
	Line         string      `json:"line,omitempty" doc:"The source's, as the first 32 hex digits of its SHA-256."`
	Method       string      `json:"method,omitempty" doc:"The source's."`
	Copy         bool        `json:"copy,omitzero" doc:"The source says that somebody else saw it."`
	BuiltAt      time.Time   `json:"built_at,omitzero" doc:"The source's."`
	AfterResolve time.Time   `json:"after_resolve,omitzero" doc:"The source's: the at of a resolve that it is later than, though a wrong clock says otherwise. Only a resolve from below feature level 5 needs it."`
	About        []string    `json:"about,omitempty" doc:"The claims and findings that the source concerns but does not rest on."`
	Retracted    bool        `json:"retracted,omitzero" doc:"Its source was withdrawn. Its count does not change."`
	WithdrawnBy  Withdrawal  `json:"withdrawn_by,omitempty" enum:"retraction,void,roots" doc:"With retracted: what withdrew it."`
	Withheld     bool        `json:"withheld,omitzero" doc:"The authority has withheld the source's body and evidence. In a finding with no verdict the other claims lose that same body, but keep their evidence."`
	Copies       int         `json:"copies,omitzero" doc:"In the reply to a publish: the disks on which it is known to be flushed, 1 or 2."`
	Hops         int         `json:"hops,omitzero" doc:"The number of relays from the source to here."`
	Revoked      bool        `json:"revoked,omitzero" doc:"It was signed under an enrolment that has been revoked."`
	// Count is nil for a pending claim, and in the reply to a publish while the node catches up.
	Count   *int   `json:"count,omitempty" doc:"The distinct origins among the observations at or beneath it."`
	Finding string `json:"finding,omitempty" doc:"The id of its finding. Absent while it is pending."`
	// Stands is nil for any kind but an observation or a derivation, and where it is not known yet.
	Stands *bool  `json:"stands,omitempty" doc:"Whether this observation or derivation puts its origin in its finding's count."`
	Reason Reason `json:"reason,omitempty" enum:"retracted,voided,revoked,copied,borrowed,too_many_runs,roots_withdrawn" doc:"If it does not stand: why, for programs."`
	Why    string `json:"why,omitempty" doc:"If it does not stand: why, and what to do instead. It quotes no agent's text."`
}

// Withdrawal says what withdrew a claim.
type Withdrawal string

// What can withdraw a claim.
const (
	ByRetraction Withdrawal = "retraction"
	ByVoid       Withdrawal = "void"
	// ByRoots is for a conclusion that has lost all its parents in some finding that it rests on.
	ByRoots Withdrawal = "roots"
)

// Result is the answer for one item of a batch: a claim, or Status Refused and an Error.
type Result struct {
	Claim
	Error *Problem `json:"error,omitempty"`
}

// ClaimPage is one page of claims. Next is empty on the last.
type ClaimPage struct {
	Claims []Claim `json:"claims"`
	Next   string  `json:"next,omitempty"`
	// Covered is set by FirstClaims, to the least View of any page.
	Covered View `json:"-"`
}

// IDPage is one page of accepted ids, in order. Next is empty on the last.
type IDPage struct {
	IDs  []string `json:"ids"`
	Next string   `json:"next,omitempty"`
}

// Block is a claim as it was signed.
type Block struct {
	ID        string `json:"id"`
	Payload   []byte `json:"payload"`
	Signature []byte `json:"signature"`
}

// ImportResult is the answer for one line of an import.
type ImportResult struct {
	ID      string      `json:"id"`
	Status  ClaimStatus `json:"status" enum:"accepted,pending,refused"`
	Line    int         `json:"line" doc:"The line of the request, from 1."`
	Missing []string    `json:"missing,omitempty"`
	Error   *Problem    `json:"error,omitempty"`
}

// Witness is one observation by a counted origin.
type Witness struct {
	Origin string `json:"origin"`
	ID     string `json:"id"`
}

// Roots describes the observations at or beneath a claim.
type Roots struct {
	Count     int       `json:"count"`
	Standing  int       `json:"standing" doc:"The counted origins with a root that was not withdrawn."`
	Roots     int       `json:"roots" doc:"The exact number of observations at or beneath the claim."`
	Witnesses []Witness `json:"witnesses" doc:"One for each counted origin."`
}

// Relation says in one word what one claim adds to another.
type Relation string

// A comparison has the first of these that fits.
const (
	Echo        Relation = "echo"
	SameOrigin  Relation = "same_origin"
	Independent Relation = "independent"
	Overlapping Relation = "overlapping"
)

// Comparison is what claim b adds to claim a. Shared, OnlyA and OnlyB count roots.
type Comparison struct {
	Shared     int      `json:"shared" doc:"The observations beneath both claims."`
	OnlyA      int      `json:"only_a" doc:"The observations beneath a alone."`
	OnlyB      int      `json:"only_b" doc:"The observations beneath b alone."`
	NewOrigins int      `json:"new_origins" doc:"The origins that b counts and a does not."`
	Relation   Relation `json:"relation" enum:"echo,same_origin,independent,overlapping" doc:"The first that holds of echo (only_b is 0), same_origin (new_origins is 0), independent (shared is 0) and overlapping."`
	Copied     int      `json:"copied" doc:"Those of only_b that are copies, or whose run is beneath a too; relation ignores both. It is -1 where over 10,000 roots lie beneath the two."`
}

// NotCompared is the Copied of claims with too many roots for their runs to be compared.
const NotCompared = -1

// FeedEvent announces one claim as a node accepts it.
type FeedEvent struct {
	ID    string `json:"id"`
	Count int    `json:"count"`
}
