package store

import (
	"tallowreach.example/echomem/internal/store/query"
	"tallowreach.example/echomem/internal/store/tally"
)

// The types of the queries that a Store embeds.
type (
	Signers        = query.Signers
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
	Explanation    = query.Explanation
	SharedEvidence = query.SharedEvidence
	GivenEvidence  = query.GivenEvidence
	Uncounted      = query.Uncounted
	Changed        = query.Changed
	Fall           = query.Fall
	AgentStats     = query.AgentStats
	FeedEvent      = query.FeedEvent
	Stood          = query.Stood
	StoodQuery     = query.StoodQuery
	Watch          = query.Watch
	WatchQuery     = query.WatchQuery
	Version        = query.Version
	WatchEvent     = query.WatchEvent
)

// RecentWindow is how far back the recent figures of AgentStats go.
const RecentWindow = tally.RecentWindow

// MostQuoted is query.MostQuoted.
const MostQuoted = query.MostQuoted

// Errors of a read.
var (
	ErrNotFound  = query.ErrNotFound
	ErrPending   = query.ErrPending
	ErrBadCursor = query.ErrBadCursor
	ErrGone      = query.ErrGone
)

// GoneEventID is query.GoneEventID.
var GoneEventID = query.GoneEventID
