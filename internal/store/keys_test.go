package store

import (
	"encoding/binary"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
)

func TestKeysAreFewUntilOneTooManyIsMet(t *testing.T) {
	var k keys
	for i := range fewKeys + 2 {
		var id claim.EnrolmentID
		binary.LittleEndian.PutUint64(id[:], uint64(i))
		for range 2 {
			k.add(id, sig.NewVerifier(sig.PublicKey{}))
			if k.areFew() != (i < fewKeys) {
				t.Fatalf("%d keys are few: %t", i+1, k.areFew())
			}
		}
	}
}
