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
		&wire.Hello{}, &wire.Summary{}, &wire.Records{Last: true}, &wire.Ranks{Keys: []uint64{3, 1}}, &wire.Join{},
		&wire.Stream{Gap: 1 << 63}, &wire.Stream{Heartbeat: &wire.Heartbeat{Echo: 1 << 59, Next: 1 << 59, Lab: time.Hour, Ages: []byte{1, 1, 1, 1, 1}}},
		&wire.Confirm{Through: 1 << 63}, &wire.Confirmed{}, &wire.Compare{}, &wire.Compared{Heartbeat: &wire.Heartbeat{Ready: true}}, &wire.Fetch{}, &wire.Supply{},
		&wire.Offer{Lab: true}, &wire.Offered{Number: 1}, &wire.Piece{Number: 1, Last: true, Bytes: []byte{1}},
		&wire.Get{}, &wire.Got{}, &wire.Stream{Heartbeat: &wire.Heartbeat{Receipts: &wire.Receipts{New: []wire.Receipt{{Age: 1 << 59}}, Ages: []byte{1, 1, 1, 1, 1}}}},
	} {
		frame, _ := wire.Append(nil, m, nil)
		f.Add(uint8(0), uint8(3), frame)
		f.Add(uint8(1), uint8(0), frame)
	}
	f.Fuzz(func(t *testing.T, rank, spacing uint8, frames []byte) {
		var script []wire.Message
		r := bytes.NewReader(frames)
		for m, err := wire.Read(r, room); err == nil; m, err = wire.Read(r, room) {
			if blocksIn(m) == 0 { // checking blocks is the real store's job
				script = append(script, m)
			}
		}
		if len(script) == 0 {
			return
		}
		w := running(t, setup{nodes: 4, rate: 20})
		liar, sent := w.all[int(rank)%w.nodes], 0
		liar.lie(func(m wire.Message) wire.Message {
			sent++
			if sent%(1+int(spacing)) == 0 {
				return script[sent%len(script)]
			}
			return m
		})
		w.run(10 * time.Second)
		w.rate = 0
		w.within(60*time.Second, "agreed", w.agreeAmong(len(w.claims), func(n *node) bool { return n != liar }))
	})
}
