package claim

import (
	"crypto/sha256"
	"encoding/hex"
)

// Digest is how a block holds the name of a report or a key. Runs are compared with those in the same form. The zero value is none.
type Digest [16]byte

// DigestOf returns the start of a name's SHA-256, or none for no name.
func DigestOf(name string) Digest {
	if name == "" {
		return Digest{}
	}
	hash := sha256.Sum256(bytesOf(name))
	return Digest(hash[:])
}

// IsZero reports whether there is no digest.
func (d Digest) IsZero() bool { return d == Digest{} }

// String returns the digest in hex, or nothing if there is none.
func (d Digest) String() string { return hex.EncodeToString(d.bytes()) }

func (d Digest) bytes() []byte {
	if d.IsZero() {
		return nil
	}
	return d[:]
}
