//go:build linux

package test

import (
	"testing"
	"time"

	"tallowreach.example/echomem/test/lab"
)

func TestALostClaimIsNoticedThoughAnOlderOneWasSentAgainAfterARestart(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	spread := dated(observation("spread"), time.Hour)
	agentOf(t, l, 0, 0).publish(spread)
	l.AwaitAgreed(l.All()...)
	l.Stop(2)
	agentOf(t, l, 0, 0).publish(observation("lost"))
	l.Stop(0)
	l.Start(0)
	l.AwaitReady(0)
	agentOf(t, l, 0, 0).publish(spread)
	l.Kill(0, 1)
	l.Wipe(0)
	l.Wipe(1)
	l.Start(l.All()...)
	l.AwaitAgreed(l.All()...)
	wantNoExport(t, l, "after the loss", "has lost", 0)
}
