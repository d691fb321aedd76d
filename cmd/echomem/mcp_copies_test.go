package main

import (
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestMCPGuardMakesNoWitnessOfACopy(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	const me, other, sweeper = 0, 1, 2
	type giver struct {
		agent  int
		copied bool
	}
	model, hash := connectAgent(t, node, me), strings.Repeat("a1", 32)
	for subject, c := range map[string]struct {
		givers  []giver
		refused bool
	}{
		"another's copy":             {[]giver{{sweeper, true}}, true},
		"a copy, then the original":  {[]giver{{sweeper, true}, {other, false}}, true},
		"a copy, then my original":   {[]giver{{sweeper, true}, {me, false}}, false},
		"my copy":                    {[]giver{{me, true}}, true},
		"my copy, then the original": {[]giver{{me, true}, {other, false}}, true},
		"my copy, then my original":  {[]giver{{me, true}, {me, false}}, false},
	} {
		for _, g := range c.givers {
			_, err := node.Node.Client(g.agent).Publish(t.Context(), client.Request{
				Kind: client.Observe, Subject: subject, Verdict: "bad", Copy: g.copied, Evidence: []client.Evidence{{SHA256: hash}},
			})
			must(t, err)
		}
		if result, said := model.try("observe", object{"subject": subject, "verdict": "bad", "evidence": []object{{"sha256": hash}}}); result.IsError != c.refused {
			t.Errorf("after %s: %s", subject, said)
		}
	}
}

func TestMCPGuardKnowsACopyBeneathADerivation(t *testing.T) {
	t.Parallel()
	node, hash := startMCPLab(t, 1)[0], strings.Repeat("a1", 32)
	ann := node.Node.Client(0)
	copied, err := ann.Publish(t.Context(), client.Request{Kind: client.Observe, Subject: "bug", Verdict: "reported", Copy: true, Evidence: []client.Evidence{{SHA256: hash}}})
	must(t, err)
	_, err = ann.Publish(t.Context(), client.Request{Kind: client.Derive, Subject: "bug", Verdict: "exploitable", Parents: []string{copied.ID}})
	must(t, err)
	connectAgent(t, node, 0).refused("observe", object{"subject": "bug", "verdict": "exploitable", "evidence": []object{{"sha256": hash}}}, "use relay")
}

func TestMCPGuardKnowsTheEvidenceOfAWholeGroup(t *testing.T) {
	t.Parallel()
	nodes := startMCPLab(t, 2)
	ann, bob, cat := connectAgent(t, nodes[0], 0), connectAgent(t, nodes[1], 0), connectAgent(t, nodes[0], 1)
	seen := func(subject, verdict, uri string) object {
		return object{"subject": subject, "verdict": verdict, "evidence": []object{{"uri": uri}}}
	}
	header := ann.call("observe", seen("header", "reported", "s3://1"), "Count 1")["id"]
	body := bob.call("observe", seen("body", "reported", "s3://2"), "Count 1")["id"]
	bob.call("observe", seen("body", "exploitable", "s3://3"), "Count 1")
	ann.call("same", object{"finding": header, "as": body}, "Count 1")
	bob.call("same", object{"finding": header, "as": body}, "Count 2")

	cat.refused("observe", object{"finding": header, "evidence": []object{{"uri": "s3://2"}}}, "use relay")
	cat.refused("observe", object{"finding": header, "evidence": []object{{"uri": body}}}, "use relay")
	cat.refused("observe", seen("header", "exploitable", "s3://3"), "use relay") // which has no finding yet
	cat.call("observe", seen("header", "reported", "s3://4"), "Count 2")
}
