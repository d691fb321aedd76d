package api

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"
)

// subjectsAt returns the subjects of a page of findings, or the status of its refusal, and the path of the next page.
func (n *pagedNode) subjectsAt(path, after string) (subjects, next string) {
	if after != "" {
		path += "&after=" + url.QueryEscape(after)
	}
	reply := n.call("GET "+path, "")
	if reply.status != http.StatusOK {
		return fmt.Sprint(reply.status), ""
	}
	var all []any
	for _, f := range reply.json["findings"].([]any) {
		all = append(all, f.(map[string]any)["subject"])
	}
	next, _ = reply.json["next"].(string)
	return fmt.Sprint(all), next
}

func TestAJoinedListLeavesOutNoBugWhoseGroupChangesBetweenPages(t *testing.T) {
	for name, c := range map[string]struct {
		between func(n *pagedNode, link string)
		want    string
	}{
		"an older finding joins": {func(n *pagedNode, _ string) { n.join("bug", "oldest") }, "[old]"},
		"it parts":               {func(n *pagedNode, link string) { n.say(curator, retract(link)) }, "422"},
		"a total drops claims": {func(n *pagedNode, link string) {
			must(n.server.Registry.Add(n.lab.Retain(withTotal)))
			n.thin(clockOf(link))
		}, "422"},
	} {
		for _, order := range []string{"", "&sort=count"} {
			t.Run(name+order, func(t *testing.T) {
				withPagedNode(t, confirmed, func(n *pagedNode) {
					n.see("oldest", 4)
					n.see("old", 0)
					n.see("bug", 1, 2)
					link := n.join("bug", "old")
					n.see("top", 0, 1, 2, 3, 4)
					path := "/v1/findings?joined=true&min_count=2" + order
					first, next := n.subjectsAt(path+"&limit=1", "")
					equal(t, "the first page", first, "[top]")
					c.between(n, link.ID)
					rest, _ := n.subjectsAt(path, next)
					equal(t, "the rest", rest, c.want)
				})
			})
		}
	}
}

func TestAJoinedBugsRegressionIsOfferedAndExplained(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		a := n.see("a", 1)
		n.see("b", 2)
		n.join("a", "b")
		n.say(1, resolve(a.ID))
		again := n.see("b", 3)
		work, _ := n.subjectsAt("/v1/next", "")
		equal(t, "the work", work, "[b]")
		for _, finding := range []string{a.Finding, again.Finding} {
			seen, _ := n.call("GET /v1/findings/"+finding+"/explain", "").json["seen_since"].([]any)
			equal(t, "the claims since the resolve", len(seen), 1)
		}
	})
}

func TestAJoinedBugIsOfferedOnceAMembersConclusionFalls(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		n.see("a", 1)
		crash := n.say(2, observe("crash", "crashes"))
		n.say(2, derive("b", "exploitable", crash.ID))
		n.join("a", "b")
		work, _ := n.subjectsAt("/v1/next?verdict=exploitable", "")
		equal(t, "the work with two witnesses", work, "[]")
		n.say(2, retract(crash.ID))
		work, _ = n.subjectsAt("/v1/next?verdict=exploitable", "")
		equal(t, "the work with one", work, "[a]")
	})
}

func TestAJoinedListGivesABugOnceThoughAnOlderMemberComesBetweenPages(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		a := n.see("bug a", 1, 2)
		n.see("bug m", 1, 2)
		n.join("bug a", "bug z")
		const path = "/v1/findings?joined=true&prefix=bug"
		first, next := n.subjectsAt(path+"&limit=1", "")
		equal(t, "the first page", first, "[bug a]")
		older := observe("bug z", "exploitable")
		older.At = a.At.Add(-time.Minute)
		n.say(3, older)
		rest, _ := n.subjectsAt(path, next)
		equal(t, "the rest", rest, "[bug m]")
	})
}
