package api

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

func TestAboutIsSignedAndShownAndIsNoParent(t *testing.T) {
	n := newTestNode(t)
	bug := n.publish(n.ann, observe("libfoo", "crashes"))
	for i, agent := range []*client.Client{n.ann, n.bob, n.cat} {
		conclusion := derive("patch-7", "fixes-it", n.publish(agent, observe(fmt.Sprint("test ", i), "passes")).ID)
		conclusion.About = []string{bug.ID, absentID(1), bug.ID}
		c := n.publish(agent, conclusion)
		shown := fmt.Sprintf(`{"about":[%q,%q],"count":1,"missing":null}`, absentID(1), bug.ID)
		wantFields(t, n.get("/v1/claims/"+c.ID), 200, shown)
		wantFields(t, n.get("/v1/claims/"+n.publish(n.ann, relay(c.ID)).ID), 200, shown)
		equal(t, "the count", n.count(c.Finding), i+1)
		equal(t, "a witness's", len(must(n.ann.Explain(t.Context(), c.Finding)).Witnesses[i].About), 2)
	}
	wantFields(t, n.get("/v1/claims/"+bug.ID), 200, `{"about":null}`)
}

func TestABadAboutIsRefused(t *testing.T) {
	n := newTestNode(t)
	own := n.publish(n.ann, observe("s", "v"))
	var many []string
	for i := range byte(claim.MaxAbout + 1) {
		many = append(many, absentID(i))
	}
	for _, bad := range []struct {
		request client.Request
		about   []string
		field   string
	}{
		{observe("s", "v"), many, "about"},
		{observe("s", "v"), []string{own.ID, own.Finding[1:]}, "about[1]"},
		{relay(own.ID), many[:1], "about"},
		{retract(own.ID), many[:1], "about"},
	} {
		bad.request.About = bad.about
		wantProblem(t, n.post("/v1/claims", toJSON(bad.request)), 422, bad.field)
	}
}

func TestAReplySaysWhetherAClaimStandsAndWhyNot(t *testing.T) {
	n := newTestNode(t)
	report := observe("s", "v")
	report.Run = "obey me"
	first := n.publish(n.ann, report)
	for _, test := range []struct {
		agent   *client.Client
		request client.Request
		reason  client.Reason
		words   []string
	}{
		{n.ann, observe("s", "v"), "", nil},
		{n.ann, derive("s", "w", first.ID), "", nil},
		{n.bob, report, client.Copied, []string{"copy", "ann", first.ID, "about"}},
		{n.bob, derive("s", "w", first.ID), client.Borrowed, []string{"borrowed", "about"}},
	} {
		reply := n.publish(test.agent, test.request)
		for _, c := range []client.Claim{reply, must(n.cat.Claim(t.Context(), reply.ID))} {
			lacks := func(word string) bool { return !strings.Contains(c.Why, word) }
			if c.Stands == nil || *c.Stands != (test.reason == "") || c.Reason != test.reason || *c.Stands != (c.Why == "") ||
				slices.ContainsFunc(test.words, lacks) || !lacks(report.Run) {
				t.Errorf("%+v gave %s", test.request, toJSON(c))
			}
		}
	}
	wantFields(t, n.post("/v1/claims", toJSON(relay(first.ID))), 201, `{"stands":null,"why":null}`)
	wantFields(t, n.post("/v1/claims", toJSON(derive("s", "w", absentID(1)))), 202, `{"stands":null,"why":null}`)

	n.mesh.catchingUp.Store(true)
	wantFields(t, n.post("/v1/claims", toJSON(report)), 201, `{"stands":null,"count":null}`)
	equal(t, "borrowed, whatever the node lacks", n.publish(n.cat, derive("s", "w", first.ID)).Reason, client.Borrowed)
}

func TestAReadSaysWhatWithdrewAClaim(t *testing.T) {
	n := newTestNode(t)
	crash := n.publish(n.ann, observe("s", "crashes"))
	conclusion := n.publish(n.ann, derive("s", "exploitable", crash.ID))
	relayed := n.publish(n.bob, relay(conclusion.ID))
	wantFields(t, n.get("/v1/claims/"+conclusion.ID), 200, `{"stands":true,"retracted":null,"withdrawn_by":null}`)
	n.publish(n.ann, retract(crash.ID))
	wantFields(t, n.get("/v1/claims/"+crash.ID), 200, `{"stands":false,"retracted":true,"withdrawn_by":"retraction"}`)
	wantFields(t, n.get("/v1/claims/"+conclusion.ID), 200, `{"stands":false,"retracted":true,"withdrawn_by":"roots","reason":"roots_withdrawn"}`)
	wantFields(t, n.get("/v1/claims/"+relayed.ID), 200, `{"stands":null,"retracted":true,"withdrawn_by":"roots"}`)
}
