package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
)

func examples() []Message {
	blocks := []claim.Block{{Payload: []byte("one"), Signature: [64]byte{1}}, {Payload: bytes.Repeat([]byte{2}, 300)}}
	ids, nodes := []claim.ID{{1}, {39: 2}}, Nodes{Roster: 7, Bits: []byte{5}}
	return []Message{
		&Hello{Purpose: Tree, Ready: true, Records: [32]byte{3}},
		&Summary{Buckets: []byte{1, 2}},
		&Records{Records: [][]byte{bytes.Repeat([]byte{4}, 100)}, Last: true},
		&Join{Standby: true, Recent: []uint64{1, 1 << 63}},
		&Welcome{},
		&Wave{Ready: true, Healing: true, Lag: time.Second, Members: nodes, Blocks: blocks},
		&Report{Healing: true, Members: nodes, Gathered: nodes},
		&Push{Hurry: true, Blocks: blocks},
		&Confirm{IDs: ids},
		&Confirmed{Held: []bool{true, false}},
		&Nudge{Newest: 9},
		&Offer{Prefixes: []Prefix{{7: 1, 13: 2}, {6: 3, 8: 4}}},
		&Compare{Request: []byte{1}},
		&Compared{Ready: true, Busy: true, Gathered: nodes, Answer: []byte{2}},
		&Fetch{Prefixes: []Prefix{{7: 1, 13: 1}, {7: 1, 13: 2}, {1: 9}}},
		&Want{IDs: ids},
		&Supply{Blocks: blocks},
	}
}

func TestEveryMessageSurvivesTheWire(t *testing.T) {
	if len(examples()) != len(blank) {
		t.Fatalf("%d examples of %d kinds", len(examples()), len(blank))
	}
	for _, sent := range examples() {
		frame := Append(nil, sent)
		got, err := Read(bytes.NewReader(frame))
		if err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("sent %+v, got %+v, %v", sent, got, err)
		}
		for cut := lengthBytes + 1; cut < len(frame); cut++ {
			if _, err := decode(sent.kind(), frame[lengthBytes+1:cut]); !errors.Is(err, ErrMalformed) {
				t.Fatalf("%T cut to %d bytes: %v", sent, cut, err)
			}
		}
	}
}

// The frame is the example in docs/protocol.md.
func TestTheLayoutIsAsDocumented(t *testing.T) {
	frame := Append(nil, &Report{Ready: true, Members: Nodes{Roster: 7, Bits: []byte{5}}, Gathered: Nodes{Roster: 7}})
	const want = "00000016" + "07" + "01" + "00" + "0000000000000007" + "0105" + "0000000000000007" + "00"
	if got := hex.EncodeToString(frame); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestBadFramesAreRefusedByName(t *testing.T) {
	otherVersion := Append(nil, &Hello{})
	otherVersion[lengthBytes+1] = Version + 1
	for cause, frame := range map[string][]byte{
		"version 3 is unknown": otherVersion,
		"length 0":             {0, 0, 0, 0},
		"length 4294967295":    {255, 255, 255, 255},
		"unknown kind 99":      {0, 0, 0, 1, 99},
		"count exceeds":        {0, 0, 0, 6, byte(kindFetch), 255, 255, 255, 255, 15},
		"1 bytes follow":       {0, 0, 0, 3, byte(kindFetch), 0, 0},
	} {
		if _, err := Read(bytes.NewReader(frame)); !errors.Is(err, ErrMalformed) || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
}

func FuzzFrame(f *testing.F) {
	for _, m := range examples() {
		f.Add(uint8(m.kind()), Append(nil, m)[lengthBytes+1:])
	}
	f.Fuzz(func(t *testing.T, k uint8, body []byte) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		m, err := decode(kind(k), body)
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > uint64(2*len(body)+1<<20) {
			t.Fatalf("%d bytes allocated for a frame of %d", allocated, len(body))
		}
		if err != nil {
			return
		}
		if again, err := Read(bytes.NewReader(Append(nil, m))); err != nil || !reflect.DeepEqual(again, m) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
	})
}
