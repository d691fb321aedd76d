package httpapi

// Kinds of claim.
const (
	Observe = "observe"
	Relay   = "relay"
	Derive  = "derive"
	Retract = "retract"
	Resolve = "resolve"
)

// Values of a claim's status.
const (
	Stored   = "stored"
	Local    = "local"
	Pending  = "pending"
	Accepted = "accepted"
	Refused  = "refused"
)

// Values of a claim's withdrawn_by.
const (
	ByRetraction = "retraction"
	ByVoid       = "void"
	ByRoots      = "roots"
)

// Version6 is the feature level from which a claim can have a report and a key, and a retraction goes by its own time.
const Version6 = 3

// Values of a node's state.
const (
	Ready      = "ready"
	CatchingUp = "catching_up"
)

// Evidence is one item of a claim's evidence.
type Evidence struct {
	URI    string `json:"uri,omitempty"`
	SHA256 string `json:"sha256,omitempty"`
}

// Request is the body of a publish.
type Request struct {
	Kind       string     `json:"kind,omitempty"`
	Parents    []string   `json:"parents,omitempty"`
	Subject    string     `json:"subject,omitempty"`
	Verdict    string     `json:"verdict,omitempty"`
	Body       string     `json:"body,omitempty"`
	Evidence   []Evidence `json:"evidence,omitempty"`
	Confidence *float64   `json:"confidence,omitempty"`
	Drop       []string   `json:"drop,omitempty"`
	Run        string     `json:"run,omitempty"`
	Report     string     `json:"report,omitempty"`
	Key        string     `json:"key,omitempty"`
	About      []string   `json:"about,omitempty"`
	At         string     `json:"at,omitempty"`
	DefaultAt  string     `json:"default_at,omitempty"`
	SameAs     string     `json:"same_as,omitempty"`
	BuiltAt    string     `json:"built_at,omitempty"`
	Copy       bool       `json:"copy,omitempty"`
}

// Claim is a claim as a node shows it. Count is nil where the node gave none.
type Claim struct {
	ID          string     `json:"id,omitempty"`
	Status      string     `json:"status,omitempty"`
	Missing     []string   `json:"missing,omitempty"`
	Copies      int        `json:"copies,omitempty"`
	Kind        string     `json:"kind,omitempty"`
	Agent       string     `json:"agent,omitempty"`
	At          string     `json:"at,omitempty"`
	Parents     []string   `json:"parents,omitempty"`
	Source      string     `json:"source,omitempty"`
	AssertedBy  string     `json:"asserted_by,omitempty"`
	ObservedAt  string     `json:"observed_at,omitempty"`
	DerivedFrom []string   `json:"derived_from,omitempty"`
	Subject     string     `json:"subject,omitempty"`
	Verdict     string     `json:"verdict,omitempty"`
	Body        string     `json:"body,omitempty"`
	Evidence    []Evidence `json:"evidence,omitempty"`
	Confidence  *float64   `json:"confidence,omitempty"`
	Run         string     `json:"run,omitempty"`
	Report      string     `json:"report,omitempty"`
	Key         string     `json:"key,omitempty"`
	About       []string   `json:"about,omitempty"`
	SameAs      string     `json:"same_as,omitempty"`
	BuiltAt     string     `json:"built_at,omitempty"`
	Copy        bool       `json:"copy,omitempty"`
	Stands      *bool      `json:"stands,omitempty"`
	Why         string     `json:"why,omitempty"`
	Retracted   bool       `json:"retracted,omitempty"`
	WithdrawnBy string     `json:"withdrawn_by,omitempty"`
	Withheld    bool       `json:"withheld,omitempty"`
	Count       *int       `json:"count,omitempty"`
	Finding     string     `json:"finding,omitempty"`
}

// Witness is one claim that stands for its origin.
type Witness struct {
	Origin string `json:"origin"`
	ID     string `json:"id"`
}

// Finding is one statement and its numbers.
type Finding struct {
	ID         string    `json:"id"`
	Subject    string    `json:"subject"`
	Verdict    string    `json:"verdict,omitempty"`
	Body       string    `json:"body,omitempty"`
	Count      int       `json:"count"`
	OpenCount  *int      `json:"open_count,omitempty"`
	ResolvedAt string    `json:"resolved_at,omitempty"`
	ResolvedBy string    `json:"resolved_by,omitempty"`
	Cited      int       `json:"cited"`
	Claims     int       `json:"claims"`
	Nodes      int       `json:"nodes"`
	FirstAt    string    `json:"first_at,omitempty"`
	LastAt     string    `json:"last_at,omitempty"`
	Fell       bool      `json:"fell,omitempty"`
	Witnesses  []Witness `json:"witnesses,omitempty"`

	SameAs          string `json:"same_as,omitempty"`
	Holds           bool   `json:"holds,omitempty"`
	JoinedCount     *int   `json:"joined_count,omitempty"`
	JoinedOpenCount int    `json:"joined_open_count,omitempty"`
}

// Page is one page of a list of claims or findings.
type Page struct {
	Claims   []Claim   `json:"claims"`
	Findings []Finding `json:"findings"`
	Next     string    `json:"next"`
}

// Roots is the reply of /v1/claims/{id}/roots.
type Roots struct {
	Count     int       `json:"count"`
	Roots     int       `json:"roots"`
	Standing  int       `json:"standing"`
	Witnesses []Witness `json:"witnesses"`
}

// Comparison is the reply of /v1/compare.
type Comparison struct {
	Shared     int    `json:"shared"`
	OnlyA      int    `json:"only_a"`
	OnlyB      int    `json:"only_b"`
	NewOrigins int    `json:"new_origins"`
	Relation   string `json:"relation"`
}

// Block is a claim as it is signed.
type Block struct {
	ID        string `json:"id"`
	Payload   []byte `json:"payload"`
	Signature []byte `json:"signature"`
}

// Status is the reply of /v1/status.
type Status struct {
	Node          string `json:"node"`
	Version       string `json:"version,omitempty"`
	State         string `json:"state"`
	Reason        string `json:"reason,omitempty"`
	Claims        int    `json:"claims"`
	Pending       int    `json:"pending"`
	Stranded      int    `json:"stranded,omitempty"`
	Digest        string `json:"digest"`
	Connected     int    `json:"connected"`
	Roster        int    `json:"roster"`
	Horizon       string `json:"horizon,omitempty"`
	FarHorizon    string `json:"far_horizon,omitempty"`
	FeatureLevel  int    `json:"feature_level,omitempty"`
	Uplink        string `json:"uplink,omitempty"`
	SecondUplink  string `json:"second_uplink,omitempty"`
	BytesSent     int64  `json:"peer_bytes_sent"`
	BytesReceived int64  `json:"peer_bytes_received"`
}
