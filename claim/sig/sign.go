package sig

import (
	"crypto/sha512"
	"sync"

	"filippo.io/edwards25519"

	"tallowreach.example/echomem/claim/sig/comb"
)

// Signing is one signature that SignAll is to make.
type Signing struct {
	Key     *PrivateKey
	Message [BatchMessageSize]byte
	Into    *Signature
}

// SignAll makes the very signatures that Sign would. Many cost a third as much each, or less.
func SignAll(all []Signing) {
	if vector && len(all) > 1 && signTogether(all) {
		return
	}
	for i := range all {
		*all[i].Into = all[i].Key.Sign(all[i].Message[:])
	}
}

// expandedSeed is the two halves of a seed's hash, as in RFC 8032, section 5.1.5.
type expandedSeed struct {
	scalar edwards25519.Scalar
	prefix [32]byte
}

func expandSeed(seed [32]byte) (e expandedSeed) {
	hash := sha512.Sum512(seed[:])
	_, _ = e.scalar.SetBytesWithClamping(hash[:32]) // fails only on a wrong length
	e.prefix = [32]byte(hash[32:])
	return e
}

var workspaces = sync.Pool{New: func() any { return new(comb.Workspace) }}

// signTogether follows section 5.1.6. Only R = rB is left to package comb.
func signTogether(all []Signing) bool {
	nonces, points := make([]edwards25519.Scalar, len(all)), make([][32]byte, len(all))
	for i := range all {
		hashToScalar(&nonces[i], all[i].Key.expanded.prefix[:], all[i].Message[:])
		points[i] = [32]byte(nonces[i].Bytes())
	}
	workspace := workspaces.Get().(*comb.Workspace)
	defer workspaces.Put(workspace)
	if !workspace.MultiplyBase(points) {
		return false
	}
	for i := range all {
		var s edwards25519.Scalar
		public := all[i].Key.Public()
		hashToScalar(&s, points[i][:], public[:], all[i].Message[:])
		s.MultiplyAdd(&s, &all[i].Key.expanded.scalar, &nonces[i])
		copy(all[i].Into[:32], points[i][:])
		copy(all[i].Into[32:], s.Bytes())
	}
	return true
}

func hashToScalar(s *edwards25519.Scalar, parts ...[]byte) {
	text := make([]byte, 0, sha512.BlockSize)
	for _, part := range parts {
		text = append(text, part...)
	}
	hash := sha512.Sum512(text)
	_, _ = s.SetUniformBytes(hash[:]) // fails only on a wrong length
}
