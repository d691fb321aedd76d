package importer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

func TestWhichLinesGetAKey(t *testing.T) {
	const inFile, inPipe = true, false
	for _, c := range []struct {
		line   string
		placed bool
		key    string
	}{
		{`{"kind":"observe","run":"r"}`, inPipe, `"key":"r"`},
		{`{"kind":"observe","run":"r","key":null,"at":null}`, inFile, `"key":"r"`},
		{`{"kind":"observe","run":"r","key":"own"}`, inFile, `"key":"own"`},
		{`{"kind":"observe","run":"r","key":""}`, inFile, `"key":"r"`},
		{`{"kind":"observe","run":"r","key":7}`, inFile, `"key":7`},
		{`{"kind":"derive"}`, inFile, `"key":"line:`},
		{`{"kind":"derive"}`, inPipe, ``},
		{`{"kind":"observe","run":"r","at":"2031-01-01T00:00:00Z"}`, inFile, ``},
		{`{"kind":"relay"}`, inFile, ``},
	} {
		round := []Item{{Request: []byte(c.line)}}
		if c.placed {
			round[0].place = claim.Digest{1}
		}
		err := new(keyer).key(t.Context(), nil, round)
		if got := string(round[0].Request); err != nil || !strings.Contains(got, c.key) || strings.Count(got, `"key"`) != min(len(c.key), 1) {
			t.Errorf("%s became %s, %v", c.line, got, err)
		}
	}
}

func TestLinesAfterARetractionListItsFindingOnceARound(t *testing.T) {
	parent, lists := claim.MakeID(1, [32]byte{}).String(), 0
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/claims" {
			_, _ = fmt.Fprintf(w, `{"agent":"ada","finding":"%v"}`, claim.FindingOf("s", "v", ""))
			return
		}
		lists++
		const one = `{"id":%q,"kind":"observe","subject":"s","verdict":"v","run":%q,"retracted":true,"withdrawn_by":%q}`
		const undo = `{"id":%q,"kind":"retract","parents":[%q]}`
		_, _ = fmt.Fprintf(w, `{"claims":[`+one+","+undo+","+one+","+undo+`]}`, parent, "r0", client.ByRetraction, "2", parent, "3", "r1", client.ByRetraction, "4", "3")
	}))
	defer node.Close()
	var k keyer
	for rounds := 1; rounds <= 2; rounds++ {
		round := []Item{
			{Request: fmt.Appendf(nil, `{"kind":"retract","parents":[%q]}`, parent)},
			{Request: []byte(`{"kind":"observe","subject":"other","verdict":"v","run":"r1"}`)},
		}
		for i := range 30 {
			round = append(round, Item{Request: fmt.Appendf(nil, `{"kind":"observe","subject":"s","verdict":"v","run":"r%d"}`, i%3)})
		}
		if err := k.key(t.Context(), client.New(node.URL, "token"), round); err != nil {
			t.Fatal(err)
		}
		for i, item := range round[2:] {
			if (item.Skip == Withdrawn) != (i%3 == 1) || item.keyed {
				t.Errorf("a line of run r%d became %s, or is skipped as %q", i%3, item.Request, item.Skip)
			}
		}
		if lists != rounds || !round[1].keyed {
			t.Errorf("%d rounds took %d lists, and a line of another finding became %s", rounds, lists, round[1].Request)
		}
	}
}
