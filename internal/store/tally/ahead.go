package tally

// Ahead does the reading for some entries that need not wait for the writer. Its memory is used again.
type Ahead struct{}

// Look prepares verified entries for Apply, from any earlier moment of the store. Their
// Seq is not set yet, and a parent that is not accepted at that moment is ledger.Unknown.
func (*Ahead) Look(Pinned, []*Entry) error { return nil }
