//go:build linux

package web_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/test/lab"
)

var realNodes = flag.Int("nodes", 6, "how many real nodes the page is shown through a split")

func TestMain(m *testing.M) { lab.Main(m) }

func TestThePageFollowsARealSplit(t *testing.T) {
	findBrowser(t)
	t.Parallel()
	lab.Isolate(t, func() {
		all, near := *realNodes, *realNodes/2
		l := lab.Up(t, lab.Plan{Nodes: all, Agents: 1})
		report := func(node int, subject string) {
			agent := client.New(l.Nodes[node].API, l.Nodes[node].Agents[0].Token)
			for _, r := range []client.Request{{Kind: client.Observe, Subject: subject, Verdict: "crash"}, client.Same("here", "there", "")} {
				_, err := agent.Publish(t.Context(), r)
				check(t, err)
			}
		}
		b := openURL(t, l.Nodes[0].API)
		b.signIn(l.Nodes[0].Agents[0].Token)
		b.click("#nodes")
		b.await("#unwell", "")

		l.Split(l.All()[:near]...)
		b.await("#partial", fmt.Sprintf("%d of %d nodes", near, all))
		b.awaitTexts(".nodes tr", "the far side silent", func(rows []string) bool {
			return len(slices.DeleteFunc(rows, func(row string) bool { return strings.Fields(row)[1] != "silent" })) == all-near
		})
		b.screenshot("split")
		report(0, "here")
		report(all-1, "there")
		b.visit("#/?joined=1")
		b.expect(".count", "1")

		l.Heal()
		l.AwaitAgreed(l.All()...)
		b.expect(".count", "2")
		b.expect("#partial")
		b.screenshot("healed")
	})
}
