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
	"tallowreach.example/echomem/internal/store/expiry"
)

func examples() []Message {
	blocks := Blocks(Pack(nil, []claim.Block{{Payload: []byte("one"), Signature: [64]byte{1}}, {Payload: bytes.Repeat([]byte{2}, 300)}}))
	ids := []claim.ID{{1}, {39: 2}}
	mark := &Mark{
		Clock: time.Hour, Echo: 2 * time.Hour, Ready: true, Busy: true, Healing: 3, Next: 4, Lag: 5, Queued: 6,
		Members: []byte{5}, Ages: []byte{1, 0, 130}, Assumed: 6, Excused: []byte{2}, Epochs: []Epoch{{7, 8}}, Expiry: &Expiry{Clock: 9, Horizon: 8},
	}
	kept := &mark.Expiry.Collected
	kept.Horizon, kept.Digest, kept.Policy.Claims, kept.Policy.AtLeast, kept.Policy.Step, kept.Policy.KeepCount = 1, 2, 3, 4, 5, 6
	kept.Since = 7
	return []Message{
		&Hello{Purpose: Tree, Ready: true, Trusted: true, Process: 2, Clock: time.Hour, Epoch: 4, YourEpoch: 5, Roster: 6, Records: [32]byte{3}},
		&Summary{Buckets: []byte{1, 2}},
		&Records{Records: [][]byte{bytes.Repeat([]byte{4}, 100)}, Last: true},
		&Ranks{Keys: []uint64{1, 1 << 63}},
		&Join{},
		&Stream{Through: 9, Gap: 3, Mark: mark, Blocks: blocks},
		&Confirm{Through: 9, Lasting: true, IDs: ids, Blocks: blocks},
		&Confirmed{Level: true, Held: []Holding{Pooled, Accepted}, Missing: ids},
		&Compare{First: true, Share: 2, Request: []byte{1}},
		&Compared{Head: 9, Mark: mark, Answer: []byte{2}},
		&Fetch{Prefixes: []Prefix{{7: 1, 13: 1}, {7: 1, 13: 2}, {1: 9}}},
		&Supply{Last: true, Blocks: blocks},
		&Taken{},
		&Trace{From: ids, Search: Search{Retractions: 7, Before: 8, At: expiry.Cursor{Below: ids[0], Seq: 9}, Taken: expiry.Taken{Seq: 5, Clock: 6}, Covered: []uint64{1, 2}}},
		&Traced{Declined: true, Found: ids, Rest: ids, Next: expiry.Cursor{Below: ids[0], Seq: 9}, Offers: []expiry.Offer{{ID: ids[0], Finding: claim.FindingID{1}, Until: 2}}},
	}
}

func frameOf(m Message) []byte {
	frame, _ := Append(nil, m, nil)
	return frame
}

func read(frame []byte) (Message, error) {
	return Read(bytes.NewReader(frame), func(size int) []byte { return make([]byte, size) })
}

// blocksIn returns the number of blocks in a message.
func blocksIn(m Message) (int, error) {
	field := reflect.ValueOf(m).Elem().FieldByName("Blocks")
	if !field.IsValid() {
		return 0, nil
	}
	blocks, err := field.Interface().(Blocks).Unpack(nil)
	return len(blocks), err
}

func TestEveryMessageSurvivesTheWire(t *testing.T) {
	if len(examples()) != len(blank)-1 {
		t.Fatalf("%d examples of %d kinds", len(examples()), len(blank)-1)
	}
	for _, sent := range examples() {
		frame := frameOf(sent)
		got, err := read(frame)
		if err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("sent %+v, got %+v, %v", sent, got, err)
		}
		whole, _ := blocksIn(sent)
		for cut := lengthBytes + 1; cut < len(frame); cut++ {
			m, err := decode(sent.kind(), frame[lengthBytes+1:cut])
			blocks := whole
			if err == nil { // it may end between two blocks
				blocks, err = blocksIn(m)
			}
			if !errors.Is(err, ErrMalformed) && blocks == whole {
				t.Fatalf("%T cut to %d bytes: %v", sent, cut, err)
			}
		}
	}
}

func TestOnlyBlocksLieInTheFrame(t *testing.T) {
	for _, sent := range examples() {
		frame := frameOf(sent)[lengthBytes+1:]
		got, _ := decode(sent.kind(), frame)
		clear(frame)
		if field := reflect.ValueOf(got).Elem().FieldByName("Blocks"); field.IsValid() {
			field.Set(reflect.ValueOf(sent).Elem().FieldByName("Blocks"))
		}
		if !reflect.DeepEqual(got, sent) {
			t.Errorf("%T changed with its frame", sent)
		}
	}
}

// The frame is the example in docs/protocol.md.
func TestTheLayoutIsAsDocumented(t *testing.T) {
	frame := frameOf(&Stream{Through: 300, Mark: &Mark{Clock: 9, Echo: 7, Ready: true, Members: []byte{5}, Ages: []byte{1, 0, 4}}})
	const want = "00000017" + "06" + "ac02" + "00" + "01" + "09" + "07" + "01" + "00" + "00000000" + "0105" + "03010004" + "00000000"
	if got := hex.EncodeToString(frame); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestBadFramesAreRefusedByName(t *testing.T) {
	otherVersion := frameOf(&Hello{})
	otherVersion[lengthBytes+1] = Version + 1
	for cause, frame := range map[string][]byte{
		"version 4 is unknown": otherVersion,
		"length 0":             {0, 0, 0, 0},
		"length 4294967295":    {255, 255, 255, 255},
		"unknown kind 99":      {0, 0, 0, 1, 99},
		"count exceeds":        {0, 0, 0, 6, byte(kindFetch), 255, 255, 255, 255, 15},
		"1 bytes follow":       {0, 0, 0, 3, byte(kindFetch), 0, 0},
	} {
		if _, err := read(frame); !errors.Is(err, ErrMalformed) || !strings.Contains(err.Error(), cause) {
			t.Errorf("want %q, got %v", cause, err)
		}
	}
}

func FuzzFrame(f *testing.F) {
	for _, m := range examples() {
		f.Add(uint8(m.kind()), frameOf(m)[lengthBytes+1:])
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
		if again, err := read(frameOf(m)); err != nil || !reflect.DeepEqual(again, m) {
			t.Fatalf("%+v came back as %+v, %v", m, again, err)
		}
	})
}
