package store

import (
	"context"
	"crypto/sha256"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/lineage"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/query/explain"
	"tallowreach.example/echomem/internal/query/next"
	"tallowreach.example/echomem/internal/query/watch"
	"tallowreach.example/echomem/internal/store/pool"
	"tallowreach.example/echomem/internal/store/tally"
)

// These tests judge a store by its answers. So here, and only here, it has the methods of its readers.

type reads struct {
	*query.Queries
	*watch.Streams
	*next.Dealer
}

func (s *Store) reads() reads {
	if s.dropObserver.Load() == nil {
		q := query.New(s)
		s.dropObserver.CompareAndSwap(nil, new(DropObserver(reads{q, watch.New(q), next.New(q, "node")})))
	}
	return (*s.dropObserver.Load()).(reads)
}

func (s *Store) Queries() *query.Queries { return s.reads().Queries }

type (
	Resolved       = query.Resolved
	ClaimQuery     = query.ClaimQuery
	EvidenceQuery  = query.EvidenceQuery
	Finding        = query.Finding
	FindingQuery   = query.FindingQuery
	Threshold      = query.Threshold
	Reason         = query.Reason
	Withdrawer     = query.Withdrawer
	Original       = query.Original
	Witness        = query.Witness
	Roots          = query.Roots
	SharedEvidence = query.SharedEvidence
	GivenEvidence  = query.GivenEvidence
	Uncounted      = explain.Uncounted
	Changed        = explain.Changed
	Fall           = query.Fall
	Watch          = watch.Watch
	WatchQuery     = watch.Query
	Version        = query.Version
	WatchEvent     = watch.Event
)

var (
	ErrNotFound  = query.ErrNotFound
	ErrPending   = query.ErrPending
	ErrBadCursor = query.ErrBadCursor
	ErrGone      = query.ErrGone
)

func (s *Store) Agents() (agents []query.AgentStats, err error) { return s.reads().Agents() }

func (s *Store) Claim(id claim.ID) (query.Resolved, error) { return s.reads().Claim(id) }

func (s *Store) ReaderOf(ids []claim.ID) func(claim.ID) (query.Resolved, error) {
	read := s.reads().ReaderOf(ids)
	return func(id claim.ID) (query.Resolved, error) { return read(id, claim.Block{}) }
}

func (s *Store) Claims(ctx context.Context, q query.ClaimQuery) (claims []query.Resolved, next string, err error) {
	return s.reads().Claims(ctx, q)
}

func (s *Store) Finding(id claim.FindingID) (query.Finding, []query.Witness, error) {
	return s.reads().Finding(id)
}

func (s *Store) VersionedFinding(id claim.FindingID) (query.Finding, []query.Witness, query.Version, error) {
	return s.reads().ReadFinding(context.Background(), id, true, false)
}

func (s *Store) FindingNumbers(id claim.FindingID) (query.Finding, query.Version, error) {
	f, _, version, err := s.reads().ReadFinding(context.Background(), id, false, false)
	return f, version, err
}

func (s *Store) Findings(ctx context.Context, q query.FindingQuery) (findings []query.Finding, next string, err error) {
	return s.reads().Findings(ctx, q)
}

func (s *Store) Evidence(ctx context.Context, id claim.FindingID, q query.EvidenceQuery) (given []query.GivenEvidence, next string, err error) {
	return s.reads().Evidence(ctx, id, q)
}

func (s *Store) HasHash(id claim.FindingID, hash [sha256.Size]byte) (bool, error) {
	return s.reads().HasHash(id, hash)
}

func (s *Store) Preview(ctx context.Context, records tally.Records, limit int) (query.Preview, error) {
	return s.reads().Preview(ctx, records, limit, func(float64) {})
}

func (s *Store) AcceptedTimes(side pool.Side) (times []uint64, err error) {
	return s.reads().AcceptedTimes(side)
}

func (s *Store) Ties(origin string, id claim.FindingID, run string, clock uint64) (tied bool, err error) {
	return s.reads().Ties(origin, id, run, clock)
}

func (s *Store) AnyRetraction(ids []claim.ID) (index int, err error) {
	return s.reads().AnyRetraction(ids)
}

func (s *Store) Compare(ctx context.Context, a, b claim.ID) (lineage.Comparison, error) {
	return s.reads().Compare(ctx, a, b)
}

func (s *Store) Roots(ctx context.Context, id claim.ID) (query.Roots, error) {
	return s.reads().Roots(ctx, id)
}

func (s *Store) Survey(p tally.Pinned) *query.Survey { return s.reads().Survey(p) }

func (s *Store) Feed(lastEventID string) (*watch.Feed, error) { return s.reads().Feed(lastEventID) }

func (s *Store) Watch(q watch.Query, lastEventID string) (*watch.Watch, error) {
	return s.reads().Watch(q, lastEventID)
}

func (s *Store) ExplainFinding(ctx context.Context, id claim.FindingID, limit int) (explain.Explanation, error) {
	return explain.Finding(ctx, s.Queries(), id, limit)
}

func (s *Store) ExplainClaim(ctx context.Context, id claim.ID, limit int) (explain.Explanation, error) {
	return explain.Claim(ctx, s.Queries(), id, limit)
}
