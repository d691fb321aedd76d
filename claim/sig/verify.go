package sig

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tallowreach.example/echomem/claim/sig/comb"
)

// vector says whether batches go through package comb first. Tests turn it off.
var vector = comb.Available

// Implementation names what checks batches on this processor.
func Implementation() string {
	switch {
	case !vector:
		return "library"
	case comb.IFMA:
		return "avx512-ifma"
	}
	return "avx2"
}

// Verifier checks one key's signatures. It is safe for concurrent use, and
// builds its 1.5 kB of tables on first use.
type Verifier struct {
	key  PublicKey
	comb atomic.Pointer[comb.Table] // nil until a batch has needed it, and for a key that is unfit

	once     sync.Once
	expanded *ed25519.ExpandedPublicKey // nil if key is no point on the curve
}

// NewVerifier returns a Verifier for key. A malformed key verifies nothing.
func NewVerifier(key PublicKey) *Verifier { return &Verifier{key: key} }

// Public returns the key.
func (v *Verifier) Public() PublicKey { return v.key }

func (v *Verifier) tables() *ed25519.ExpandedPublicKey {
	v.once.Do(func() { v.expanded, _ = ed25519.NewExpandedPublicKey(v.key[:]) })
	return v.expanded
}

// Verify reports whether signature is the key's signature of message. It always asks the library.
func (v *Verifier) Verify(message []byte, signature Signature) bool {
	tables := v.tables()
	return tables != nil && ed25519.VerifyExpanded(tables, message, signature[:])
}

// Batch checks many signatures for a fraction of the cost of checking each.
// The zero value is an empty batch, and it is worth keeping for the next.
type Batch struct {
	library ed25519.BatchVerifier

	checks    []comb.Signature
	verifiers []*Verifier
	workspace *comb.Workspace
	valid     []bool
}

// BatchMessageSize is the length of every message in a Batch.
const BatchMessageSize = comb.MessageSize

// Add adds a signature to the batch. It keeps no reference to message, which must have BatchMessageSize bytes.
func (b *Batch) Add(v *Verifier, message []byte, signature Signature) {
	if len(message) != BatchMessageSize {
		panic("sig: a message in a batch has the wrong length")
	}
	if !vector {
		b.library.AddExpanded(v.tables(), slices.Clone(message), slices.Clone(signature[:])) // so that neither escapes on the other path
		return
	}
	b.checks = append(b.checks, comb.Signature{Message: [BatchMessageSize]byte(message), Signature: signature})
	b.verifiers = append(b.verifiers, v)
}

// Verify reports, in the order added, which signatures Verifier.Verify would
// accept, and empties the batch. The result lasts until the batch is next used.
func (b *Batch) Verify() []bool {
	if !vector {
		_, valid := b.library.Verify(nil)
		b.library.Reset()
		return valid
	}
	if b.workspace == nil {
		b.workspace = new(comb.Workspace)
	}
	// In a loop of its own, the misses of the cache overlap.
	for i, v := range b.verifiers {
		b.checks[i].Table, b.checks[i].Key = v.comb.Load(), v.key
	}
	b.buildTables()
	b.workspace.Check(b.checks)
	b.valid = b.valid[:0]
	for i := range b.checks {
		check := &b.checks[i]
		b.valid = append(b.valid, check.Passed || b.verifiers[i].Verify(check.Message[:], check.Signature))
	}
	b.checks, b.verifiers = b.checks[:0], b.verifiers[:0]
	return b.valid
}

// buildTables gives a table to each key that is met for the first time. Batches that race build equal ones.
func (b *Batch) buildTables() {
	var lacking []*Verifier
	var keys [][32]byte
	listed := map[*Verifier]bool{}
	for i := range b.checks {
		if v := b.verifiers[i]; b.checks[i].Table == nil && !listed[v] {
			listed[v], lacking, keys = true, append(lacking, v), append(keys, v.key)
		}
	}
	if lacking == nil {
		return
	}
	for i, table := range b.workspace.NewTables(keys) {
		lacking[i].comb.Store(table)
	}
	for i := range b.checks {
		b.checks[i].Table = b.verifiers[i].comb.Load()
	}
}
