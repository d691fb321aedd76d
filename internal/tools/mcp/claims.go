package mcp

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
	"tallowreach.example/echomem/internal/terminal"
)

const claimsDescription = `List the claims that rest directly on a claim, or that are about a claim or finding. Use on before you retract something, to see who built on it, and about to find the patches and tests that concern a bug.`

type claimsInput struct {
	On    string `json:"on,omitempty" jsonschema:"A claim's id. Gives the derivations, relays, retractions and resolves that have it as a parent."`
	About string `json:"about,omitempty" jsonschema:"A finding's or claim's id. Gives the claims that name it in about."`
	Limit int    `json:"limit,omitempty" jsonschema:"How many claims to return: 10 by default, 50 at most."`
	After string `json:"after,omitempty" jsonschema:"The next value of the page before."`
	staleInput
}

type claimsAnswer struct {
	Claims []shownClaim `json:"claims"`
	Next   string       `json:"next,omitempty"`
	Lab    lab          `json:"lab"`
}

func (in claimsInput) query() (q client.ClaimQuery, err error) {
	q = client.ClaimQuery{Limit: min(cmp.Or(in.Limit, defaultFindings), maxFindings), After: in.After}
	if in.On == "" && in.About == "" {
		return q, errors.New("give on or about")
	}
	var errOn, errAbout error
	q.On, errOn = optionalID("on", in.On, pasted.ClaimIDs)
	q.About, errAbout = optionalID("about", in.About, pasted.IDs)
	return q, cmp.Or(errOn, errAbout)
}

func optionalID(field, text string, read func(...string) ([]string, error)) (string, error) {
	if text == "" {
		return "", nil
	}
	ids, err := read(text)
	if err != nil {
		return "", fmt.Errorf("%s: %w", field, err)
	}
	return ids[0], nil
}

// claims asks again for fewer if they do not all fit, as search does.
func (s *server) claims(ctx context.Context, in claimsInput) (claimsAnswer, error) {
	query, err := in.query()
	if err != nil {
		return claimsAnswer{}, err
	}
	r, err := s.read(ctx, in.staleInput)
	if err != nil {
		return claimsAnswer{}, err
	}
	for {
		page, err := r.FirstClaims(ctx, query)
		if err != nil {
			return claimsAnswer{}, err
		}
		r.note(page.Covered)
		build := func(x extent) claimsAnswer {
			x.claims = len(page.Claims)
			return claimsAnswer{showClaims(page.Claims, x), page.Next, r.lab()}
		}
		if len(page.Claims) > 1 && !fits(build(brief)) {
			query.Limit = len(page.Claims) / 2
			continue
		}
		out := fit(brief, build)
		for i, c := range out.Claims {
			s.shown.add(page.Claims[i].Finding, c)
		}
		return out, nil
	}
}

func (a claimsAnswer) headline() string {
	text := terminal.Plural(len(a.Claims), "claim") + "."
	if a.Next != "" {
		text += " More may match: pass next as after."
	}
	return text + a.Lab.warning()
}
