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

// Verifier checks one key's signatures. It is safe for concurrent use. Unless Tables have
// given it a table, it builds the smallest, of 1.5 KiB, when a batch first needs one.
type Verifier struct {
	key   PublicKey
	table atomic.Pointer[table] // always nil for a key that is unfit
	used  atomic.Bool

	once     sync.Once
	expanded *ed25519.ExpandedPublicKey // nil if key is no point on the curve
}

// NewVerifier returns a Verifier for key. A malformed key verifies nothing.
func NewVerifier(key PublicKey) *Verifier { return &Verifier{key: key} }

// Public returns the key.
func (v *Verifier) Public() PublicKey { return v.key }

// WasUsed reports whether a batch has needed the key's table since the last call.
func (v *Verifier) WasUsed() bool { return v.used.Swap(false) }

func (v *Verifier) expand() *ed25519.ExpandedPublicKey {
	v.once.Do(func() { v.expanded, _ = ed25519.NewExpandedPublicKey(v.key[:]) })
	return v.expanded
}

// Verify reports whether signature is the key's signature of message. It always asks the library.
func (v *Verifier) Verify(message []byte, signature Signature) bool {
	key := v.expand()
	return key != nil && ed25519.VerifyExpanded(key, message, signature[:])
}

// VerifyAll reports whether Verify would accept each of some signatures, for a fraction of its cost. Messages may have any length.
func (v *Verifier) VerifyAll(messages [][]byte, signatures []Signature) bool {
	var batch ed25519.BatchVerifier
	for i := range messages {
		batch.AddExpanded(v.expand(), messages[i], signatures[i][:])
	}
	return len(messages) == 0 || batch.VerifyBatchOnly(nil)
}

// Batch checks many signatures for a fraction of the cost of checking each.
// The zero value is an empty batch, and it is worth keeping for the next.
type Batch struct {
	library ed25519.BatchVerifier

	checks    []comb.Signature
	verifiers []*Verifier
	tables    []*table         // of each check
	sized     []comb.Signature // the checks whose tables have one size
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
		b.library.AddExpanded(v.expand(), slices.Clone(message), slices.Clone(signature[:])) // so that neither escapes on the other path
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
	b.checkByTables()
	b.valid = b.valid[:0]
	for i := range b.checks {
		check := &b.checks[i]
		b.valid = append(b.valid, check.Passed || b.verifiers[i].Verify(check.Message[:], check.Signature))
	}
	b.checks, b.verifiers = b.checks[:0], b.verifiers[:0]
	return b.valid
}

func (b *Batch) checkByTables() {
	inUse.RLock()
	defer inUse.RUnlock()
	b.findTables()
	for _, size := range comb.Sizes {
		b.check(size)
	}
	clear(b.tables)
}

// findTables gives each check its key's table, and builds those that are lacking.
func (b *Batch) findTables() {
	b.tables = b.tables[:0]
	// In a loop of its own, the misses of the cache overlap.
	for i, v := range b.verifiers {
		b.tables, b.checks[i].Key = append(b.tables, v.table.Load()), v.key
		if !v.used.Load() { // a store would take the line from other cores
			v.used.Store(true)
		}
	}
	if !slices.Contains(b.tables, nil) {
		return
	}
	var keys [][32]byte
	lacking := map[PublicKey][]int{}
	for i, v := range b.verifiers {
		if b.tables[i] != nil {
			continue
		}
		if lacking[v.key] == nil {
			keys = append(keys, v.key)
		}
		lacking[v.key] = append(lacking[v.key], i)
	}
	for k, entries := range comb.Sizes[0].Tables(keys) {
		made := &table{size: comb.Sizes[0], entries: slices.Clone(entries)}
		for _, i := range lacking[keys[k]] {
			b.tables[i] = made
			b.verifiers[i].table.CompareAndSwap(nil, made)
		}
	}
}

// check does the checks whose tables have one size.
func (b *Batch) check(size *comb.Size) {
	sized := b.sized[:0]
	for i, t := range b.tables {
		if t != nil && t.size == size {
			sized = append(sized, b.checks[i])
			sized[len(sized)-1].Table = t.entries
		}
	}
	b.sized = sized
	b.workspace.Check(size, sized)
	for i := 0; len(sized) > 0; i++ {
		if t := b.tables[i]; t != nil && t.size == size {
			b.checks[i].Passed, sized = sized[0].Passed, sized[1:]
		}
	}
	clear(b.sized)
}
