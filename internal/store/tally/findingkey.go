package tally

import (
	"crypto/rand"
	"crypto/sha256"

	"tallowreach.example/echomem/claim"
)

// findingKey stands for a finding's id in the findings table, at half the size.
// It is a hash under a salt that never leaves this index, so nobody can search
// for two ids with one key. That any two of 2³² findings share one by chance has
// odds of 2⁻⁶⁵.
type findingKey [16]byte

// findingSalt is drawn for each new index, and committed with its head.
type findingSalt [16]byte

func newFindingSalt() (salt findingSalt) {
	_, _ = rand.Read(salt[:]) // never fails
	return salt
}

func (s *findingSalt) keyOf(id claim.FindingID) findingKey {
	var salted [len(s) + len(id)]byte
	copy(salted[copy(salted[:], s[:]):], id[:])
	sum := sha256.Sum256(salted[:])
	return findingKey(sum[:])
}

// findFinding returns the finding with an id.
func (ix *indexes) findFinding(id claim.FindingID) (finding uint64, found bool, err error) {
	key := ix.salt.keyOf(id)
	return getSeq(ix.findings, key[:])
}
