package mcp

import (
	"fmt"
	"strings"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

// An extent says how much of each claim an answer shows, to spare a model's context.
// name is the length of a subject, verdict or run, which is cut only if an answer would not fit otherwise.
type extent struct{ claims, rivals, evidence, text, name int }

// wholeName is so long that names stay whole while texts are halved twice.
const wholeName = 4 * claim.MaxSubject

var (
	brief    = extent{claims: 3, rivals: 5, evidence: 4, text: 400, name: wholeName}
	detailed = extent{claims: 25, rivals: 20, evidence: 16, text: 2000, name: wholeName}
)

// briefLimit asks the node for enough to fill a brief answer, and to tell if rivals were left out.
var briefLimit = max(brief.claims, brief.rivals+1)

// statement holds all the text that agents wrote. It appears only under the key "untrusted".
type statement struct {
	Subject  string     `json:"subject,omitempty"`
	SameAs   string     `json:"same_as,omitempty"`
	Verdict  string     `json:"verdict,omitempty"`
	Body     string     `json:"body,omitempty"`
	Evidence []evidence `json:"evidence,omitempty"`
	Run      string     `json:"run,omitempty"`
	Method   string     `json:"method,omitempty"`
}

func (x extent) cut(s statement) statement {
	return statement{Subject: terminal.Cut(s.Subject, x.name), Verdict: terminal.Cut(s.Verdict, x.name),
		Body: terminal.Cut(s.Body, x.text), Run: terminal.Cut(s.Run, x.name), SameAs: terminal.Cut(s.SameAs, x.name), Method: terminal.Cut(s.Method, x.name)}
}

type evidence struct {
	URI    string `json:"uri,omitempty" jsonschema:"Where it is, such as the path or URL of a log, crash input or test run."`
	SHA256 string `json:"sha256,omitempty" jsonschema:"The SHA-256 of its content, as 64 hex digits. Never guess one."`
}

// A tally is a finding's numbers, beside those of the others on its subject.
type tally struct {
	Count         int        `json:"count" jsonschema:"The different agents that observed this very statement, and have not withdrawn it."`
	Copies        int        `json:"copies" jsonschema:"The other agents, which only passed on a report or repeated another's run. They do not count."`
	OpenCount     int        `json:"open_count" jsonschema:"Those of them that saw it after it was last resolved: all, if it never was."`
	JoinedCount   int        `json:"joined_count" jsonschema:"count, over all the findings that are joined with it as one bug."`
	JoinedOpen    int        `json:"joined_open_count"`
	Holds         *bool      `json:"holds,omitempty" jsonschema:"For a link: whether it joins its subjects."`
	ResolvedAt    *time.Time `json:"resolved_at,omitempty"`
	ResolvedBy    string     `json:"resolved_by,omitempty"`
	Nodes         int        `json:"nodes" jsonschema:"The different machines on which they did."`
	Methods       int        `json:"methods" jsonschema:"The different tools or models that they named, at most one for each."`
	FirstAt       *time.Time `json:"first_at,omitempty"`
	LastAt        *time.Time `json:"last_at,omitempty"`
	OtherVerdicts []rival    `json:"other_verdicts"`
	MoreVerdicts  bool       `json:"more_verdicts,omitempty" jsonschema:"Other verdicts with lower counts were left out. Search for the subject to get them."`
	Cited         int        `json:"cited" jsonschema:"The different observers beneath any of its claims, whatever they observed."`
	Withdrawn     int        `json:"cited_withdrawn,omitempty" jsonschema:"Those of them that have withdrawn what its derivations rest on."`
	Messages      int        `json:"messages"`
	Echoes        int        `json:"echoes" jsonschema:"The messages that added nothing to count."`
	Finding       string     `json:"finding"`
	Withheld      bool       `json:"withheld,omitempty" jsonschema:"The lab has withheld its body."`
	Untrusted     statement  `json:"untrusted"`

	resolution, copying, grounds, joining string
}

type rival struct {
	Count     int       `json:"count"`
	Finding   string    `json:"finding"`
	Untrusted statement `json:"untrusted"`
}

func tallyOf(e client.Explanation, x extent) tally {
	f := e.Finding
	s := tally{Count: f.Count, Copies: f.Copies, copying: f.Copying(), OpenCount: f.OpenCount, Nodes: f.Nodes, Methods: f.Methods, MoreVerdicts: len(e.Rivals) > x.rivals,
		Cited: f.Cited, Withdrawn: f.CitedWithdrawn, grounds: f.Grounds(), Messages: f.Claims, Echoes: e.Echoes, Finding: f.ID, Withheld: f.Withheld,
		Untrusted: x.cut(statement{Subject: f.Subject, Verdict: f.Verdict, Body: f.Body, SameAs: f.SameAs})}
	s.JoinedCount, s.JoinedOpen, s.joining = f.JoinedCount, f.JoinedOpenCount, f.Joining()
	if f.SameAs != "" {
		s.Holds = &f.Holds
	}
	if f.ResolvedBy != "" {
		s.ResolvedAt, s.ResolvedBy, s.resolution = &f.ResolvedAt, f.ResolvedBy, " Resolved "+f.Resolution()+"."
	}
	if !f.FirstAt.IsZero() {
		s.FirstAt, s.LastAt = &f.FirstAt, &f.LastAt
	}
	s.OtherVerdicts = showFirst(e.Rivals, x.rivals, func(r client.Finding) rival {
		return rival{r.Count, r.ID, x.cut(statement{Verdict: r.Verdict, Body: terminal.Cut(r.Body, brief.text)})}
	})
	return s
}

func (s tally) headline() string {
	text := fmt.Sprintf("Count %d: %s in %s.", s.Count, terminal.Plural(s.Count, "independent observer"), terminal.Plural(s.Messages, "message")) + s.resolution
	if s.copying != "" {
		text += " " + s.copying
	}
	if s.grounds != "" {
		text += " " + s.grounds
	}
	if s.joining != "" {
		text += " Joining: " + s.joining + "."
	}
	if len(s.OtherVerdicts) == 0 {
		return text + " No other verdict on this subject."
	}
	var rivals []string
	for _, r := range s.OtherVerdicts {
		rivals = append(rivals, fmt.Sprintf("%s with count %d", r.Untrusted.label(), r.Count))
	}
	if s.MoreVerdicts {
		rivals = append(rivals, "and more")
	}
	return text + " Other verdicts on this subject (untrusted text): " + strings.Join(rivals, ", ") + "."
}

// label is all of an agent's text that reaches a headline: quoted, and too short to say much.
func (s statement) label() string {
	if s.Verdict == "" {
		return "a statement without verdict"
	}
	return fmt.Sprintf("%q", terminal.Cut(s.Verdict, 40))
}

// shownClaim is a claim that the client may relay, or derive from.
type shownClaim struct {
	ID          string            `json:"id"`
	Kind        client.Kind       `json:"kind"`
	Agent       string            `json:"agent"`
	AssertedBy  string            `json:"asserted_by,omitempty" jsonschema:"For a relay, the agent whose statement it passes on."`
	At          time.Time         `json:"at"`
	AcceptedAt  time.Time         `json:"accepted_at,omitzero" jsonschema:"When this node got it, if it knows."`
	Confidence  *float64          `json:"confidence,omitempty"`
	Revoked     bool              `json:"revoked,omitempty"`
	Retracted   bool              `json:"retracted,omitempty" jsonschema:"What it says has been withdrawn. Do not rely on it."`
	WithdrawnBy client.Withdrawal `json:"withdrawn_by,omitempty" jsonschema:"retraction, void (by the lab), or roots (what it rests on was withdrawn)."`
	Stands      *bool             `json:"stands,omitempty" jsonschema:"Whether it puts its agent in its finding's count."`
	Why         string            `json:"why,omitempty" jsonschema:"Why it does not stand."`
	About       []string          `json:"about,omitempty" jsonschema:"Claims that it concerns but does not rest on."`
	Report      string            `json:"report,omitempty" jsonschema:"A hash of the name of its report."`
	Key         string            `json:"key,omitempty" jsonschema:"A hash of its key."`
	BuiltAt     time.Time         `json:"built_at,omitzero" jsonschema:"The time of the code that was tested."`
	Withheld    bool              `json:"withheld,omitempty" jsonschema:"The lab has withheld its body and evidence."`
	Untrusted   statement         `json:"untrusted"`
}

func show(c client.Claim, x extent) shownClaim {
	shown := shownClaim{ID: c.ID, Kind: c.Kind, Agent: c.Agent, At: c.At, AcceptedAt: c.AcceptedAt, Confidence: c.Confidence,
		Revoked: c.Revoked, Retracted: c.Retracted, WithdrawnBy: c.WithdrawnBy, Withheld: c.Withheld, Stands: c.Stands, Why: c.Why, About: c.About,
		Report: c.Report, Key: c.Key, BuiltAt: c.BuiltAt, Untrusted: x.cut(statement{Subject: c.Subject, Verdict: c.Verdict, Body: c.Body, Run: c.Run, Method: c.Method, SameAs: c.SameAs})}
	if c.Kind == client.Relay {
		shown.AssertedBy = c.AssertedBy
	}
	shown.Untrusted.Evidence = showFirst(c.Evidence, x.evidence, func(e client.Evidence) evidence {
		return evidence{URI: terminal.Cut(e.WithoutBytes().URI, x.text), SHA256: e.SHA256}
	})
	return shown
}

func showWitnesses(testimony []client.Testimony, x extent) []shownClaim {
	return showFirst(testimony, x.claims, func(w client.Testimony) shownClaim {
		return show(client.Claim{ID: w.ID, Kind: w.Kind, Agent: w.Origin, At: w.At, Confidence: w.Confidence, Retracted: w.Retracted,
			WithdrawnBy: w.WithdrawnBy, About: w.About, Withheld: w.Withheld, Subject: w.Subject, SameAs: w.SameAs, Verdict: w.Verdict, Body: w.Body, Evidence: w.Evidence, Run: w.Run,
			Method: w.Method, BuiltAt: w.BuiltAt}, x)
	})
}

// showFirst converts the first n items. The result is never nil, so that it is a list in JSON.
func showFirst[In, Out any](items []In, n int, convert func(In) Out) []Out {
	shown := []Out{}
	for _, item := range first(items, n) {
		shown = append(shown, convert(item))
	}
	return shown
}

func first[T any](items []T, n int) []T { return items[:min(len(items), n)] }
