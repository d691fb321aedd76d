//go:build linux

package test

import (
	"fmt"
	"sync"
	"time"

	"tallowreach.example/echomem/test/history"
	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// A rareCase is a few claims that some planted bug needs, and that seconds of the random load can lack.
type rareCase struct {
	run         *recorded
	node, agent int
	subject     string
}

// play has every agent act out a case, each on a subject of its own, so that the load's voids cannot spoil them all.
func (r *recorded) play(name string, act func(rareCase)) {
	var all sync.WaitGroup
	for node := range r.Nodes {
		for agent := range r.Nodes[node].Agents {
			all.Go(func() { act(rareCase{r, node, agent, r.Subject(fmt.Sprintf("%s/%d/%d", name, node, agent))}) })
		}
	}
	all.Wait()
}

// awaitHorizonAfter waits until every node's horizon has passed a time. A busy machine makes fewer cuts in a second.
func (r *recorded) awaitHorizonAfter(at history.Time) {
	for _, node := range r.lab.All() {
		eventually(r.t, "a horizon after the rare cases", func() bool { return r.lab.Status(node).Horizon > at.String() })
	}
}

func (c rareCase) observation() httpapi.Request {
	return httpapi.Request{Kind: httpapi.Observe, Subject: c.subject, Verdict: "exploitable", Body: "seen"}
}

func (c rareCase) observe() string { return c.run.Publish(c.node, c.agent, c.observation()) }

func (c rareCase) cite(kind, parent string, drop ...string) string {
	if parent == "" {
		return ""
	}
	return c.run.Publish(c.node, c.agent, httpapi.Request{Kind: kind, Parents: []string{parent}, Drop: drop})
}

func (c rareCase) witness() { c.observe() }
func (c rareCase) orphan()  { c.cite(httpapi.Relay, c.run.InventedID()) }

func (c rareCase) relayOfADroppedBody() {
	c.cite(httpapi.Relay, c.cite(httpapi.Relay, c.observe(), "body"))
}

func (c rareCase) twoWitnesses() {
	c.witness()
	c.node = (c.node + 1) % len(c.run.Nodes)
	c.witness()
}

func (c rareCase) resolved() {
	c.twoWitnesses()
	c.cite(httpapi.Resolve, c.observe())
}

func (c rareCase) aRunAgainAfterItsResolve() {
	log := c.observation()
	log.Run = "job"
	c.cite(httpapi.Resolve, c.run.Publish(c.node, c.agent, log))
	c.run.Publish(c.node, c.agent, log)
}

// aRetractionInOneOfTwoJoinedFindings leaves a witness in the first, so their joined count is 1.
func (c rareCase) aRetractionInOneOfTwoJoinedFindings() {
	other := c
	other.subject += "/other"
	c.witness()
	other.cite(httpapi.Retract, other.observe())
	link := httpapi.Request{Kind: httpapi.Observe, Subject: c.subject, SameAs: other.subject}
	for _, node := range []int{c.node, (c.node + 1) % len(c.run.Nodes)} {
		c.run.Publish(node, c.agent, link)
	}
}

func (c rareCase) witnessesAndARetractedKey() {
	keyed := c.observation()
	keyed.Run, keyed.Key = "import", "first"
	c.run.Publish(c.node, c.agent, keyed)
	keyed.Key = "second" // a retraction keeps its parent, so only the first stays for its key alone
	c.cite(httpapi.Retract, c.run.Publish(c.node, c.agent, keyed))
	c.twoWitnesses()
}

// stayLiveUntilFar has one witness repeat itself, and read between its claims, until the far horizon is a step past a time.
func (c rareCase) stayLiveUntilFar(at history.Time) {
	for began := time.Now(); c.run.lab.Status(c.node).FarHorizon <= at.Add(2*time.Second).String(); {
		if time.Since(began) > lab.Patience {
			c.run.t.Errorf("no far horizon has passed %s", c.subject)
			return
		}
		c.witness()
		for range 8 {
			time.Sleep(200 * time.Millisecond)
			c.run.ReadSubject(c.node, c.subject)
		}
	}
}
