//go:build linux

package test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/test/httpapi"
	"tallowreach.example/echomem/test/lab"
)

// Items of a payload, as docs/reference/formats.md numbers them.
const (
	itemVersion = iota
	itemKind
	itemLab
	itemEnrolment
	itemAt
	itemParents
	itemSubject
	itemVerdict
	itemBody
	itemEvidence
	itemConfidence
	itemDrop
	itemDropEvidence
	itemRun
	itemAbout
	itemAfter
)

// Those of version 8.
const itemFixedAt, itemSeen, itemNamed = 24, 25, 26

// signer makes blocks with an agent's key, from docs/reference/formats.md alone.
type signer struct {
	t              *testing.T
	key            ed25519.PrivateKey
	lab, enrolment []byte
}

func signerOf(t *testing.T, l *lab.Lab, node int, name string) signer {
	file := keyOf(t, l.NodeDir(node), name)
	record := file.Enrolment[:len(file.Enrolment)-ed25519.SignatureSize]
	var fields map[int]any
	must(t, cbor.Unmarshal(record, &fields))
	id := sha256.Sum256(record)
	return signer{t, ed25519.NewKeyFromSeed(file.Seed), fields[1].([]byte), id[:16]}
}

// payload returns an observation's payload, with some items changed.
func (s signer) payload(changes map[int]any) []byte {
	items := []any{1, 1, s.lab, s.enrolment, 1_700_000_000_000_000, []byte{}, "libfoo", "exploitable", "", []any{}, nil, 0, 0}
	if version, ok := changes[itemVersion].(int); ok && version >= 3 {
		items = append(items, "", []byte{}, 0)[:itemDropEvidence+min(version, 4)]
	}
	if changes[itemVersion] == 8 {
		items = append(items, []byte{}, []byte{}, "", "", 0, []byte{}, 0, 0, 0, []byte{}, []byte{})
	}
	for i, value := range changes {
		items[i] = value
	}
	return canonical(s.t, items)
}

func (s signer) sign(clock uint64, payload []byte) httpapi.Block {
	hash := sha256.Sum256(payload)
	signature := ed25519.Sign(s.key, append([]byte("echomem claim 1\n"), hash[:]...))
	return httpapi.Block{ID: fmt.Sprintf("%016x-%x", clock, hash), Payload: payload, Signature: signature}
}

func TestTheWrittenFormatGivesTheSameBlocks(t *testing.T) {
	l, agents := oneNode(t)
	a, s := agents[0], signerOf(t, l, 0, agents[0].name)
	const clock = 1_700_000_000_000_000
	request := observation("libfoo")
	request.At, request.Confidence, request.Evidence = time.UnixMicro(clock).Format(time.RFC3339), new(0.25), []httpapi.Evidence{{URI: "u"}, {SHA256: someHash}}
	root := a.publish(request)
	same(t, "an observation", get[httpapi.Block](a, "/v1/claims/"+root.ID+"/block"), s.sign(clock, s.payload(map[int]any{
		itemConfidence: 2500, itemEvidence: [][]any{{"u", []byte{}}, {"", bytes.Repeat([]byte{0xab}, 32)}},
	})))
	statement := slices.Concat([]byte("echomem finding by verdict 1\n"), binary.BigEndian.AppendUint32(nil, 6), []byte("libfooexploitable"))
	same(t, "its finding", root.Finding, fmt.Sprintf("%x", sha256.Sum256(statement)))

	relay := relayOf(root.ID, "body", "evidence:1")
	relay.At = request.At
	same(t, "a relay", get[httpapi.Block](a, "/v1/claims/"+a.publish(relay).ID+"/block"), s.sign(clock+1, s.payload(map[int]any{
		itemKind: 2, itemParents: idBytes(t, root.ID), itemSubject: "", itemVerdict: "", itemDrop: 2, itemDropEvidence: 2,
	})))

	blockOf := func(request map[string]any) httpapi.Block {
		var published httpapi.Claim
		request["at"] = relay.At
		same(t, "the reply", a.try(http.MethodPost, "/v1/claims", request, &published).Code, http.StatusCreated)
		return get[httpapi.Block](a, "/v1/claims/"+published.ID+"/block")
	}
	about := blockOf(map[string]any{"kind": "observe", "subject": "libfoo", "verdict": "exploitable", "about": []string{root.ID}})
	same(t, "one about another", about, s.sign(clock, s.payload(map[int]any{itemVersion: 3, itemAbout: idBytes(t, root.ID)})))
	origin := sha256.Sum256([]byte(a.name)) // a date in whole milliseconds is listed for its own origin
	same(t, "a resolve", blockOf(map[string]any{"kind": "resolve", "finding": root.Finding, "body": "fixed"}), s.sign(clock+1, s.payload(map[int]any{
		itemVersion: 8, itemKind: 5, itemParents: idBytes(t, root.ID), itemSubject: "", itemVerdict: "", itemBody: "fixed",
		itemFixedAt: clock, itemSeen: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(origin[:4:4], clock), clock),
		itemNamed: slices.Concat(make([]byte, 8), idBytes(t, min(root.ID, about.ID))[8:16], idBytes(t, max(root.ID, about.ID))[8:16]),
	})))
}

// A good signature does not make a bad block good, and an odd clock does not make a good one bad.
func TestBlocksOfAnEnrolledSigner(t *testing.T) {
	t.Parallel()
	l := lab.Up(t, lab.Plan{Nodes: 3})
	a := agentOf(t, l, 0, 0)
	s, other := signerOf(t, l, 0, a.name), signerOf(t, l, 1, l.Nodes[1].Agents[0].Name)
	const clock, year9999 = 1_700_000_000_000_000, 253402300799_999999
	root := s.sign(clock, s.payload(nil))
	parent := idBytes(t, root.ID)
	l.Stop(2)

	for name, block := range map[string]httpapi.Block{
		"another version":       s.sign(clock, s.payload(map[int]any{itemVersion: 2})),
		"another lab":           s.sign(clock, s.payload(map[int]any{itemLab: make([]byte, 8)})),
		"another's enrolment":   s.sign(clock, other.payload(nil)),
		"no enrolment":          s.sign(clock, s.payload(map[int]any{itemEnrolment: make([]byte, 16)})),
		"a wrong clock":         s.sign(clock+1, s.payload(nil)),
		"the year 10000":        s.sign(year9999+1, s.payload(map[int]any{itemAt: year9999 + 1})),
		"an over-long integer":  s.sign(clock, slices.Insert(s.payload(nil), 1, 0x18)),
		"bytes after the end":   s.sign(clock, append(s.payload(nil), 0)),
		"text that is no UTF-8": s.sign(clock, s.payload(map[int]any{itemSubject: "\xff"})),
		"too long a body":       s.sign(clock, s.payload(map[int]any{itemBody: strings.Repeat("x", 64<<10+1)})),
		"a root with a parent":  s.sign(clock+1, s.payload(map[int]any{itemParents: parent})),
		"a rootless derivation": s.sign(clock, s.payload(map[int]any{itemKind: 3})),
		"a repeated parent":     s.sign(clock+1, s.payload(map[int]any{itemKind: 3, itemParents: slices.Concat(parent, parent)})),
		"about nothing":         s.sign(clock, s.payload(map[int]any{itemVersion: 3, itemRun: "job"})),
		"about one id twice":    s.sign(clock, s.payload(map[int]any{itemVersion: 3, itemAbout: slices.Concat(parent, parent)})),
		"a relay with a text":   s.sign(clock+1, s.payload(map[int]any{itemKind: 2, itemParents: parent})),
	} {
		for _, status := range a.importBlocks(block) {
			same(t, name, status, httpapi.Refused)
		}
	}
	same(t, "claims and pending", []int{l.Status(0).Claims, l.Status(0).Pending}, []int{0, 0})

	first, last := s.sign(0, s.payload(map[int]any{itemAt: 0})), other.sign(year9999, other.payload(map[int]any{itemAt: year9999}))
	legal := []httpapi.Block{root, first, last, s.sign(clock, s.payload(map[int]any{itemVersion: 3, itemAbout: idBytes(t, "3fffffffffffffff-"+someHash)}))}
	for i := range 3000 { // a flood into one microsecond, of text that this node would have trimmed
		legal = append(legal, s.sign(clock, s.payload(map[int]any{itemSubject: fmt.Sprint(" flood ", i)})))
	}
	for id, status := range a.importBlocks(legal...) {
		same(t, id, status, httpapi.Accepted)
	}
	merge := a.publish(derivation("summary", first.ID, last.ID))
	l.Start(2)
	l.AwaitAgreed(l.All()...)
	same(t, "claims and count on a peer", []int{l.Status(2).Claims, agentOf(t, l, 2, 0).count(merge.ID)}, []int{len(legal) + 1, 2})

	// An invented parent may have any clock that a block can carry.
	if reply := a.try(http.MethodPost, "/v1/claims", relayOf("3fffffffffffffff-"+someHash), nil); reply.Code != http.StatusAccepted {
		wantProblem(t, reply, http.StatusUnprocessableEntity, "parents")
	}
	l.Stop(l.All()...)
	l.Verify(l.All()...)
}
