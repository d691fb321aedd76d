package api

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store"
)

// A sealer makes one call's requests into blocks signed by its agent.
type sealer struct {
	*server
	call *call
	// earlier is what a batch has sealed so far, which the store has yet to see. It is nil for a single claim.
	earlier map[claim.ID]*publication
	// latest is the highest clock among those, on each side of each finding.
	latest map[side]uint64
}

// A side is a finding's retractions, or else its observations and derivations. A claim must be later than the other side.
type side struct {
	finding     claim.FindingID
	retractions bool
}

func newBatchSealer(s *server, c *call) *sealer {
	return &sealer{server: s, call: c, earlier: map[claim.ID]*publication{}, latest: map[side]uint64{}}
}

// seal returns a publication with a block, or with the error for which it is refused.
func (s *sealer) seal(data []byte, now time.Time) *publication {
	p := new(publication)
	if p.err = s.sealInto(p, data, now); p.err == nil && s.earlier != nil {
		s.earlier[p.id] = p
		if own := (side{p.finding, p.kind == claim.Retract}); p.finding != (claim.FindingID{}) {
			s.latest[own] = max(s.latest[own], p.id.Clock())
		}
	}
	return p
}

// sealInto parses, checks and signs a request, and fills in p.
func (s *sealer) sealInto(p *publication, data []byte, now time.Time) error {
	var r request
	c, err := r.parse(data, now)
	if err != nil {
		return err
	}
	c.Lab, c.Enrolment, p.kind = s.Registry.Lab(), s.call.agent.Enrolment(), c.Kind
	if err := s.checkSecrets(&c); err != nil {
		return err
	}
	seal := claim.Seal
	if r.Finding != nil {
		if err := s.join(&c, *r.Finding); err != nil {
			return err
		}
		seal = claim.SealAsSpelt
	}
	if p.block, p.id, err = seal(c, s.call.agent.Key); err != nil {
		return err
	}
	if err := cmp.Or(s.checkEvidence(&c, r.Finding != nil), s.checkCitations(c.Parents), s.checkHorizon(&c)); err != nil {
		return err
	}
	// Unless the agent chose the time, a claim that is too early to have its effect is signed again with a later one.
	after, err := s.clockToPass(p, &c, r.Finding != nil)
	if err != nil || r.At != nil || p.id.Clock() > after {
		return err
	}
	// A retry must not move what its first attempt published past all that has come since.
	if held, err := s.Store.Has(p.id); held || err != nil {
		return err
	}
	c.At = after + 1
	p.block, p.id, err = seal(c, s.call.agent.Key)
	return err
}

// join makes c state a finding, in that finding's own spelling.
func (s *sealer) join(c *claim.Claim, text string) error {
	id, err := parseFindingID("finding", text)
	if err != nil {
		return err
	}
	var body string
	c.Subject, c.Verdict, body, err = s.Store.Statement(id)
	switch {
	case errors.Is(err, store.ErrNotFound):
		if !s.call.peers.Ready {
			return refuse(http.StatusServiceUnavailable, "this node does not hold that finding, and is catching up: %s", reasonOf(s.call.peers))
		}
		return refuseField(http.StatusNotFound, "finding", "this node holds no finding with that id")
	case err != nil || c.Verdict != "":
		return err
	case c.Body != "" && c.Body != body:
		return invalid("body", "must be left out: that finding has no verdict, so its body is its statement")
	}
	c.Body = body
	return nil
}

// checkCitations refuses to rest anything on a retraction.
func (s *sealer) checkCitations(parents []claim.ID) error {
	if len(parents) == 0 {
		return nil
	}
	i, err := s.Store.AnyRetraction(parents)
	if i < 0 && s.earlier != nil {
		i = slices.IndexFunc(parents, func(id claim.ID) bool { return s.earlier[id] != nil && s.earlier[id].kind == claim.Retract })
	}
	if i < 0 || err != nil {
		return err
	}
	return invalid("parents", "%s is a retraction, which cannot be cited; to stand by a statement again, observe it again", parents[i])
}

// clockToPass returns the clock that a claim must pass to have its effect. A statement must
// follow its origin's retractions in the finding, and a retraction its origin's statements.
func (s *sealer) clockToPass(p *publication, c *claim.Claim, asSpelt bool) (clock uint64, err error) {
	origin := s.call.agent.Name()
	switch {
	case c.Kind == claim.Retract:
		if p.finding, err = s.retractedFinding(c.Parents[0]); err != nil {
			return 0, err
		}
		clock, err = s.Store.StatedUntil(origin, p.finding)
	case c.Kind == claim.Relay || s.earlier == nil && !s.Store.HasRetracted(origin):
		return 0, nil
	default:
		if !asSpelt {
			c.Subject, c.Verdict = claim.NormalSubject(c.Subject), claim.NormalVerdict(c.Verdict)
		}
		p.finding = c.Finding()
		clock, err = s.Store.RetractedUntil(origin, p.finding)
	}
	return max(clock, s.latest[side{p.finding, c.Kind != claim.Retract}]), err
}

// retractedFinding checks a retraction's parent, and returns its finding. That is zero if the parent is not held.
func (s *sealer) retractedFinding(parent claim.ID) (none claim.FindingID, err error) {
	held := store.Resolved{Agent: s.call.agent.Name()}
	if earlier := s.earlier[parent]; earlier != nil {
		held.Kind, held.Finding = earlier.kind, earlier.finding
	} else if held, err = s.Store.Claim(parent); errors.Is(err, store.ErrNotFound) {
		return none, nil
	} else if err != nil {
		return none, err
	}
	switch {
	case held.Kind != claim.Observe && held.Kind != claim.Derive:
		return none, invalid("parents", "is a claim of the kind %s; only an observation or a derivation can be retracted", held.Kind)
	case held.Agent != s.call.agent.Name():
		return none, invalid("parents", "is a claim of %s; an agent can retract only its own", held.Agent)
	}
	return held.Finding, nil
}

// checkSecrets keeps a token from being sent to every machine, for good.
func (s *sealer) checkSecrets(c *claim.Claim) error {
	const cause = "holds the token of one of this node's agents, which every node would then show; take it out"
	for _, text := range [][2]string{{"subject", c.Subject}, {"verdict", c.Verdict}, {"body", c.Body}, {"run", c.Run}} {
		if s.Keyring.HoldsToken(text[1]) {
			return invalid(text[0], cause)
		}
	}
	for i, e := range c.Evidence {
		if s.Keyring.HoldsToken(e.URI) {
			return invalid(fmt.Sprintf("evidence[%d].uri", i), cause)
		}
	}
	return nil
}
