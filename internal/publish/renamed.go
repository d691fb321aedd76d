package publish

import (
	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store/ledger"
)

// answerWithFirstMethod makes p the claim that a new request repeats under another method's name, if there is one. Each open
// claim offers its method, so one log would otherwise pass for two tools. Only a key that is its run or report says that it is the same log.
func (s *sealer) answerWithFirstMethod(p *Outcome, r *Draft) (bool, error) {
	if !r.namesItsLogsMethod() {
		return false, nil
	}
	like := func(held *ledger.Held) bool {
		c, _, err := claim.Decode(p.block.Payload)
		c.Method = held.Method
		return err == nil && saysNoMore(c, held)
	}
	held, found, err := s.Queries.WithOtherMethod(s.agent.Name(), p.finding, &r.Claim, like)
	if !found && err == nil {
		held, found, err = s.withOtherMethodInBatch(p, r, like)
	}
	if !found || err != nil {
		return false, err
	}
	if made, err := s.wasMade(p, r); made || err != nil {
		return false, err
	}
	p.block, p.ID = held.Record.Block, held.ID
	return true, nil
}

func (r *Draft) namesItsLogsMethod() bool {
	return r.Kind == claim.Observe && r.Method != "" && r.Run != "" && r.isKeyedByItsAct()
}

// A result is what one log says of one finding.
type result struct {
	finding claim.FindingID
	key     claim.Digest
}

// noteMethod remembers an item of a batch that names its log's method.
func (s *sealer) noteMethod(p *Outcome, r *Draft) {
	if of := (result{p.finding, r.Key}); r.namesItsLogsMethod() && len(s.methods[of]) < query.MostCompared {
		s.methods[of] = append(s.methods[of], namedMethod{p, claim.NormalVerdict(r.Method)})
	}
}

type namedMethod struct {
	item *Outcome
	name string
}

// withOtherMethodInBatch is Queries.WithOtherMethod for the earlier items of a batch.
func (s *sealer) withOtherMethodInBatch(p *Outcome, r *Draft, like func(*ledger.Held) bool) (held ledger.Held, found bool, err error) {
	method := claim.NormalVerdict(r.Method)
	for _, earlier := range s.methods[result{p.finding, r.Key}] {
		if earlier.name == method {
			continue
		}
		held.Record.Block = earlier.item.block
		if held.Claim, held.ID, err = claim.Decode(held.Record.Payload); err != nil {
			return held, false, err
		} else if claim.NormalVerdict(held.Method) != method && like(&held) { // it may have been given its first method
			return held, true, nil
		}
	}
	return held, false, nil
}
