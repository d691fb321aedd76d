// Package query answers questions about a store. Each is answered from one
// unchanging moment of it, and none holds up the writer.
package query

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math/rand/v2"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/counting"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/store/arrivals"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/pool"
	"tallowreach.example/echomem/internal/store/tally"
)

// Errors of a read.
var (
	ErrNotFound  = errors.New("not held here")
	ErrPending   = errors.New("still waiting for an ancestor")
	ErrBadCursor = errors.New("not a position that this store gave out")
	ErrGone      = errors.New("from a history that this store no longer has")
)

// Signers knows the lab's records. *identity.Registry is one.
type Signers interface {
	tally.Records
	Lab() claim.LabID
	// AgentCount returns how many agents have ever been enrolled.
	AgentCount() int
	WithdrawalStamp(n uint64) (stamp uint64, ok bool)
	// Withheld returns every withheld id, and the findings that records name with them, in order of arrival.
	Withheld() ([]claim.ID, []claim.FindingID)
}

// Source is the store, as queries see it.
type Source interface {
	// Read calls fn with the newest moment. An error that shows damage takes the store out of service.
	Read(fn func(tally.Pinned) error) error
	// Pin returns the newest moment, which can be read until unpin is called.
	Pin() (p tally.Pinned, unpin func())
	// Unwritable returns why the store cannot write, or nil.
	Unwritable() error
}

// Queries reads a store. It is safe for concurrent use.
type Queries struct {
	// Arrivals says when claims were accepted. The store sets it before it serves a read.
	Arrivals *arrivals.Timeline

	source  Source
	pool    *pool.Pool
	signers Signers
	meter   *tally.Meter
	opening []byte // differs each time that a store is opened

	// What readers work out for each other. The writer knows nothing of these.
	dossiers    dossiers
	chains      chains
	filters     filters
	withholding withholding
	touched     touched
	recentDrops recentDrops
}

// New returns the queries of a store. A block leaves the pool only after a moment that holds it is published.
func New(source Source, waiting *pool.Pool, signers Signers, meter *tally.Meter) *Queries {
	return &Queries{source: source, pool: waiting, signers: signers, meter: meter, opening: binary.BigEndian.AppendUint64(nil, rand.Uint64())}
}

// view reads one moment for one request.
type view struct {
	ledger.Reader
	*Queries
	ctx    context.Context
	ix     tally.Index
	state  *tally.State
	census *counting.Census            // the state's
	past   map[uint64]*counting.Census // the same, as it was after so many withdrawals
	stale  <-chan struct{}

	loaded    ledger.Held // the last that load read
	loadedSeq uint64
	card      *tally.Card            // of the finding in hand, if its list came with cards
	entry     tally.SubjectEntry     // likewise
	judged    map[claim.ID]judgement // beforehand
	ahead     retractionsAhead
	followed  stage // the last that a watch came to
	// private is the last dossier that was not worth keeping for others.
	private   *dossier
	privateOf uint64
}

func (q *Queries) viewOf(ctx context.Context, p tally.Pinned) *view {
	return &view{Reader: p.Ledger.Reader(), Queries: q, ctx: ctx, ix: tally.Read(p), state: p.State, census: &p.State.Census, stale: p.Stale}
}

func (q *Queries) read(ctx context.Context, fn func(*view) error) error {
	return q.source.Read(func(p tally.Pinned) error { return fn(q.viewOf(ctx, p)) })
}

// answer is read for a function that gives a value.
func answer[T any](ctx context.Context, q *Queries, fn func(*view) (T, error)) (value T, err error) {
	err = q.read(ctx, func(v *view) (err error) { value, err = fn(v); return err })
	return value, err
}

// readStep is how many claims a long read takes between looks at its context.
const readStep = 256

// pace returns the context's error, if any, at every readStep-th call of a loop.
func (v *view) pace(i int) error {
	if i%readStep != readStep-1 {
		return nil
	}
	return v.ctx.Err()
}

// count returns the distinct, unrevoked origins in a set.
func (v *view) count(set lineage.Origins, census *counting.Census) (int, error) {
	if census.Plain() {
		return int(set.Size), nil
	}
	if enrolment, ok := set.Only(); ok && census.Revoked(enrolment) {
		return 0, nil
	} else if ok {
		return 1, nil
	}
	members, err := v.ix.Graph.Members(set)
	return census.Count(members), err
}

// load is Load, but reads a claim that is asked for twice running only once.
func (v *view) load(seq uint64) (ledger.Held, error) {
	if v.loaded.Kind == 0 || v.loadedSeq != seq {
		h, err := v.Load(seq)
		if err != nil {
			return h, err
		}
		v.loaded, v.loadedSeq = h, seq
	}
	return v.loaded, nil
}

func (v *view) idOf(seq uint64) (claim.ID, error) {
	brief, err := v.Brief(seq)
	return brief.ID, err
}

// token spells a cursor or an event id: a mark and what follows it.
func token(m ledger.Mark, rest []byte) string {
	return string(appendToken(make([]byte, 0, 96), m, rest))
}

func appendToken(b []byte, m ledger.Mark, rest []byte) []byte {
	return base64.RawURLEncoding.AppendEncode(b, append(m.Append(make([]byte, 0, 64)), rest...))
}

// resume is parseToken for a stream. It is also ErrGone if claims that the stream would have gone on to have been dropped.
func (v *view) resume(token string) (m ledger.Mark, rest []byte, err error) {
	m, rest, err = v.parseToken(token)
	if err == nil && m.Claims > 0 && v.hasGapAfter(m) {
		err = ErrGone
	}
	return m, rest, err
}

// hasGapAfter reports whether any claim after a mark has been dropped.
func (v *view) hasGapAfter(m ledger.Mark) bool {
	return v.Held()-v.HeldBefore(m.Claims) != v.Head.Claims-m.Claims
}

// overtaken reports whether a stream is so far behind that the index has lost its place.
func (v *view) overtaken(m ledger.Mark) bool { return m.Claims < v.First() && !v.HasMark(m.Claims) }

// parseToken undoes token. A mark that this store's history does not pass through is ErrGone.
func (v *view) parseToken(token string) (m ledger.Mark, rest []byte, err error) {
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
