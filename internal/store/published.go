package store

import (
	"cmp"
	"context"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/ledger"
	"tallowreach.example/echomem/internal/store/seqset"
	"tallowreach.example/echomem/internal/store/tally"
)

// EachPublishedAfter calls fn for those of some claims that this node is known to have signed after a time of the lab's.
func (s *Store) EachPublishedAfter(ctx context.Context, after uint64, among *seqset.Set, fn func(claim.ID)) error {
	earliest, _ := s.Arrivals.Around(time.UnixMicro(int64(after)))
	return s.Read(func(p tally.Pinned) error {
		from, err := p.Ledger.Reader().MarkBefore(earliest.End)
		if err != nil {
			return err
		}
		index := tally.Read(p)
		listErr := index.EachRow(from.Claims, among.Max()+1, func(r *tally.Row) bool {
			if among.Contains(r.Seq) && p.State.SignerTable.Node(r.Signer) == s.options.Node {
				var h ledger.Held
				if h, err = p.Ledger.Reader().Load(r.Seq); err == nil && s.Arrivals.Of(h.Record.Position).At() > after {
					fn(h.ID)
				}
				err = cmp.Or(err, ctx.Err())
			}
			return err == nil
		})
		return cmp.Or(err, listErr)
	})
}
