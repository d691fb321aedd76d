package backup

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"

	"github.com/go-json-experiment/json"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
)

var errDamagedClaim = errors.New("a claim in it is damaged, or the record of its signer is")

// signersOf reads an export's records, and verifies them if it names their authority.
func signersOf(head *header) (*identity.View, error) {
	if head.Authority == "" {
		return identity.UnverifiedView(head.Records)
	}
	key, err := hex.DecodeString(head.Authority)
	if err != nil || len(key) != len(sig.PublicKey{}) {
		return nil, errors.New("its authority is damaged")
	}
	registry := identity.NewRegistry(sig.PublicKey(key))
	_, err = registry.Add(head.Records...)
	return registry.View(), err
}

// checkSigned fails unless each of some lines is a block with its own id and its signer's signature.
func checkSigned(lines []byte, signers *identity.View) error {
	var batch sig.Batch
	for line := range bytes.Lines(lines) {
		var block client.Block
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		} else if json.Unmarshal(line, &block) != nil || len(block.Signature) != len(sig.Signature{}) {
			return errDamagedClaim
		}
		c, id, err := claim.DecodeInPlace(block.Payload)
		signer, known := signers.Signer(c.Enrolment)
		if err != nil || !known || id.String() != block.ID {
			return errDamagedClaim
		}
		batch.Add(signer.Key, id.SignedMessage(), sig.Signature(block.Signature))
	}
	if slices.Contains(batch.Verify(), false) {
		return errDamagedClaim
	}
	return nil
}
