package api

import (
	"bytes"
	"context"
	"os"
	"regexp"
	"testing"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk/disktest"
	"tallowreach.example/echomem/internal/tools/notify"
)

func (n *pagedNode) seeInBuild(subject string, age time.Duration, agents ...int) (last client.Claim) {
	r := observe(subject, "exploitable")
	r.BuiltAt = time.Now().Add(-age)
	for _, agent := range agents {
		last = n.say(agent, r)
	}
	return last
}

func (n *pagedNode) resolveByFix(id string, age time.Duration) {
	r := resolve(id)
	r.At = time.Now().Add(-age)
	n.say(0, r)
}

// losePlace makes the pager go on from the present: after a drop, the node is refilled on a new disk.
func (n *pagedNode) losePlace() {
	n.expire()
	var held bytes.Buffer
	equal(n.t, "the export", n.agents[0].Export(n.t.Context(), &held), nil)
	n.restart(func() { n.disk = disktest.New() })
	must(n.agents[0].ImportPiece(n.t.Context(), held.Bytes()))
}

// moved stops the pager while something happens, and starts it with no place, as on another node.
func (n *pagedNode) moved(meanwhile func()) {
	n.stop()
	meanwhile()
	state, err := os.ReadFile(n.state)
	equal(n.t, "the read", err, nil)
	equal(n.t, "the write", os.WriteFile(n.state, regexp.MustCompile(`"cursor":"[^"]*"`).ReplaceAll(state, []byte(`"cursor":""`)), 0o600), nil)
	n.startPager()
}

func TestAnUnseenRegressionPagesThoughItsResolveCameWithANewMember(t *testing.T) {
	withPagedNode(t, joinedOpen, func(n *pagedNode) {
		n.startPager()
		n.seeInBuild("bug", time.Hour, 0, 1)
		n.want("+bug")
		n.moved(func() {
			other := n.seeInBuild("other", time.Hour, 2)
			n.join("bug", "other")
			n.resolveByFix(other.ID, 10*time.Minute)
			n.seeInBuild("bug", time.Minute, 0, 1)
		})
		n.want("+bug")
	})
}

func TestAResolveThatClosedNothingAndCameAloneIsNoRegression(t *testing.T) {
	withPagedNode(t, client.Threshold{MinCount: 2, Open: true}, func(n *pagedNode) {
		n.startPager()
		n.resolveByFix(n.see("bug", 0, 1).ID, time.Hour)
		n.see("noise", 0)
		n.want("+bug")
		n.unseen(n.losePlace)
		n.want("skipping")
	})
}

func TestAPagerThatWasStoppedInADisputeWarnsOfADropThatItMissed(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		n.see("older", 0)
		n.see("bug", 0, 1)
		n.see("noise", 0)
		n.startPager()
		n.want("+bug")
		n.stop()
		n.see("newer", 0, 1)
		n.see("older", 1)
		n.losePlace()
		n.run(func(ctx context.Context, p notify.Pager) error {
			p.Limit, p.Deliver = 1, func(notify.Report) error { return nil }
			err := p.Run(ctx, n.state)
			<-ctx.Done()
			return err
		})
		n.want("skipping")
		n.stop()
		n.see("noise", 0)
		n.expire()
		before := n.replays.Load()
		n.startPager()
		time.Sleep(time.Minute)
		equal(t, "warnings", n.replays.Load()-before, 1)
	})
}

func TestAPagerThatWasAwayForAVoidAndARestartMissesNothing(t *testing.T) {
	withPagedNode(t, confirmed, func(n *pagedNode) {
		n.see("noise", 0)
		n.startPager()
		n.unseen(func() {
			second := n.see("bug", 0, 1)
			time.Sleep(time.Second)
			must(n.server.Registry.Add(n.lab.Void(second.Agent, 1, uint64(time.Now().UnixMicro()))))
			time.Sleep(time.Second)
			n.see("bug", 2)
			n.restart()
		})
		n.want("+bug -bug +bug")
	})
}
