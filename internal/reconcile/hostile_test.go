package reconcile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/claim"
)

func requestHeader(skip Window) []byte {
	b := append([]byte{version}, make([]byte, 8)...)
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(b, skip.From), skip.To), maxWork)
}

func TestNoRequestCausesUnboundedWork(t *testing.T) {
	ids := steadyIDs(1, 200_000)
	source := &meteredSource{Memory: memoryOf(t, ids)}
	middle := ids[len(ids)/2]
	for name, query := range map[string][]byte{
		"compare":         {opCompare, 0, 0, 0, 0, 0, 0, 0, 0},
		"split the root":  span{}.appendTo([]byte{opSplit}),
		"split a leaf":    spanAround(middle, 12).appendTo([]byte{opSplit}),
		"list everything": append(span{}.appendTo([]byte{opList}), 0),
		"list one":        append(spanAround(middle, maxDepth).appendTo([]byte{opList}), 0),
	} {
		for _, skip := range []Window{{}, {From: middle.Clock(), To: middle.Clock() + 9e6}, {To: math.MaxUint64}} {
			source.reads = 0
			request := append(requestHeader(skip), bytes.Repeat(query, (maxMessage-50)/len(query))...)
			answer, err := NewTree(source).Answer(request)
			if err != nil || len(answer) > maxMessage || source.reads > maxWork+4*maxLeaf {
				t.Errorf("%s, skipping %v: %d bytes after %d reads, %v", name, skip, len(answer), source.reads, err)
			}
		}
	}
}

func TestBadRequestsAreRefusedByName(t *testing.T) {
	tree := memoryOf(t, steadyIDs(1, 1000)).Tree()
	query := func(b ...byte) []byte { return append(requestHeader(Window{}), b...) }
	for _, c := range []struct {
		request []byte
		want    string
	}{
		{[]byte{7}, "version 7"},
		{query(9), "query 9"},
		{query(opCompare, 1), "cut short"},
		{query(append([]byte{opSplit, maxDepth}, make([]byte, claim.IDSize)...)...), "malformed"},
		{query(opList, 0, 0xff, 0xff, 0xff, 0xff, 0x7f), "malformed"},
		{query(append([]byte{opListFrom, 1, 0x10}, make([]byte, claim.IDSize)...)...), "outside its range"},
		{make([]byte, maxMessage+1), "1048577 bytes"},
	} {
		if _, err := tree.Answer(c.request); !errors.Is(err, ErrProtocol) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

func forkReply(s span, count uint64) []byte {
	b := s.appendTo(nil)
	for range fanOut {
		b = binary.BigEndian.AppendUint64(binary.AppendUvarint(b, count), 1)
	}
	return b
}

func listReply(from claim.ID, more bool, ids ...claim.ID) []byte {
	b := binary.AppendUvarint(nil, uint64(len(ids)))
	for _, id := range ids {
		b = append(binary.AppendUvarint(b, id.Clock()-from.Clock()), id[8:]...)
		from = id
	}
	return appendFlag(append(b, 0), more)
}

func TestBadAnswersAreRefusedByName(t *testing.T) {
	s := spanAround(claim.MakeID(epoch, [32]byte{}), 10)
	a, b := claim.MakeID(s.first.Clock(), [32]byte{1}), claim.MakeID(s.first.Clock(), [32]byte{2})
	for _, c := range []struct {
		op     byte
		answer []byte
		want   string
	}{
		{opCompare, nil, "0 bytes"},
		{opCompare, []byte{0, 0}, "more replies"},
		{opCompare, []byte{2}, "malformed"},
		{opSplit, forkReply(span{}, 1), "outside the range"},
		{opSplit, forkReply(span{depth: 10}, 1), "outside the range"},
		{opSplit, forkReply(s, 1)[:30], "cut short"},
		{opList, listReply(s.first, false, b, a), "out of order"},
		{opList, listReply(s.first, false, a, a), "out of order"},
		{opList, listReply(s.first, false, claim.MakeID(2*epoch, [32]byte{})), "not asked for"},
		{opList, listReply(s.first, false, claim.MakeID(a.Clock()+5, [32]byte{})), "not asked for"},
		{opList, listReply(s.first, true, a), "stops after 1"},
		{opList, []byte{0xff, 0xff, 0xff, 0xff, 0x7f, 0, 0}, "malformed"},
	} {
		tree, p := NewMemory().Tree(), NewPull(1, Window{From: a.Clock() + 5, To: a.Clock() + 6})
		p.tasks = []*task{{span: s, op: c.op, from: s.first}}
		_, err := p.Request(tree)
		check(t, err)
		if _, err := p.Receive(tree, c.answer); !errors.Is(err, ErrProtocol) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

// A peer that says every range differs, and never names an id, is followed no
// deeper than our own set goes.
func TestFalsePrintsCannotProlongAPull(t *testing.T) {
	const size = 100_000
	for _, claimed := range []uint64{1, 100, 5000, math.MaxUint64} {
		tree := memoryOf(t, steadyIDs(1, size)).Tree()
		p, queries := NewPull(1, Window{}), 0
		for !p.Done() {
			request, err := p.Request(tree)
			check(t, err)
			var answer []byte
			for _, task := range p.asked {
				switch task.op {
				case opCompare:
					answer = append(append(answer, 1), forkReply(task.span, claimed)...)
				case opSplit:
					answer = append(answer, forkReply(task.span, claimed)...)
				default:
					answer = append(answer, listReply(task.from, false)...)
				}
			}
			queries += len(p.asked)
			missing, err := p.Receive(tree, answer)
			check(t, err)
			if len(missing) > 0 || queries > size || len(request) > maxMessage || len(p.tasks) > 4*maxAhead {
				t.Fatalf("claiming %d: %d missing, %d queries, %d tasks", claimed, len(missing), queries, len(p.tasks))
			}
		}
	}
}

// fuzzSets returns two sets that take several rounds, and the messages of their exchange.
func fuzzSets(f *testing.F) (ours, theirs *Memory, requests, answers [][]byte) {
	ids := append(floodIDs(1, 400), steadyIDs(1, 3000)...)
	ours = memoryOf(f, where(ids[:3000], func(id claim.ID) bool { return id[39] > 1 }))
	theirs = memoryOf(f, ids)
	for p := NewPull(1, Window{}); !p.Done(); {
		request, err := p.Request(ours.Tree())
		check(f, err)
		answer, err := theirs.Tree().Answer(request)
		check(f, err)
		_, err = p.Receive(ours.Tree(), answer)
		check(f, err)
		requests, answers = append(requests, request), append(answers, answer)
	}
	return ours, theirs, requests, answers
}

func FuzzAnswer(f *testing.F) {
	_, theirs, requests, _ := fuzzSets(f)
	for _, request := range requests {
		f.Add(request)
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		answer, err := theirs.Tree().Answer(request)
		if err != nil && !errors.Is(err, ErrProtocol) || err == nil && len(answer) == 0 || len(answer) > maxMessage {
			t.Fatalf("%d bytes, %v", len(answer), err)
		}
	})
}

// FuzzReceive swaps one answer of an exchange for arbitrary bytes.
func FuzzReceive(f *testing.F) {
	ours, theirs, _, answers := fuzzSets(f)
	for round, answer := range answers {
		f.Add(round, answer)
	}
	f.Fuzz(func(t *testing.T, badRound int, bad []byte) {
		var found []claim.ID
		for round, p := 0, NewPull(1, Window{}); !p.Done(); round++ {
			request, err := p.Request(ours.Tree())
			check(t, err)
			answer, err := theirs.Tree().Answer(request)
			check(t, err)
			if round == badRound {
				answer = bad
			}
			missing, err := p.Receive(ours.Tree(), answer)
			if round == badRound && errors.Is(err, ErrProtocol) {
				return
			}
			check(t, err)
			found = append(found, missing...)
		}
		if !slices.Equal(found, slices.Compact(sorted(found))) || slices.ContainsFunc(found, ours.Has) {
			t.Fatalf("returned ids that are held, repeated or out of order")
		}
	})
}
