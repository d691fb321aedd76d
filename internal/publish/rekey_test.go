package publish

import (
	"math/rand/v2"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
)

// rekey gives Ann a new key.
func (n *datingNode) rekey() {
	n.ann = n.lab.AddAgent("a", "n")
	must(n.Registry.Add(n.lab.Records()...))
	n.Store.SignersChanged()
}

func TestARequestNamesOneClaimAcrossRekeys(t *testing.T) {
	for seed := range uint64(20) {
		withDatingNode(t, func(n *datingNode) {
			random := rand.New(rand.NewPCG(seed, 0))
			var drafts []Draft
			var ids []claim.ID
			var stated []*Outcome
			for range 3 {
				for range 12 {
					draft := nextItem(random, time.Now().Add(-time.Duration(random.IntN(2))*time.Second), stated)
					if random.IntN(3) == 0 {
						draft.Dated, draft.Timing = true, nil
					}
					if o := send(n.t, n.Publisher, n.ann, draft)[0]; o.Err == nil {
						if drafts, ids = append(drafts, draft), append(ids, o.ID); o.kind.States() {
							stated = append(stated, o)
						}
					}
					time.Sleep(377 * time.Millisecond)
				}
				n.rekey()
				for i, o := range sendBatch(n.t, n.Publisher, n.ann, false, drafts) {
					if o.Err != nil || o.ID != ids[i] {
						n.t.Fatalf("seed %d: request %d, of the kind %s, gave %v and then %v, %v", seed, i, drafts[i].Kind, ids[i], o.ID, o.Err)
					}
				}
			}
		})
	}
}

func TestWhatARevokedKeySignedIsPublishedAgain(t *testing.T) {
	withDatingNode(t, func(n *datingNode) {
		request := dated(time.Now(), sighting)
		n.say(n.ann, request)
		n.revoke("a")
		n.rekey()
		n.say(n.ann, request)
		n.want("under the new key", 1, 1)
	})
}
