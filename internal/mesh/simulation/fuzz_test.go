package simulation

import (
	"bytes"
	"testing"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

// FuzzMisbehavingPeer has one node send arbitrary frames in place of every few of its own. The others must still agree.
func FuzzMisbehavingPeer(f *testing.F) {
	for _, m := range []wire.Message{
		&wire.Hello{}, &wire.Summary{}, &wire.Records{Last: true}, &wire.Join{}, &wire.Welcome{}, &wire.Wave{Lag: time.Hour},
		&wire.Report{}, &wire.Push{}, &wire.Confirm{}, &wire.Confirmed{}, &wire.Nudge{Newest: 1 << 63}, &wire.Compare{},
		&wire.Compared{Ready: true}, &wire.Fetch{}, &wire.Want{}, &wire.Supply{},
		&wire.Offer{Prefixes: []wire.Prefix{{7: 1}}},
	} {
		f.Add(uint8(0), uint8(3), wire.Append(nil, m))
		f.Add(uint8(1), uint8(0), wire.Append(nil, m))
	}
	f.Fuzz(func(t *testing.T, rank, spacing uint8, frames []byte) {
		var script []wire.Message
		r := bytes.NewReader(frames)
		for m, err := wire.Read(r); err == nil; m, err = wire.Read(r) {
			if len(wire.Blocks(m)) == 0 { // checking blocks is the real store's job
				script = append(script, m)
			}
		}
		if len(script) == 0 {
			return
		}
		w := running(t, setup{nodes: 4, rate: 20})
		liar, sent := w.all[int(rank)%w.nodes], 0
		w.lastDiskLoss = time.Hour // a liar can confirm what it does not hold
		liar.tamper = func(m wire.Message) wire.Message {
			if sent++; sent%(1+int(spacing)) == 0 {
				return script[sent%len(script)]
			}
			return m
		}
		w.run(10 * time.Second)
		w.rate = 0
		w.within(60*time.Second, "agreed", w.agreeAmong(len(w.claims), func(n *node) bool { return n != liar }))
	})
}

// A neighbour that keeps asking to be pulled from, and never answers, must not keep a node from meeting others.
func TestStalledPullsDoNotPutOffRounds(t *testing.T) {
	t.Parallel()
	w := running(t, setup{nodes: 4})
	w.run(10 * time.Second)
	top := w.all[0]
	top.tamper = func(message wire.Message) wire.Message {
		switch m := message.(type) {
		case *wire.Wave:
			return &wire.Wave{Ready: true, Members: m.Members}
		case *wire.Compared, *wire.Push:
			return &wire.Records{}
		}
		return message
	}
	top.ingest(w.newClaim(top, nil), nil) // so that it nudges every child
	w.run(time.Second)
	w.all[1].publish()
	w.within(60*time.Second, "agreed", w.agreeAmong(len(w.claims), func(n *node) bool { return n != top }))
}
