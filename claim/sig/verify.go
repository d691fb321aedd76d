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
// builds its tables on first use: 1.5 kB, or 12 KiB in a Wide batch.
type Verifier struct {
	key  PublicKey
	comb atomic.Pointer[comb.Table] // nil until a batch has needed it, and for a key that is unfit
	// wide is set by a Wide batch, or while the key is one of some Frequent, which count its signatures in uses until then.
	wide atomic.Pointer[comb.WideTable]
	uses atomic.Int32

	once     sync.Once
	expanded *ed25519.ExpandedPublicKey // nil if key is no point on the curve
}

// NewVerifier returns a Verifier for key. A malformed key verifies nothing.
func NewVerifier(key PublicKey) *Verifier { return &Verifier{key: key} }

// Public returns the key.
func (v *Verifier) Public() PublicKey { return v.key }

// Narrow lets go of the key's wide table, if it has one.
func (v *Verifier) Narrow() { v.wide.Store(nil) }

func (v *Verifier) tables() *ed25519.ExpandedPublicKey {
	v.once.Do(func() { v.expanded, _ = ed25519.NewExpandedPublicKey(v.key[:]) })
	return v.expanded
}

// Verify reports whether signature is the key's signature of message. It always asks the library.
func (v *Verifier) Verify(message []byte, signature Signature) bool {
	tables := v.tables()
	return tables != nil && ed25519.VerifyExpanded(tables, message, signature[:])
}

// VerifyAll reports whether Verify would accept each of some signatures, for a fraction of its cost. Messages may have any length.
func (v *Verifier) VerifyAll(messages [][]byte, signatures []Signature) bool {
	var batch ed25519.BatchVerifier
	for i := range messages {
		batch.AddExpanded(v.tables(), messages[i], signatures[i][:])
	}
	return len(messages) == 0 || batch.VerifyBatchOnly(nil)
}

// Batch checks many signatures for a fraction of the cost of checking each.
// The zero value is an empty batch, and it is worth keeping for the next.
type Batch struct {
	// Frequent, if set, gives wide tables to the keys that this batch and others like it meet often.
	Frequent *Frequent
	// Wide gives one to every key, until its Narrow is called. Each takes 12 KiB.
	Wide bool

	library ed25519.BatchVerifier

	checks       []comb.Signature
	wide, narrow []comb.Signature // checks, parted
	verifiers    []*Verifier
	workspace    *comb.Workspace
	valid        []bool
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
	// With IFMA the arithmetic that wide tables save costs little more than loading them does.
	widens := (b.Wide || b.Frequent != nil) && !comb.IFMA
	if widens && !b.Wide {
		b.Frequent.count(b)
	}
	// In a loop of its own, the misses of the cache overlap.
	for i, v := range b.verifiers {
		b.checks[i].Table, b.checks[i].Wide, b.checks[i].Key = v.comb.Load(), v.wide.Load(), v.key
	}
	switch {
	case !widens:
		b.buildTables()
		b.workspace.Check(b.checks)
	case b.Wide:
		b.buildWideTables()
		b.workspace.CheckWide(b.checks)
	default:
		b.buildTables()
		b.checkBothWays()
	}
	b.valid = b.valid[:0]
	for i := range b.checks {
		check := &b.checks[i]
		b.valid = append(b.valid, check.Passed || b.verifiers[i].Verify(check.Message[:], check.Signature))
	}
	b.checks, b.verifiers = b.checks[:0], b.verifiers[:0]
	return b.valid
}

// checkBothWays uses wide tables where it has them.
func (b *Batch) checkBothWays() {
	for i := range b.checks {
		if b.checks[i].Wide != nil {
			b.wide = append(b.wide, b.checks[i])
		} else {
			b.narrow = append(b.narrow, b.checks[i])
		}
	}
	b.workspace.CheckWide(b.wide)
	b.workspace.Check(b.narrow)
	for i, wide, narrow := 0, b.wide, b.narrow; i < len(b.checks); i++ {
		if b.checks[i].Wide != nil {
			b.checks[i].Passed, wide = wide[0].Passed, wide[1:]
		} else {
			b.checks[i].Passed, narrow = narrow[0].Passed, narrow[1:]
		}
	}
	b.wide, b.narrow = b.wide[:0], b.narrow[:0]
}

// lacking lists once each key whose check lacks something.
func (b *Batch) lacking(lacks func(*comb.Signature) bool) (lacking []*Verifier, keys [][32]byte) {
	listed := map[*Verifier]bool{}
	for i := range b.checks {
		if v := b.verifiers[i]; lacks(&b.checks[i]) && !listed[v] {
			listed[v], lacking, keys = true, append(lacking, v), append(keys, v.key)
		}
	}
	return lacking, keys
}

// buildWideTables is buildTables for wide ones.
func (b *Batch) buildWideTables() {
	lacking, keys := b.lacking(func(s *comb.Signature) bool { return s.Wide == nil })
	if lacking == nil {
		return
	}
	for i, table := range b.workspace.NewWideTables(keys) {
		lacking[i].wide.Store(table)
	}
	for i := range b.checks {
		b.checks[i].Wide = b.verifiers[i].wide.Load()
	}
}

// buildTables gives a table to each key that is met for the first time. Batches that race build equal ones.
func (b *Batch) buildTables() {
	lacking, keys := b.lacking(func(s *comb.Signature) bool { return s.Table == nil })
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
