package mcpserver

import (
	"fmt"
	"strings"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/terminal"
)

// An extent says how much of each claim an answer shows, to spare a model's context.
type extent struct{ claims, rivals, evidence, text int }

var (
	brief    = extent{claims: 3, rivals: 5, evidence: 4, text: 400}
	detailed = extent{claims: 25, rivals: 20, evidence: 16, text: 2000}
	whole    = extent{evidence: claim.MaxEvidence, text: claim.MaxBody}
)

// briefLimit asks the node for enough to fill a brief answer, and to tell if rivals were left out.
var briefLimit = max(brief.claims, brief.rivals+1)

// statement holds all the text that agents wrote. It appears only under the key "untrusted".
type statement struct {
	Subject  string     `json:"subject,omitempty"`
	Verdict  string     `json:"verdict,omitempty"`
	Body     string     `json:"body,omitempty"`
	Evidence []evidence `json:"evidence,omitempty"`
}

type evidence struct {
	URI    string `json:"uri,omitempty" jsonschema:"Where it is, such as the path or URL of a log, crash input or test run."`
	SHA256 string `json:"sha256,omitempty" jsonschema:"The SHA-256 of its content, as 64 hex digits. Never guess one."`
}

// standing is where a finding stands among the others on its subject.
type standing struct {
	Count         int       `json:"count" jsonschema:"The different agents that observed this very statement."`
	OtherVerdicts []rival   `json:"other_verdicts"`
	MoreVerdicts  bool      `json:"more_verdicts,omitempty" jsonschema:"Other verdicts with lower counts were left out."`
	Cited         int       `json:"cited" jsonschema:"The different observers beneath any of its claims, whatever they observed."`
	Messages      int       `json:"messages"`
	Echoes        int       `json:"echoes" jsonschema:"The messages that added nothing to count."`
	Finding       string    `json:"finding"`
	Untrusted     statement `json:"untrusted"`
}

type rival struct {
	Count     int       `json:"count"`
	Finding   string    `json:"finding"`
	Untrusted statement `json:"untrusted"`
}

func standingOf(e client.Explanation, x extent) standing {
	f := e.Finding
	s := standing{Count: f.Count, OtherVerdicts: []rival{}, MoreVerdicts: len(e.Rivals) > x.rivals,
		Cited: f.Cited, Messages: f.Claims, Echoes: e.Echoes, Finding: f.ID,
		Untrusted: statement{Subject: f.Subject, Verdict: f.Verdict, Body: terminal.Cut(f.Body, x.text)}}
	for _, r := range first(e.Rivals, x.rivals) {
		s.OtherVerdicts = append(s.OtherVerdicts, rival{r.Count, r.ID, statement{Verdict: r.Verdict, Body: terminal.Cut(r.Body, brief.text)}})
	}
	return s
}

func (s standing) headline() string {
	text := fmt.Sprintf("Count %d: %s in %s.", s.Count, terminal.Plural(s.Count, "independent observer"), terminal.Plural(s.Messages, "message"))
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
	ID         string      `json:"id"`
	Kind       client.Kind `json:"kind"`
	Agent      string      `json:"agent"`
	AssertedBy string      `json:"asserted_by,omitempty" jsonschema:"For a relay, the agent whose statement it passes on."`
	At         time.Time   `json:"at"`
	Confidence *float64    `json:"confidence,omitempty"`
	Revoked    bool        `json:"revoked,omitempty"`
	Untrusted  statement   `json:"untrusted"`
}

// show prepares a claim for the client, and tells the guard what evidence goes with it.
// within is the finding that the answer is about, which for a derivation's witness is not its own.
func (s *server) show(c client.Claim, within string, x extent) shownClaim {
	own := claim.FindingOf(c.Subject, c.Verdict, c.Body).String()
	shown := shownClaim{ID: c.ID, Kind: c.Kind, Agent: c.Agent, At: c.At, Confidence: c.Confidence, Revoked: c.Revoked,
		Untrusted: statement{Subject: c.Subject, Verdict: c.Verdict, Body: terminal.Cut(c.Body, x.text)}}
	if c.Kind == client.Relay {
		shown.AssertedBy = c.AssertedBy
	}
	seen := citable(c.ID, own, shown.Untrusted.Body)
	for _, e := range first(c.Evidence, x.evidence) {
		cut := client.Evidence{URI: terminal.Cut(e.URI, x.text), SHA256: e.SHA256}
		seen = append(seen, e, cut)
		shown.Untrusted.Evidence = append(shown.Untrusted.Evidence, evidence(cut))
	}
	for _, e := range seen {
		s.shown.add(own, c.ID, e)
		s.shown.add(within, c.ID, e)
	}
	return shown
}

func (s *server) showWitnesses(e client.Explanation, x extent) []shownClaim {
	shown := []shownClaim{}
	for _, w := range first(e.Witnesses, x.claims) {
		shown = append(shown, s.show(client.Claim{ID: w.ID, Kind: client.Observe, Agent: w.Origin, At: w.At, Confidence: w.Confidence,
			Subject: w.Subject, Verdict: w.Verdict, Body: w.Body, Evidence: w.Evidence}, e.Finding.ID, x))
	}
	return shown
}

// lab says how much of the lab an answer reflects.
type lab struct {
	Partial   bool `json:"partial" jsonschema:"The node sees only part of the lab, so counts may be too low."`
	Connected int  `json:"connected"`
	Roster    int  `json:"roster"`
}

func labOf(v client.View) lab { return lab{v.Partial(), v.Connected, v.Roster} }

func (l lab) warning() string {
	if !l.Partial {
		return ""
	}
	return "\nWarning: " + client.View{Connected: l.Connected, Roster: l.Roster}.Caveat() + "."
}

func first[T any](items []T, n int) []T { return items[:min(len(items), n)] }
