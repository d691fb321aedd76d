package importer

import (
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

func TestWhichLinesOfAKnownFileKeepTheirDates(t *testing.T) {
	first := time.Date(2031, 1, 1, 0, 0, 0, 0, time.UTC)
	var round []Item
	for _, rest := range []string{`"run":"refused"`, `"built_at":"2031-01-01T00:00:08Z"`, `"run":"held"`} {
		round = append(round, Item{Request: RawRequest(`{"kind":"observe","subject":"s","verdict":"v",` + rest + `}`), place: claim.DigestOf(rest), changed: first})
	}
	var k keyer
	made, at := madeByName{}, first.Add(2*time.Microsecond)
	k.earlier.made.in = map[claim.FindingID]madeByName{claim.FindingOf("s", "v", ""): made}
	k.earlier.made.add(made, client.Claim{At: at, Line: claim.DigestOf(round[2].placeKey()).String(), AfterResolve: at.Add(time.Minute)})
	if err := k.recall(t.Context(), nil, parse(round), len(round)); err != nil {
		t.Fatal(err)
	}
	if !round[0].date.Equal(first) || round[1].again || round[2].Skip != Repeated {
		t.Errorf("the lines became %+v", round)
	}
}
