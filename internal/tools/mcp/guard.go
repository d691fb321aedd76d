package mcp

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strings"

	json "github.com/go-json-experiment/json/v1"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// guard refuses what looks like a recalled fact, which would count as a new witness: an
// observation all of whose evidence other agents gave first, for the same finding or one that is joined with it.
func (s *server) guard(ctx context.Context, request client.Request) error {
	if request.Finding == "" && request.Verdict == "" {
		return errors.New("observe needs a verdict, so that other agents who see the same thing reach the same finding, or the id of a finding to join")
	}
	if len(request.Evidence) == 0 {
		return errNoEvidence
	}
	if i := slices.Index(request.Evidence, client.Evidence{}); i >= 0 {
		return fmt.Errorf("evidence[%d] needs a uri or a sha256", i)
	}
	source, err := s.copiedFrom(ctx, request)
	if err != nil || source == "" {
		return err
	}
	return fmt.Errorf("nothing was published: other agents already gave all of this evidence for this finding, or you gave it as a copy, so it is not your own observation. "+
		"To pass it on, use relay with parent %s. If you reproduced it yourself, observe with the evidence of your own run; "+
		"where your file has the same path as theirs, give its sha256. If you ran the tool and only copies of your log came first, use report with mine", source)
}

var errNoEvidence = errors.New("observe needs evidence that your own work produced. " +
	"If you have none because you read or remember this, find its claim with search and use relay, or publish nothing if there is none")

// adviseOnMissingEvidence adds errNoEvidence where the schema refuses an observation
// before guard sees it. Told only that a property is missing, a model may invent one.
func adviseOnMissingEvidence(next sdk.MethodHandler) sdk.MethodHandler {
	return func(ctx context.Context, method string, request sdk.Request) (sdk.Result, error) {
		result, err := next(ctx, method, request)
		call, isCall := request.GetParams().(*sdk.CallToolParamsRaw)
		refusal, answered := result.(*sdk.CallToolResult)
		if err != nil || !isCall || !answered || call.Name != "observe" || !refusal.IsError {
			return result, err
		}
		var given struct{ Evidence json.RawMessage }
		if json.Unmarshal(call.Arguments, &given) == nil && given.Evidence == nil {
			refusal.Content = []sdk.Content{&sdk.TextContent{Text: fmt.Sprintf("%v (%v)", errNoEvidence, refusal.GetError())}}
		}
		return refusal, nil
	}
}

// copiedFrom names a claim to relay if other agents gave all of the evidence first, and is otherwise empty.
func (s *server) copiedFrom(ctx context.Context, request client.Request) (claimID string, err error) {
	traces := make(traces, len(request.Evidence))
	err = s.decide(ctx, "whether other agents gave this evidence first", func(node *client.Client, agent string) error {
		for i := range traces {
			traces[i] = trace{piece: request.Evidence[i].WithoutBytes(), agent: agent, shown: &s.shown}
		}
		findings, err := findingsOfBug(ctx, node, request)
		if err != nil {
			return err
		}
		derived, err := traces.search(ctx, node, findings)
		if err != nil {
			return err
		}
		return s.searchBeneath(ctx, node, traces, derived)
	})
	if err != nil || slices.ContainsFunc(traces, trace.isOwn) {
		return "", err
	}
	return traces[0].source().Claim, nil
}

// findingsOfBug returns the findings that would count as one with an observation's. The node may lack any of them.
func findingsOfBug(ctx context.Context, node *client.Client, request client.Request) (findings []string, err error) {
	subject, verdict := request.Subject, request.Verdict
	if request.Finding != "" {
		f, err := node.FindingNumbers(ctx, request.Finding)
		if err != nil || f.Group == nil {
			return []string{request.Finding}, unlessUnknown(err)
		}
		subject, verdict, findings = f.Subject, f.Verdict, []string{request.Finding}
	}
	subjects := append([]string{subject}, claim.FormerSpellings(subject)...) // whose finding the node may join
	if subject != "" && len(subject) <= claim.MaxSubject {                   // or the publish is refused, in better words
		group, err := node.Group(ctx, subject)
		if unlessUnknown(err) != nil {
			return nil, err
		}
		subjects = append(subjects, group.Subjects...)
	}
	for _, subject := range subjects {
		if id := claim.FindingOf(subject, verdict, request.Body).String(); !slices.Contains(findings, id) {
			findings = append(findings, id)
		}
	}
	return findings, nil
}

// unlessUnknown takes what the node lacks, or has let expire, for something with no evidence.
func unlessUnknown(err error) error {
	if code := client.StatusCode(err); code == http.StatusNotFound || code == http.StatusGone {
		return nil
	}
	return err
}

// traces has one for each piece of an observation's evidence.
type traces []trace

// search meets the evidence of some findings' claims, and what explain shows of their witnesses. It returns those that may have derivations.
func (ts traces) search(ctx context.Context, node *client.Client, findings []string) (derived []string, err error) {
	for _, finding := range findings {
		if err := ts.follow(ctx, node, finding); err != nil {
			return nil, err
		}
		e, err := node.ExplainBriefly(ctx, finding, detailed.claims)
		if unlessUnknown(err) != nil {
			return nil, err
		}
		visitWitnesses(e, ts.meet)
		observations := len(slices.DeleteFunc(e.Witnesses, func(w client.Testimony) bool { return w.Kind != client.Observe }))
		if e.Finding.Claims > e.Finding.Relays+observations {
			derived = append(derived, finding)
		}
	}
	return derived, nil
}

func (ts traces) follow(ctx context.Context, node *client.Client, finding string) (err error) {
	for i := 0; i < len(ts) && err == nil; i++ {
		if err = unlessUnknown(ts[i].follow(ctx, node, finding)); err == nil {
			err = ts[i].recall(ctx, node, finding)
		}
	}
	return err
}

func (ts traces) meet(known client.GivenEvidence) {
	for i := range ts {
		ts[i].meet(known)
	}
}

// A URI in prose ends before a space, a bracket or a quote, and before the punctuation of its sentence.
var quotedURI = regexp.MustCompile(`[a-zA-Z][a-zA-Z0-9+.-]*://[^\s<>()\[\]"'\x60]*[^\s<>()\[\]"'\x60.,;:!?]`)

func quotedIn(body string) (pieces []client.Evidence) {
	for _, uri := range quotedURI.FindAllString(body, -1) {
		pieces = append(pieces, client.Evidence{URI: uri})
	}
	return pieces
}

// visitWitnesses visits each witness's evidence, the URIs in its body, and the ids of its claim and finding.
func visitWitnesses(e client.Explanation, visit func(client.GivenEvidence)) {
	for _, w := range e.Witnesses {
		pieces := append([]client.Evidence{{SHA256: endingHash(w.ID)}, {SHA256: e.Finding.ID}}, w.Evidence...)
		for _, piece := range append(pieces, quotedIn(w.Body)...) {
			visit(client.GivenEvidence{Evidence: piece, Claim: w.ID, Origin: w.Origin, Copy: w.Copied})
		}
	}
}

// cutMark ends a text that an answer has cut short.
const cutMark = "…"

// A trace looks for the first giver of one piece of evidence.
//
// Equal hashes are the same evidence wherever it lies, and different hashes never are. A piece without a
// hash goes by its URI. So does one whose URI means the same on every machine, if nobody else hashed it.
// A copy is the source only of a piece that nothing else gave, and then that piece is nobody's own.
type trace struct {
	piece         client.Evidence
	agent         string // who observes
	shown         *shown
	same, sameURI client.GivenEvidence
	hashDiffers   bool
}

// follow meets, in order, the pieces like t's that a finding's claims gave, for as long as they could change its source.
func (t *trace) follow(ctx context.Context, node *client.Client, finding string) error {
	for _, like := range []string{t.piece.SHA256, t.piece.URI} {
		if like == "" || len(like) > claim.MaxURI { // nobody can have given that
			continue
		}
		asked := client.Evidence{URI: like}
		if like == t.piece.SHA256 {
			asked = client.Evidence{SHA256: like}
		} else if strings.HasSuffix(like, cutMark) || spelling.MatchString(like) { // an answer may have altered it, so any piece may be it
			like = ""
		}
		for known, err := range node.AllEvidence(ctx, finding, like) {
			if err != nil {
				return err
			}
			if known.Withheld {
				known.Evidence = asked
			}
			t.meet(known)
			// Past the first giver, only another hash at the URI could matter.
			past := t.same.Claim != "" && !t.same.Copy && known.Claim >= t.same.Claim
			if past && (asked.URI == "" || t.source() == t.same) || t.hashDiffers && asked.URI != "" {
				break
			}
		}
	}
	return nil
}

// recall meets a piece like t's that the agent was shown in a finding, if its claim has been withheld since, or the node has not accepted it.
func (t *trace) recall(ctx context.Context, node *client.Client, finding string) error {
	for _, piece := range []client.Evidence{{URI: hashOf(t.piece)}, {URI: t.piece.URI}} {
		giver, ok := t.shown.giverOf(finding, piece.URI)
		if !ok || piece.URI == "" {
			continue
		}
		c, err := node.Claim(ctx, giver.claim)
		code := client.StatusCode(err)
		if err != nil && code != http.StatusNotFound && code != http.StatusGone {
			return err
		}
		piece.SHA256 = giver.hash
		if c.Withheld || c.Status == client.Pending || code == http.StatusNotFound {
			t.meet(client.GivenEvidence{Evidence: piece, Claim: giver.claim, Origin: giver.origin, Copy: c.Copy})
		}
	}
	return nil
}

func (t *trace) meet(known client.GivenEvidence) {
	known.Evidence = comparableForm(known.Evidence)
	if known.URI != t.piece.URI && spelling.MatchString(t.piece.URI) {
		known.URI = speltOut(known.URI)
	}
	start, cut := strings.CutSuffix(t.piece.URI, cutMark)
	atURI := known.URI != "" && (known.URI == t.piece.URI || cut && start != "" && strings.HasPrefix(known.URI, start))
	switch {
	case hashOf(t.piece) == hashOf(known.Evidence), atURI && t.piece.SHA256 == "":
		t.same = earlier(t.same, known)
	case atURI && (known.SHA256 != "" || known.Withheld): // a withheld piece may have a hash, and it is not t's
		t.hashDiffers = true
	case atURI && strings.Contains(known.URI, "://") && !strings.HasPrefix(known.URI, "file:"):
		t.sameURI = earlier(t.sameURI, known)
	}
}

// isOwn reports whether the piece may be from the agent's own work.
func (t trace) isOwn() bool {
	if first := t.source(); first.Claim != "" {
		return first.Origin == t.agent && !first.Copy
	}
	return true
}

func (t trace) source() client.GivenEvidence {
	if t.hashDiffers {
		return t.same
	}
	return earlier(t.same, t.sameURI)
}

// earlier goes by the claims' ids, which start with their times, and puts copies last. A trace meets a derivation before the roots beneath it.
func earlier(a, b client.GivenEvidence) client.GivenEvidence {
	precedes := b.Claim < a.Claim
	if a.Copy != b.Copy {
		precedes = a.Copy
	}
	if a.Claim == "" || b.Claim != "" && precedes {
		return b
	}
	return a
}

var hexHash = regexp.MustCompile(`^[0-9a-f]{64}$`)

// hashOf returns a piece's hash, or else the one in which its URI ends, or else the URI.
func hashOf(e client.Evidence) string {
	if e.SHA256 != "" {
		return e.SHA256
	}
	if hash := endingHash(e.URI); hexHash.MatchString(hash) {
		return hash
	}
	return e.URI
}

// endingHash returns as much of the end of text as a hash takes. Both sorts of id end in one.
func endingHash(text string) string {
	return strings.ToLower(text[max(0, len(text)-2*sha256.Size):])
}

func comparableForm(e client.Evidence) client.Evidence {
	return client.Evidence{URI: strings.TrimSpace(e.URI), SHA256: strings.ToLower(e.SHA256)}
}
