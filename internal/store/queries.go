package store

import "tallowreach.example/echomem/internal/store/tally"

// The types of the queries that a Store embeds.
type (
	Signers      = tally.Signers
	Resolved     = tally.Resolved
	ClaimQuery   = tally.ClaimQuery
	Finding      = tally.Finding
	FindingQuery = tally.FindingQuery
	Threshold    = tally.Threshold
	Witness      = tally.Witness
	Roots        = tally.Roots
	Feed         = tally.Feed
	FeedEvent    = tally.FeedEvent
	Watch        = tally.Watch
	WatchEvent   = tally.WatchEvent
)

// Errors of a read.
var (
	ErrNotFound  = tally.ErrNotFound
	ErrPending   = tally.ErrPending
	ErrBadCursor = tally.ErrBadCursor
	ErrGone      = tally.ErrGone
)
