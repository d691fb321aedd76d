package publish

import (
	"errors"
	"testing"

	"tallowreach.example/echomem/claim"
)

func TestAnItemMayNameTheFindingOfAnEarlierOne(t *testing.T) {
	for _, made := range []claim.Claim{{Subject: " s ", Verdict: "v"}, {Subject: "s", Body: "the statement"}} {
		p, agent := newPublisher(t, fullPeer{})
		made.Kind, made.At = claim.Observe, 5
		finding := claim.FindingOf("s", made.Verdict, made.Body)
		naming := func(kind claim.Kind, at uint64) Draft {
			return Draft{Claim: claim.Claim{Kind: kind, At: at}, Finding: &finding, Dated: true}
		}
		if early := send(t, p, agent, naming(claim.Observe, 4), naming(claim.Resolve, 4)); !errors.Is(early[0].Err, ErrNoSuchFinding) || !errors.Is(early[1].Err, ErrNoSuchFinding) {
			t.Errorf("with no earlier item they gave %v and %v", early[0].Err, early[1].Err)
		}
		batch := []Draft{{Claim: made, Dated: true}, naming(claim.Observe, 6), naming(claim.Resolve, 7), naming(claim.Observe, 8)}
		first := send(t, p, agent, batch...)
		for i, again := range send(t, p, agent, batch...) {
			held, err := p.Queries.Claim(again.ID)
			if first[i].Err != nil || err != nil || first[i].ID != again.ID || !first[i].Copied || held.Finding != finding {
				t.Errorf("item %d gave %+v, and then %+v, %v", i, first[i], again, err)
			}
			if i > 0 && first[i].ID.Clock() <= first[i-1].ID.Clock() {
				t.Errorf("item %d does not follow the one before", i)
			}
		}
	}
}
