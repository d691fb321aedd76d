package api

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/proof"
	"tallowreach.example/echomem/internal/store"
)

// proved exports a finding, and checks that its proof says what the node does.
func (n *testNode) proved(finding string) proof.Proof {
	ctx := n.t.Context()
	file := must(proof.Export(ctx, n.ann, must(claim.ParseFindingID(finding)))).File
	got, want := must(proof.Verify(ctx, file, n.lab.Authority.Public())), must(n.ann.Finding(ctx, finding))
	equal(n.t, "count, open count, nodes and witnesses",
		fmt.Sprint(got.Count, got.OpenCount, got.Nodes, got.Witnesses), fmt.Sprint(want.Count, want.OpenCount, want.Nodes, want.Witnesses))
	return must(proof.Decode(file))
}

func TestAProofCountsAsTheNodeDoes(t *testing.T) {
	const claims, start = 90, 1_700_000_000_000_000
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng, n := rand.New(rand.NewPCG(seed, 0)), enrolled(t)
			keys := []*identity.AgentKey{n.keys["bob"], n.lab.AddAgent("rekeyed", "n1"), n.lab.AddAgent("rekeyed", "n2"), n.lab.AddAgent("back", "n3")}
			if seed%2 == 0 {
				n.lab.RevokeAgent("back")
			} else {
				n.lab.RevokeNode("n3")
			}
			keys = append(keys, n.lab.AddAgent("back", "n1"))
			n.lab.Void("rekeyed", start+10*seed, start+10*seed+15)
			n = n.restartOn(disktest.New())
			said := map[string][]claim.ID{}
			for i := range uint64(claims) {
				key := keys[rng.IntN(len(keys))]
				parents := said[key.Name()]
				if rng.IntN(6) == 0 {
					parents = said["bob"]
				}
				c := randomClaim(rng, parents)
				c.Lab, c.Enrolment, c.At = n.server.Registry.Lab(), key.Enrolment(), start+i
				block, id, err := claim.Seal(c, key.Key)
				equal(t, "sealing", err, nil)
				equal(t, "status", must(n.store.Ingest([]claim.Block{block}, store.IngestOptions{}))[0].Status, store.Accepted)
				if c.Kind.States() {
					said[key.Name()] = append(said[key.Name()], id)
				}
			}
			findings := must(n.ann.Findings(t.Context(), client.FindingQuery{})).Findings
			equal(t, "there are findings", len(findings) > 3, true)
			for _, f := range findings {
				n.proved(f.ID)
			}
		})
	}
}

// randomClaim draws from few names, so that runs and keys meet. Conclusions mostly have findings of their own, where they decide the count.
func randomClaim(rng *rand.Rand, parents []claim.ID) claim.Claim {
	name := func() string { return []string{"", "a", "b", "c"}[rng.IntN(4)] }
	kind := rng.IntN(12)
	if kind < 5 || len(parents) == 0 {
		return claim.Claim{Kind: claim.Observe, Subject: fmt.Sprint("s", rng.IntN(3)), Verdict: "v", Run: name(), Key: claim.DigestOf(name())}
	}
	c := claim.Claim{Parents: []claim.ID{parents[rng.IntN(len(parents))]}}
	switch kind {
	case 5:
		c.Kind = []claim.Kind{claim.Relay, claim.Resolve}[rng.IntN(2)]
	case 6, 7:
		c.Kind, c.ByOwnTime = claim.Retract, kind == 6
	default:
		c.Kind, c.Subject, c.Verdict = claim.Derive, fmt.Sprint("s", 2+rng.IntN(9)), "v"
		c.Parents = slices.Compact(append(c.Parents[:kind%2], parents[len(parents)-1]))
	}
	return c
}

func TestAProofShowsNothingUnrelated(t *testing.T) {
	n := enrolled(t, "stranger")
	n.lab.AddNode("elsewhere", "127.0.0.1:2")
	n.lab.RevokeAgent("stranger")
	n.lab.Void("ann", 1, 2)
	n = n.restartOn(disktest.New())
	ctx := t.Context()
	earlier := n.publish(n.ann, client.Request{Kind: client.Observe, Subject: "root", Verdict: "v", Body: "unrelated", At: time.Now().Add(-time.Hour)})
	must(n.ann.Retract(ctx, earlier.ID, "unrelated"))
	root := n.publish(n.ann, observe("root", "v"))
	n.publish(n.cat, observe("root", "v"))
	conclusion := n.publish(n.ann, derive("bug", "v", root.ID))
	n.publish(n.bob, observe("bug", "v"))
	n.publish(n.cat, derive("unrelated", "v", conclusion.ID))
	equal(t, "blocks while the root stands", len(n.proved(conclusion.Finding).Blocks), 3)

	must(n.ann.Retract(ctx, root.ID, "wrong"))
	p := n.proved(conclusion.Finding)
	equal(t, "blocks once it is retracted", len(p.Blocks), 4)
	enrolments := [][]byte{n.keys["ann"].Record(), n.keys["bob"].Record()}
	slices.SortFunc(enrolments, bytes.Compare)
	equal(t, "records", toJSON(p.Records), toJSON(enrolments))
	for _, b := range p.Blocks {
		equal(t, "a block is unrelated", bytes.Contains(b.Payload, []byte("unrelated")), false)
	}
}

func TestNobodyCanLeaveARetractionOutOfASignedProof(t *testing.T) {
	n := newTestNode(t)
	ctx, authority := t.Context(), n.lab.Authority.Public()
	seen := n.publish(n.ann, observe("bug", "v"))
	must(n.ann.Retract(ctx, seen.ID, "wrong"))
	p := n.proved(seen.Finding)
	equal(t, "the signer", must(proof.Verify(ctx, p.Encode(), authority)).Signed.Agent, "ann")

	p.Blocks = p.Blocks[:1]
	_, err := proof.Verify(ctx, p.Encode(), authority)
	equal(t, "without the retraction it fails", err != nil, true)
	p.Attestation = new(must(n.bob.Attest(ctx, seen.Finding, must(proof.Decode(p.Encode())).Attestation.SHA256)))
	_, err = proof.Verify(ctx, p.Encode(), authority)
	equal(t, "signed again, it fails for its count", strings.Contains(fmt.Sprint(err), "counts more"), true)
	p.Attestation = nil
	plain := must(proof.Verify(ctx, p.Encode(), authority))
	equal(t, "with no signature, it says so", plain.Signed == nil && strings.HasPrefix(plain.Caveat, "No node has signed it"), true)
}
