package tally

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// An Ending is as much of the end of a text as a hash takes in hex, in lower case.
// So equal URIs have the same one, and so do a hash and a URI that ends in it.
type Ending [2 * sha256.Size]byte

// EndingOf returns that of a text, less any space around it.
func EndingOf(text string) (e Ending) {
	text = strings.ToLower(strings.TrimSpace(text))
	copy(e[:], text[max(0, len(text)-len(e)):])
	return e
}

// Hash returns the hash that the ending spells, or nil.
func (e Ending) Hash() []byte {
	if hash, err := hex.AppendDecode(nil, e[:]); err == nil {
		return hash
	}
	return nil
}
