package tally

import (
	"context"
	"encoding/base64"
	"errors"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/index"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/pool"
)

// Errors of a read.
var (
	ErrNotFound  = errors.New("not held here")
	ErrPending   = errors.New("still waiting for an ancestor")
	ErrBadCursor = errors.New("not a position that this store gave out")
	ErrGone      = errors.New("from a history that this store no longer has")
)

// Signers knows the lab's enrolments and revocations. *identity.Registry is one.
type Signers interface {
	Lab() claim.LabID
	Signer(claim.EnrolmentID) (identity.Signer, bool)
	// Revocations returns how many revocations are known.
	Revocations() uint64
}

// Pinned is a store at one moment.
type Pinned struct {
	Ledger ledger.State
	Index  *index.Snapshot
	State  *State
	// Stale is closed once there is a later moment, or the store is out of service.
	Stale <-chan struct{}
}

// Source is the store, as queries see it.
type Source interface {
	// Read calls fn with the newest moment. An error that shows damage takes the store out of service.
	Read(fn func(Pinned) error) error
	// Unwritable returns why the store cannot write, or nil.
	Unwritable() error
}

// Queries reads a store. It is safe for concurrent use.
type Queries struct {
	source  Source
	pool    *pool.Pool
	signers Signers
}

// NewQueries returns the queries of a store. A block leaves the pool only after a moment that holds it is published.
func NewQueries(source Source, waiting *pool.Pool, signers Signers) *Queries {
	return &Queries{source, waiting, signers}
}

// view reads claims by seq for one request.
type view struct {
	ledger.Reader
	*Queries
	ix     *indexes
	census *lineage.Census
	asOf   uint64 // the revocations to heed
	stale  <-chan struct{}
}

func (q *Queries) viewOf(p Pinned) view {
	return view{p.Ledger.Reader(), q, indexesOf(p.Index, p.State.salt), p.State.census, p.State.revocations, p.Stale}
}

func (q *Queries) read(fn func(view) error) error {
	return q.source.Read(func(p Pinned) error { return fn(q.viewOf(p)) })
}

// inSteps calls step until it is done, or the context is.
func inSteps(ctx context.Context, step func() (done bool, err error)) (err error) {
	for done := false; !done && err == nil; {
		if err = ctx.Err(); err == nil {
			done, err = step()
		}
	}
	return err
}

// held is an accepted claim as it was signed, with its row.
type held struct {
	ledger.Held
	row row
}

func (v view) load(seq uint64) (h held, err error) {
	if h.row, err = v.ix.row(seq); err == nil {
		h.Held, err = v.Load(seq)
	}
	return h, err
}

// count returns the distinct, unrevoked origins in the union of sets.
func (v view) count(sets ...lineage.SetRef) (int, error) {
	if enrolment, ok := sets[0].Only(); ok && len(sets) == 1 {
		if _, counted := v.census.Origin(enrolment, v.asOf); counted {
			return 1, nil
		}
		return 0, nil
	}
	members, err := v.ix.graph.Members(sets...)
	return v.census.Count(members, v.asOf), err
}

// token spells a cursor or an event id: a mark and what follows it.
func token(m ledger.Mark, rest []byte) string {
	return base64.RawURLEncoding.EncodeToString(append(m.Append(make([]byte, 0, 64)), rest...))
}

// parseToken undoes token. A mark that this store's history does not pass through is ErrGone.
func (v view) parseToken(token string) (m ledger.Mark, rest []byte, err error) {
	b, err := base64.RawURLEncoding.DecodeString(token)
	m, rest, ok := ledger.ParseMark(b)
	if err != nil || !ok {
		return m, nil, ErrBadCursor
	}
	if ok, err = v.Knows(m); err == nil && !ok {
		err = ErrGone
	}
	return m, rest, err
}
