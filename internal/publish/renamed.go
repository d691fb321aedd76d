package publish

import (
	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/store/ledger"
)

// answerWithFirstMethod makes p the claim that a new request repeats under another method's name, if there is one. Each open
// claim offers its method, so one log would otherwise pass for two tools. Only a key that is its run or report says that it is the same log.
func (s *sealer) answerWithFirstMethod(p *Outcome, r *Draft) (bool, error) {
	if r.Kind != claim.Observe || r.Method == "" || r.Run == "" || !r.isKeyedByItsAct() {
		return false, nil
	}
	held, found, err := s.Queries.WithOtherMethod(s.agent.Name(), p.finding, &r.Claim, func(held *ledger.Held) bool {
		c, _, err := claim.Decode(p.block.Payload)
		c.Method = held.Method
		return err == nil && saysNoMore(c, held)
	})
	if !found || err != nil {
		return false, err
	}
	if made, err := s.wasMade(p, r); made || err != nil {
		return false, err
	}
	p.block, p.ID = held.Record.Block, held.ID
	return true, nil
}
