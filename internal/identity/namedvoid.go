package identity

import (
	"cmp"
	"errors"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/claim"
)

// A void of a date would also take whatever its agent later gives that date. So a claim that is dated outside a span is voided by its id.

const (
	// NamedVoidLevel is the feature level from which every node heeds such a void.
	NamedVoidLevel = 5
	// namedPerVoid is as many ids as fit in a record.
	namedPerVoid = 20
	// MostNamed bounds the claims that one command names, since every node keeps each record for good.
	MostNamed = 1000 * namedPerVoid
)

// NamedClaim is a claim to be voided, with its date.
type NamedClaim struct {
	ID claim.ID
	At uint64
}

// NamesClaims reports whether the void withdraws only those that it names.
func (v Void) NamesClaims() bool { return v.Claims != "" }

// Named returns those.
func (v Void) Named() (ids []claim.ID) {
	for id := range slices.Chunk([]byte(v.Claims), claim.IDSize) {
		ids = append(ids, claim.ID(id))
	}
	return ids
}

// VoidNamed returns records that withdraw some claims of an agent.
func (a *Authority) VoidNamed(name string, claims []NamedClaim) (records [][]byte, err error) {
	for _, s := range namedVoids(name, claims) {
		record, err := a.issue(s)
		if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

// namedVoids gives each record claims of close dates, since a finding with a date in its range must be counted claim by claim.
func namedVoids(name string, claims []NamedClaim) (voids []statement) {
	claims = slices.SortedFunc(slices.Values(claims), func(a, b NamedClaim) int { return cmp.Compare(a.At, b.At) })
	for some := range slices.Chunk(claims, namedPerVoid) {
		s := statement{Kind: namedVoid, Name: name, Since: some[0].At, Until: some[len(some)-1].At}
		for _, c := range some {
			s.Claims += cbor.ByteString(c.ID[:])
		}
		voids = append(voids, s)
	}
	return voids
}

func (s *statement) checkNamed() error {
	if s.Since > s.Until || s.Claims == "" || len(s.Claims)%claim.IDSize != 0 {
		return errors.New("a void by name needs whole ids, and the range of their dates")
	}
	return nil
}
