package proof

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
)

// What a proof cannot show, with a node's signature and without.
const (
	signedCaveat = "It cannot prove that no retraction exists: one may have been made since, or on a node that the signer did not cover."
	plainCaveat  = "No node has signed it, so it cannot prove that no retraction exists: a retraction, void, revocation, resolve, earlier report of a run or upgrade of the lab " +
		"may have been left out, or made since. Only releases up to 0.5.0 write such a proof, so ask for a signed one."
)

// Report is what a sound proof shows. All of it is worked out from signed bytes.
type Report struct {
	Finding   string           `json:"finding"`
	Subject   string           `json:"subject"`
	SameAs    string           `json:"same_as,omitempty"`
	Verdict   string           `json:"verdict"`
	Body      string           `json:"body"`
	Count     int              `json:"count"`
	OpenCount int              `json:"open_count"`
	Nodes     int              `json:"nodes"`
	Witnesses []client.Witness `json:"witnesses"`
	Blocks    int              `json:"blocks"`
	Records   int              `json:"records"`
	Authority string           `json:"authority"`
	Signed    *Signed          `json:"signed"`
	Caveat    string           `json:"caveat"`
	// Claims has one for each block.
	Claims []Claim `json:"-"`
}

// ParseAuthority reads a key as a node's status gives it.
func ParseAuthority(text string) (sig.PublicKey, error) {
	key, err := hex.DecodeString(strings.TrimSpace(text))
	if err != nil || len(key) != len(sig.PublicKey{}) {
		return sig.PublicKey{}, errors.New("a lab's key is 64 hex digits: the authority in `echomem status`")
	}
	return sig.PublicKey(key), nil
}

// rules is a proof's records, and its Rules.
type rules struct {
	*identity.Registry
	level int
}

// FormerRules implements tally.FormerRecords.
func (r rules) FormerRules() bool {
	return max(r.level, r.View().FinalizedLevel()) < identity.CountingLevel
}

// Verify checks a file against the key of a lab's authority, and counts its finding.
func Verify(ctx context.Context, file []byte, authority sig.PublicKey) (Report, error) {
	p, err := Decode(file)
	if err != nil {
		return Report{}, err
	}
	registry := identity.NewRegistry(authority)
	report, err := p.recount(ctx, registry)
	switch {
	case err != nil:
	case p.Attestation != nil:
		err = report.takeAttestation(p.Attestation, authority)
	case registry.View().HasOnlySignedProofs():
		err = errStripped
	}
	return report, err
}

// recount checks all but the last line. It puts the records in an empty registry.
func (p Proof) recount(ctx context.Context, registry *identity.Registry) (report Report, err error) {
	claims, err := p.claims()
	if err != nil {
		return report, err
	}
	authority := registry.Authority()
	if _, err := registry.Add(p.Records...); err != nil {
		return report, fmt.Errorf("the trusted key did not sign its records: %w", err)
	}
	if !slices.EqualFunc(p.Records, registry.View().RecordsBearingOn(claims, true), bytes.Equal) {
		return report, errors.New("its records are not those that bear on its claims")
	}
	err = withScratch(rules{registry, p.Rules}, func(s scratch) error {
		if err := s.accept(ctx, p.Blocks); err != nil {
			return err
		}
		f, witnesses, err := s.Finding(p.Finding)
		if err != nil {
			return fmt.Errorf("finding %s: %w", p.Finding, err)
		}
		report = Report{
			Finding: f.ID.String(), Subject: f.Subject, SameAs: f.SameAs, Verdict: f.Verdict, Body: f.Body,
			Count: f.Count, OpenCount: f.OpenCount, Nodes: f.Nodes, Witnesses: []client.Witness{},
			Blocks: len(p.Blocks), Records: len(p.Records), Authority: hex.EncodeToString(authority[:]), Caveat: plainCaveat,
			Claims: contents(claims, registry),
		}
		for _, w := range witnesses {
			report.Witnesses = append(report.Witnesses, client.Witness{Origin: w.Origin, ID: w.ID.String()})
		}
		return nil
	})
	return report, err
}
