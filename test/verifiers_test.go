//go:build linux

package test

import (
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"math/big"
	"net/http"
	"regexp"
	"slices"
	"testing"

	"filippo.io/edwards25519"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// If two kinds of processor judged one signature differently, their nodes could never agree.
func TestEveryVerifierGivesTheSameVerdicts(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3, MixedVerifiers: true})
	var verifiers []string
	for node := range l.Nodes {
		reply, err := l.Nodes[node].As(0).Call(t.Context(), http.MethodGet, "/metrics", nil, nil)
		must(t, err)
		verifiers = append(verifiers, string(regexp.MustCompile(`echomem_verifier_info\{name="(.*)"`).FindSubmatch(reply.Body)[1]))
	}
	t.Log("verifiers:", verifiers)
	same(t, "the last node's verifier", verifiers[2], "library")
	if verifiers[0] == "avx512-ifma" {
		same(t, "the second node's verifier", verifiers[1], "avx2")
	}

	const clock, each = 1_700_000_000_000_000, 64
	for node := range l.Nodes {
		a := agentOf(t, l, node, 0)
		s := signerOf(t, l, node, a.name)
		var blocks []httpapi.Block
		want := map[string]string{}
		for i := range 3 * each {
			block := s.sign(clock, s.payload(map[int]any{itemSubject: fmt.Sprint("edge ", i)}))
			switch want[block.ID] = httpapi.Accepted; i % 3 {
			case 1:
				block.Signature = s.signWithTorsion(block.Payload)
			case 2:
				block.Signature, want[block.ID] = plusTheOrder(block.Signature), httpapi.Refused
			}
			blocks = append(blocks, block)
		}
		for id, status := range a.importBlocks(blocks...) {
			same(t, verifiers[node]+" on "+id, status, want[id])
		}
	}
	l.AwaitAgreed(l.All()...)
	same(t, "claims", l.Status(0).Claims, 2*each*len(l.Nodes))
}

// signWithTorsion adds a point of order 4 to R. Only the cofactored equation accepts the result.
func (s signer) signWithTorsion(payload []byte) []byte {
	scalarOf := func(parts ...[]byte) *edwards25519.Scalar {
		sum := sha512.Sum512(slices.Concat(parts...))
		scalar, err := edwards25519.NewScalar().SetUniformBytes(sum[:])
		must(s.t, err)
		return scalar
	}
	expanded, hash := sha512.Sum512(s.key.Seed()), sha256.Sum256(payload)
	secret, err := edwards25519.NewScalar().SetBytesWithClamping(expanded[:32])
	must(s.t, err)
	torsion, err := new(edwards25519.Point).SetBytes(make([]byte, 32))
	must(s.t, err)
	nonce := scalarOf(expanded[32:], payload)
	r := torsion.Add(torsion, new(edwards25519.Point).ScalarBaseMult(nonce)).Bytes()
	challenge := scalarOf(r, s.key[32:], []byte("echomem claim 1\n"), hash[:])
	return append(r, challenge.MultiplyAdd(challenge, secret, nonce).Bytes()...)
}

// plusTheOrder gives S another spelling, which satisfies the equation and is not canonical.
func plusTheOrder(signature []byte) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	s := slices.Clone(signature[32:])
	slices.Reverse(s)
	slices.Reverse(order.Add(order, new(big.Int).SetBytes(s)).FillBytes(s))
	return slices.Concat(signature[:32], s)
}
