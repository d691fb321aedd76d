//go:build linux

package test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// withheldChain returns an observation for observer and n relays for relayer,
// each of the one before, with the ids that they will have, root first. None is
// published. An id follows from the payload alone, so it is worked out from the
// payloads of two sample claims, which are.
func withheldChain(observer, relayer agent, n int) (root httpapi.Request, relays []httpapi.Request, ids []string) {
	t := observer.t
	const at = "2026-01-01T00:00:00Z"
	root = observation("sample root")
	root.At = at
	sampleRoot := observer.publish(root).ID
	relay := relayOf(sampleRoot)
	relay.At = at
	eventually(t, "the sample", func() bool { return relayer.batch(relay)[0].Status == httpapi.Stored })
	rootPayload := get[httpapi.Block](observer, "/v1/claims/"+sampleRoot+"/block").Payload
	relayPayload := get[httpapi.Block](relayer, "/v1/claims/"+relayer.publish(relay).ID+"/block").Payload

	clock := instant(t, at).UnixMicro()
	add := func(payload, old, new []byte) {
		ids = append(ids, fmt.Sprintf("%016x-%x", clock+int64(len(ids)), sha256.Sum256(bytes.Replace(payload, old, new, 1))))
	}
	root.Subject = "absent root"
	add(rootPayload, []byte("sample root"), []byte(root.Subject))
	for i := range n {
		relay.Parents = ids[i : i+1 : i+1]
		relays = append(relays, relay)
		add(relayPayload, idBytes(t, sampleRoot), idBytes(t, ids[i]))
	}
	return root, relays, ids
}

func idBytes(t testing.TB, id string) []byte {
	raw, err := hex.DecodeString(strings.Replace(id, "-", "", 1))
	must(t, err)
	return raw
}

func TestFiveHundredEchoesCountOne(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 4, Agents: 125})
	root := agentOf(t, l, 0, 0).publish(observation("rumour"))
	l.AwaitAgreed(l.All()...)
	var paths []string
	for node := range l.Nodes {
		for i, a := range agentsOf(t, l, node) {
			tip := a.publish(relayOf(root.ID)).ID
			if i%2 == 1 {
				tip = a.publish(derivation("rumour", tip)).ID
			}
			paths = append(paths, tip)
		}
	}
	l.AwaitAgreed(l.All()...)
	merge := agentOf(t, l, 1, 0).publish(derivation("rumour", paths...))
	l.AwaitAgreed(l.All()...)
	for node := range l.Nodes {
		a := agentOf(t, l, node, 0)
		roots, f := get[httpapi.Roots](a, "/v1/claims/"+merge.ID+"/roots"), a.finding(root.Finding)
		same(t, "parents, count and roots", []int{len(a.claim(merge.ID).Parents), a.count(merge.ID), roots.Roots}, []int{500, 1, 1})
		same(t, "the finding's count, cited and claims", []int{f.Count, f.Cited, f.Claims}, []int{1, 1, 1 + 500 + 4*62 + 1})
	}
}

// deepChain publishes a chain 100,000 deep on node 0, and returns its ends.
func deepChain(t testing.TB, l *lab.Lab) (root, tip string) {
	a := agentOf(t, l, 0, 0)
	request, relays, ids := withheldChain(a, a, 100_000)
	a.publish(request)
	same(t, "ids", a.batchAs(httpapi.Stored, relays...), ids[1:])
	return ids[0], ids[len(ids)-1]
}

func TestDeepChain(t *testing.T) {
	l, agents := oneNode(t)
	root, tip := deepChain(t, l)
	a := agents[1]
	c := a.claim(tip)
	same(t, "the tip", []any{c.Source, c.Subject, countOf(t, c)}, []any{root, "absent root", 1})
	same(t, "its roots", get[httpapi.Roots](a, "/v1/claims/"+tip+"/roots").Witnesses, []httpapi.Witness{{Origin: agents[0].name, ID: root}})
	same(t, "what it adds to its root", get[httpapi.Comparison](a, "/v1/compare?a="+root+"&b="+tip), httpapi.Comparison{Shared: 1, Relation: "echo"})
}

// The tip must cost the same to read as the root.
func BenchmarkReadDeepChain(b *testing.B) {
	l := lab.Up(b, lab.Plan{Nodes: 1})
	root, tip := deepChain(b, l)
	for _, end := range [][2]string{{"root", root}, {"tip", tip}} {
		b.Run(end[0], func(b *testing.B) {
			for a := agentOf(b, l, 0, 0); b.Loop(); {
				a.claim(end[1])
			}
		})
	}
}
