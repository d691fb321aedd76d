package importer

import (
	"cmp"
	"context"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// madeClaims is an agent's claims in the findings of a file's lines. Each finding is read once, when it is first wanted.
type madeClaims struct {
	agent string
	// since is a time before which the file is unlikely to have been imported.
	since time.Time
	// before is when this command began. What the node has accepted since may be from another of its files.
	before time.Time
	// in has the pending ones under the zero finding.
	in map[claim.FindingID]madeByName
}

// madeByName has claims by their places and likenesses, oldest first.
type madeByName map[claim.Digest][]*madeClaim

type madeClaim struct {
	at, accepted                      time.Time
	finding                           claim.FindingID
	keyed, hasRun, hasLine, withdrawn bool
	// followsResolve says that it has an after_resolve, which a node may be unable to give it again.
	followsResolve bool
	// taken says that a line has been matched with it by its likeness.
	taken bool
}

// fileClockSlack is how far ahead a file's date may be, in a finding that is too large to be read whole.
const fileClockSlack = time.Minute

// nameOfPlace takes a key or a line as a claim shows it.
func nameOfPlace(shown string) claim.Digest { return claim.DigestOf(shown) }

// find returns the first claim of a line's finding that has a name, is dated from a time on and is not taken, or nil.
func (m *madeClaims) find(ctx context.Context, node *client.Client, l *line, name claim.Digest, from time.Time) (_ *madeClaim, err error) {
	var findings []claim.FindingID
	if !l.byParent() {
		findings = l.findings()
	} else if findings, err = findingOfParent(ctx, node, l.Parents[0]); err != nil {
		return nil, err
	}
	if len(l.Parents) > 0 {
		findings = append(findings, claim.FindingID{})
	}
	for _, finding := range findings {
		if m.in[finding] == nil {
			if m.in[finding], err = m.list(ctx, node, finding); err != nil {
				return nil, err
			}
		}
		made := m.in[finding]
		for ; len(made[name]) > 0; made[name] = made[name][1:] {
			if c := made[name][0]; !c.taken && !c.at.Before(from) {
				return c, nil
			}
		}
	}
	return nil, nil
}

// list reads a finding. If the agent has over a page there, it leaves out what is older than the file.
func (m *madeClaims) list(ctx context.Context, node *client.Client, finding claim.FindingID) (madeByName, error) {
	query := client.ClaimQuery{Agent: m.agent, Pending: finding == claim.FindingID{}, Limit: client.MaxLimit}
	if !query.Pending {
		query.Finding = finding.String()
	}
	made := madeByName{}
	page, err := node.Claims(ctx, query)
	if err != nil && !isAbsent(err) {
		return nil, err
	} else if page.Next == "" {
		for _, c := range page.Claims {
			m.add(made, c)
		}
		return made, nil
	}
	if m.since.UnixMicro() > 0 && m.since.UnixMicro() < claim.MaxAt {
		query.Since = m.since
	}
	for c, err := range node.AllClaims(ctx, query) {
		if err != nil {
			return nil, err
		}
		m.add(made, c)
	}
	return made, nil
}

func (m *madeClaims) add(made madeByName, c client.Claim) {
	if c.Revoked || c.Kind == client.Relay || c.AcceptedAt.After(m.before) { // a new key may say again what a revoked one said
		return
	}
	names := []claim.Digest{nameOfPlace(cmp.Or(c.Line, c.Key))}
	if c.Line == "" {
		names = append(names, likenessesOf(c)...)
	}
	finding, _ := claim.ParseFindingID(c.Finding) // a pending claim has none
	kept := &madeClaim{c.At, c.AcceptedAt, finding, c.Key != "", c.Run != "", c.Line != "", c.Retracted && c.WithdrawnBy != client.ByRoots, !c.AfterResolve.IsZero(), false}
	for _, name := range names {
		if !name.IsZero() {
			made[name] = append(made[name], kept)
		}
	}
}
