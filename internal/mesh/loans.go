package mesh

import (
	"context"
	"time"

	"tallowreach.example/echomem/claim"
)

// Lenders is that of mend.Peers.
func (m *Mesh) Lenders() (names []string) {
	m.input(func(now time.Duration) { names = m.machine.Loans(now).Lenders() })
	return names
}

// Borrow is that of mend.Peers. One call may be under way at a time.
func (m *Mesh) Borrow(ctx context.Context, peer string, ids []claim.ID) ([]claim.Block, error) {
	var blocks []claim.Block
	ended := make(chan error, 1)
	m.input(func(now time.Duration) {
		m.machine.Loans(now).Ask(peer, ids, func(got []claim.Block, err error) {
			blocks = got
			ended <- err
		})
	})
	select {
	case err := <-ended:
		return blocks, err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-m.ctx.Done():
		return nil, m.ctx.Err()
	}
}
