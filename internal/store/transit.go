package store

import "tallowreach.example/echomem/claim"

// A block in the pool is in transit if it came from a peer before its parent did, and no node counts it as a pending claim's second copy.
// Most are accepted elsewhere, and may expire there with that parent. So they go with the horizon, and are never handed on as pending.

// AllInTransit is the IngestOptions.InTransit of blocks that are only being spread or pulled.
func AllInTransit(*claim.ID) bool { return true }

// KeepsPending reports whether the pool holds a claim that is not in transit. To ingest one again without that mark makes it so.
func (s *Store) KeepsPending(id *claim.ID) bool { return s.pool.Keeps(id) }

// DropTransit discards those from before a horizon. The lab may keep some, so the node must then compare itself with its peers anew.
func (s *Store) DropTransit(horizon uint64) {
	s.writer.betweenTurns(func(w *writer) {
		if s.pool.DropTransit(horizon) > 0 {
			w.shed.Store(true)
		}
	})
	s.afterWrite()
}
