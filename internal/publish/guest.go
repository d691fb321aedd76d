package publish

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/pause"
	"tallowreach.example/echomem/internal/store"
)

// A node that is catching up, a guest, has a ready peer publish for its agents. The peer seals each claim, since that reads the
// store. The guest holds the key, and signs a claim only if it is what the agent asked for.

// Reasons to refuse a guest's draft.
var (
	ErrUnsigned   = errors.New("the agent's node has not signed the claim")
	ErrPassed     = errors.New("a peer may have taken an earlier attempt while this node caught up, and its agent has since retracted or observed in that finding; send it again once every node is in touch, or with no default_at if it still holds")
	ErrParentAway = errors.New("this node is catching up, and the peer that publishes for it lacks a parent; send it again")
)

// Unsigned is a sealed claim, and its place in its request.
type Unsigned struct {
	Item    int    `json:"item"`
	Payload []byte `json:"payload"`
}

// Sign returns a signature for each claim.
type Sign func([]Unsigned) ([]sig.Signature, error)

// Guest is the node that holds the key of a Request's agent, if this one does not.
type Guest struct {
	Sign Sign
	// Age is how long ago it started. What it published before then may have yet to reach this node.
	Age time.Duration
	// Corrections are its own, which stand in place of this node's.
	Corrections []Correction
	// LacksShown is set if its agents may have read claims through another peer, which this node has yet to get.
	LacksShown bool
	// PassedUntil is the latest default time of the claims that other peers have published for it, or 0.
	PassedUntil uint64
}

// A guest's claim waits parentsWithin for parents that are on their way.
const parentsWithin, parentsPoll = 2 * time.Second, 20 * time.Millisecond

// predatesGuest reports whether a request may be a retry of one that the guest took in an earlier run.
func (s *sealer) predatesGuest(r *Draft) bool {
	return r.Timing != nil && int64(r.At) < r.Now.Add(-s.guest.Age).UnixMicro()
}

// A Correction is a manifest.Correction as a guest tells it, in microseconds.
type Correction struct {
	By   int64  `json:"by"`
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
}

// CorrectionsFor returns those of a guest's corrections that cover any of some drafts.
func CorrectionsFor(drafts []Draft, made []manifest.Correction) (covering []Correction) {
	for _, c := range made {
		if slices.ContainsFunc(drafts, func(r Draft) bool { return r.Timing != nil && covers(c, r.Timing.Given) }) {
			covering = append(covering, Correction{c.By.Microseconds(), c.From, c.To})
		}
	}
	return covering
}

// correctedTimes returns the times that a guest may have given earlier attempts of a draft.
func (r *Draft) correctedTimes(made []Correction) (times []uint64) {
	for _, c := range made {
		if r.Timing != nil && covers(manifest.Correction{From: c.From, To: c.To}, r.Timing.Given) {
			times = append(times, r.Timing.Given-uint64(c.By))
		}
	}
	return times
}

func (s *sealer) otherTimes(r *Draft) ([]uint64, error) {
	if s.guest != nil {
		return r.correctedTimes(s.guest.Corrections), nil
	}
	return s.corrections.otherTimes(r)
}

// LatestDefault returns the latest default time that an agent has given for any of some drafts, and that a peer could take.
func LatestDefault(drafts []Draft) (latest uint64) {
	for i := range drafts {
		if r := &drafts[i]; r.Timing != nil && !r.tooFarAhead(r.Timing.Given) {
			latest = max(latest, r.Timing.Given)
		}
	}
	return latest
}

// mayHavePassed reports whether an earlier attempt of a request may be on a stand-in, and not here.
func (s *sealer) mayHavePassed(r *Draft) bool {
	return r.Timing != nil && r.Timing.Given <= s.passedUntil
}

// lacksShown reports whether the request's agent may have been shown claims that the store lacks.
func (s *sealer) lacksShown() bool {
	if s.guest != nil {
		return s.guest.LacksShown
	}
	return s.LacksShown != nil && s.LacksShown()
}

// completeForGuest follows the sealing of a guest's request.
func (s *sealer) completeForGuest(r *Request) error {
	if err := s.refuseMissing(!r.RefuseMissing); err != nil {
		return err
	}
	return s.getSignatures()
}

// refuseMissing refuses each of a guest's claims that would be pending. It would wait in a pool that its agent cannot see for long.
func (s *sealer) refuseMissing(wait bool) error {
	sealed := slices.DeleteFunc(slices.Clone(s.all), func(o *Outcome) bool { return o.Err != nil })
	slices.SortFunc(sealed, func(a, b *Outcome) int { return a.ID.Compare(b.ID) })
	until, sound := time.Now().Add(parentsWithin), map[claim.ID]bool{}
	for _, o := range sealed {
		c, _, err := claim.Decode(o.block.Payload)
		if err != nil {
			return err
		}
		missing := slices.DeleteFunc(slices.Clone(c.Parents), func(id claim.ID) bool { return sound[id] })
		for {
			if missing, err = s.unaccepted(missing); err != nil {
				return err
			}
			if len(missing) == 0 || !wait || time.Now().After(until) || pause.For(s.ctx, parentsPoll) != nil {
				break
			}
		}
		switch {
		case len(missing) == 0:
			if o.Err = s.checkParents(&c); o.Err == nil {
				sound[o.ID] = true
				continue
			}
		case missing[0].Clock() < s.Reach():
			o.Err = s.classify(o, &store.Result{Err: store.ErrParentExpired, Missing: missing})
		case wait:
			o.Err = ErrParentAway
		default:
			o.Err = &RefusedError{store.ErrMissingParents, missing}
		}
		o.block = claim.Block{}
	}
	return nil
}

// checkParents judges a sealed claim again, since a parent that was missing then has had no check.
func (s *sealer) checkParents(c *claim.Claim) error {
	if c.Kind != claim.Retract {
		return s.checkCitations(c)
	}
	_, _, err := s.retractedFinding(c.Parents[0])
	return err
}

func (s *sealer) unaccepted(ids []claim.ID) (missing []claim.ID, err error) {
	held, err := s.Store.Held(ids)
	for i, status := range held {
		if status != store.Accepted {
			missing = append(missing, ids[i])
		}
	}
	return missing, err
}

// getSignatures has the guest sign what has been sealed, and checks that it has.
func (s *sealer) getSignatures() error {
	var unsigned []Unsigned
	for i, o := range s.all {
		if o.Err == nil && o.block.Signature == (sig.Signature{}) {
			unsigned = append(unsigned, Unsigned{i, o.block.Payload})
		}
	}
	if len(unsigned) == 0 {
		return nil
	}
	signatures, err := s.guest.Sign(unsigned)
	if err != nil {
		return err
	}
	signer, _ := s.Registry.Signer(s.agent.Enrolment())
	for i, u := range unsigned {
		o := s.all[u.Item]
		if signer.Key == nil || !signer.Key.Verify(o.ID.SignedMessage(), signatures[i]) {
			return ErrUnsigned
		}
		o.block.Signature = signatures[i]
	}
	return nil
}

// CheckSecrets refuses a draft that holds a token or a key. Only its agent's own node knows them.
func (r *Draft) CheckSecrets(keyring *identity.Keyring) error { return checkSecrets(keyring, &r.Claim) }

// SignerOf returns a guest's Sign for an agent's drafts.
func SignerOf(drafts []Draft, lab claim.LabID, agent *identity.AgentKey, corrections []Correction) Sign {
	return func(claims []Unsigned) ([]sig.Signature, error) {
		signatures, signings := make([]sig.Signature, len(claims)), make([]sig.Signing, len(claims))
		for i, u := range claims {
			if u.Item < 0 || u.Item >= len(drafts) || i > 0 && u.Item <= claims[i-1].Item {
				return nil, fmt.Errorf("it asks for a signature on item %d", u.Item)
			}
			r := drafts[u.Item]
			r.Lab, r.Enrolment = lab, agent.Enrolment()
			id, err := r.match(u.Payload, corrections)
			if err != nil {
				return nil, fmt.Errorf("it asks for a signature on a claim that differs from the request: %w", err)
			}
			signings[i] = sig.Signing{Key: agent.Key, Message: [sig.BatchMessageSize]byte(id.SignedMessage()), Into: &signatures[i]}
		}
		sig.SignAll(signings)
		return signatures, nil
	}
}

// earliestNow is how far before the guest's clock a peer may date a request that gives no time.
const earliestNow = 10 * time.Second

// match makes a draft into the claim that a peer has sealed, by the few changes that a node may make, and returns its id.
func (r *Draft) match(payload []byte, corrections []Correction) (claim.ID, error) {
	got, id, err := claim.Decode(payload)
	if err = cmp.Or(r.Err, err); err != nil {
		return id, err
	}
	if r.Kind == claim.Resolve { // no honest peer seals one
		return id, errors.New("its kind")
	}
	earliest, latest := r.At, r.believed()
	if r.Dated {
		latest = r.At
	} else if r.Timing == nil {
		earliest -= uint64(earliestNow.Microseconds())
	}
	datedRight := earliest <= got.At && got.At <= latest || slices.Contains(r.correctedTimes(corrections), got.At)
	if !datedRight || r.tooFarAhead(max(got.After, got.AfterResolve)) {
		return id, errors.New("its times")
	}
	r.At, r.After, r.AfterResolve = got.At, got.After, got.AfterResolve
	r.putInForm(&r.Claim)
	if r.Finding == nil && r.SameAs == "" && slices.Contains(claim.FormerSpellings(r.Subject), got.Subject) {
		r.Finding = new(claim.FindingOf(got.Subject, claim.NormalVerdict(r.Verdict), r.Body))
	}
	seal := claim.Seal
	if r.Finding != nil {
		if !r.Kind.States() || got.Finding() != *r.Finding {
			return id, errors.New("its finding")
		}
		seal, r.Verdict = claim.SealAsSpelt, got.Verdict
		if r.Subject, r.SameAs = got.Pair(); r.Verdict == "" && r.SameAs == "" {
			r.Body = got.Body
		}
	}
	want, _, err := seal(r.Claim, nil)
	if err == nil && !bytes.Equal(want.Payload, payload) {
		err = errors.New("its content")
	}
	return id, err
}
