package importer

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// A line with no time is a new claim on each import. So it is given a key, by which the node knows that it says nothing new:
// its run, or else its place in a file that has not changed.
//
// An import may itself retract and then observe again. The next import's retraction would spend such a line's key, so it
// gets none. If it has a run, the agent's claims in its finding tell whether anything else has withdrawn it.

// A line is what a request says of withdrawals. The node judges the rest.
type line struct {
	Kind      client.Kind    `json:"kind"`
	Parents   []string       `json:"parents"`
	Finding   string         `json:"finding"`
	Subject   string         `json:"subject"`
	Verdict   string         `json:"verdict"`
	Body      string         `json:"body"`
	Run       string         `json:"run"`
	Key       jsontext.Value `json:"key"`
	At        *string        `json:"at"`
	DefaultAt *string        `json:"default_at"`
}

func (l *line) isUndatedStatement() bool {
	return (l.Kind == client.Observe || l.Kind == client.Derive) && l.At == nil && l.DefaultAt == nil
}

func (l *line) findings() []claim.FindingID {
	if id, err := claim.ParseFindingID(l.Finding); err == nil {
		return []claim.FindingID{id}
	}
	return findingsOf(&client.Request{Subject: l.Subject, Verdict: l.Verdict, Body: l.Body})
}

// keyer gives keys to the lines of an import.
type keyer struct {
	agent string // who imports, once the node has said
	// parents has those of the retractions so far. Findings has theirs, but for the unread; anywhere says that the node does not know one.
	parents  map[string]bool
	unread   []string
	findings map[string]bool
	anywhere bool
}

// key gives each line of a round its key, or skips it. The node must take stale answers, since one that is catching up takes publishes.
func (k *keyer) key(ctx context.Context, node *client.Client, round []Item) error {
	if k.parents == nil {
		k.parents, k.findings = map[string]bool{}, map[string]bool{}
	}
	histories := map[claim.FindingID]*history{}
	for i := range round {
		var l line
		var err error
		switch item := &round[i]; {
		case item.Request == nil || json.Unmarshal(item.Request, &l) != nil:
		case l.Kind == client.Retract && len(l.Parents) == 1:
			parent := strings.ToLower(l.Parents[0])
			k.parents[parent], k.unread = true, append(k.unread, parent)
		case !l.isUndatedStatement():
		case l.Key.Kind() == '"':
			item.keyed = true
		case l.Run != "" || !item.place.IsZero():
			err = k.keyLine(ctx, node, item, &l, histories)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (k *keyer) keyLine(ctx context.Context, node *client.Client, item *Item, l *line, histories map[claim.FindingID]*history) error {
	follows, err := k.followsRetraction(ctx, node, l)
	if err != nil || follows && l.Run == "" {
		return err
	} else if !follows {
		item.keyed = true
		item.Request, err = withKey(item.Request, l, cmp.Or(l.Run, "line:"+item.place.String()))
		return err
	}
	var claims []client.Claim
	for _, finding := range l.findings() {
		if histories[finding] == nil {
			if histories[finding], err = k.historyOf(ctx, node, finding); err != nil {
				return err
			}
		}
		claims = slices.Concat(claims, histories[finding].observed[claim.DigestOf(l.Run).String()], histories[finding].endings)
	}
	if withdrawnElsewhere(claims, k.parents) {
		item.Request, item.Skip = nil, Withdrawn
	}
	return nil
}

// withKey adds a key to a line that has none. What is neither null nor text is left for the node to refuse.
func withKey(request []byte, l *line, key string) ([]byte, error) {
	quoted, err := json.Marshal(key)
	if err != nil || len(l.Key) == 0 {
		return fmt.Appendf(nil, `{"key":%s,%s`, quoted, request[1:]), err
	}
	var members map[string]jsontext.Value
	if err := json.Unmarshal(request, &members); err != nil || l.Key.Kind() != 'n' {
		return request, err
	}
	members["key"] = quoted
	return json.Marshal(members)
}

// followsRetraction reports whether an earlier line of the import may be a retraction in a line's finding.
func (k *keyer) followsRetraction(ctx context.Context, node *client.Client, l *line) (bool, error) {
	for ; len(k.unread) > 0 && !k.anywhere; k.unread = k.unread[1:] {
		if _, err := claim.ParseID(k.unread[0]); err != nil { // the node refuses that line
			continue
		}
		parent, err := node.Claim(ctx, k.unread[0])
		if status := client.StatusCode(err); err != nil && status != http.StatusNotFound && status != http.StatusGone {
			return false, err
		}
		k.findings[parent.Finding], k.anywhere = true, parent.Finding == ""
	}
	return k.anywhere || len(k.findings) > 0 && slices.ContainsFunc(l.findings(), func(id claim.FindingID) bool { return k.findings[id.String()] }), nil
}

// A history is what the agent has said in one finding.
type history struct {
	observed map[string][]client.Claim // by the digests of their runs and reports
	endings  []client.Claim            // retractions and resolves
}

func (k *keyer) historyOf(ctx context.Context, node *client.Client, finding claim.FindingID) (*history, error) {
	if k.agent == "" {
		status, err := node.Status(ctx)
		if err != nil {
			return nil, err
		}
		k.agent = status.Agent
	}
	h := &history{observed: map[string][]client.Claim{}}
	for c, err := range node.AllClaims(ctx, client.ClaimQuery{Agent: k.agent, Finding: finding.String(), Limit: client.MaxLimit}) {
		if err != nil {
			return nil, err
		}
		switch c.Kind {
		case client.Observe:
			for _, name := range []string{claim.DigestOf(c.Run).String(), c.Report} {
				h.observed[name] = append(h.observed[name], c)
			}
		case client.Retract, client.Resolve:
			h.endings = append(h.endings, c)
		}
	}
	return h, nil
}

// withdrawnElsewhere reports whether the last observation among an agent's claims fell to anything but a retraction of one
// of the given parents. The answer is the same before and after those are published, and on every import.
func withdrawnElsewhere(claims []client.Claim, retracted map[string]bool) bool {
	slices.SortFunc(claims, func(a, b client.Claim) int { return strings.Compare(a.ID, b.ID) })
	resolves := map[string]bool{} // whose retraction withdraws nothing else
	withdrawn, undecided := false, false
	for _, c := range claims {
		switch {
		case c.Kind == client.Resolve:
			resolves[c.ID] = true
		case c.Kind == client.Observe:
			withdrawn, undecided = c.Retracted, c.WithdrawnBy == client.ByRetraction
		case c.Kind == client.Retract && undecided && !resolves[c.Parents[0]]:
			withdrawn, undecided = !retracted[c.Parents[0]], false
		}
	}
	return withdrawn
}
