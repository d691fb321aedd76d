package identity

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/claim/sig"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// signed signs any payload, as only a faulty or hostile signer would.
func signed(payload []byte, key *sig.PrivateKey) []byte {
	signature := key.Sign(signedMessage(payload))
	return append(payload, signature[:]...)
}

func TestWellSignedButWrongRecordsAreRefusedByCause(t *testing.T) {
	authority := NewAuthority()
	lab := labOf(authority.Public())
	node, other := must(authority.EnrolNode("n")), must(authority.EnrolNode("m"))
	agent := must(authority.EnrolAgent("a", "n"))
	payload := func(s statement) []byte { return must(encoding.Marshal(s)) }
	revocation := statement{Version: 1, Lab: lab, Kind: agentRevocation, Issued: 5, Name: "a"}
	with := func(change func(*statement)) []byte {
		s := revocation
		change(&s)
		return signed(payload(s), authority.key)
	}
	addressOf := func(key enrolledKey, hostPort string) []byte {
		return payload(statement{Version: 1, Lab: lab, Kind: address, Issued: 5, Enrolment: key.Enrolment(), Address: hostPort, Host: "h"})
	}

	for _, c := range []struct {
		name, cause string
		record      []byte
	}{
		{"later version", "version 2 is unknown", with(func(s *statement) { s.Version = 2 })},
		{"no version", "do not fit", with(func(s *statement) { s.Version = 0 })},
		{"no kind", "no kind", with(func(s *statement) { s.Kind = 0 })},
		{"a later kind by a node", "signature", signed(payload(statement{Version: 1, Lab: lab, Kind: 99, Enrolment: node.Enrolment()}), node.Key)},
		{"another kind's field", "do not fit", with(func(s *statement) { s.Host = "h" })},
		{"escape in a name", "lower-case letters", with(func(s *statement) { s.Name = "a\x1b[2J" })},
		{"path in a name", "lower-case letters", with(func(s *statement) { s.Name = "../a" })},
		{"over-long integer", "canonical", signed(bytes.Replace(payload(revocation), []byte{3, 5, 4}, []byte{3, 0x18, 5, 4}, 1), authority.key)},
		{"another lab", "belongs to lab", must(NewAuthority().RevokeAgent("a"))},
		{"revocation by a node", "signature", signed(payload(revocation), node.Key)},
		{"another node's address", "signature", signed(addressOf(node.enrolledKey, "h:1"), other.Key)},
		{"an agent's address", "not held", signed(addressOf(agent.enrolledKey, "h:1"), agent.Key)},
		{"no one machine", "one machine", signed(addressOf(node.enrolledKey, "0.0.0.0:1"), node.Key)},
		{"too long", "bytes long", make([]byte, maxRecordBytes+1)},
	} {
		registry := NewRegistry(authority.Public())
		must(registry.Add(node.Record(), other.Record(), agent.Record()))
		added, err := registry.Add(c.record)
		if added != 0 || !errors.Is(err, ErrBadRecord) || !strings.Contains(err.Error(), c.cause) {
			t.Errorf("%s: added %d, error %v; want one naming %q", c.name, added, err, c.cause)
		}
	}
}

// The expected bytes are written out from docs/reference/formats.md, without the encoder.
func TestARecordIsLaidOutAsDocumented(t *testing.T) {
	authority, agent := sig.NewPrivateKey([32]byte{1}), sig.NewPrivateKey([32]byte{2}).Public()
	public := authority.Public()
	lab := sha256.Sum256(append([]byte("echomem lab 1\n"), public[:]...))
	payload := slices.Concat(
		[]byte{0xa7, 0, 1, 1, 0x48}, lab[:8], []byte{2, 2, 3, 0x19, 0x01, 0x00},
		[]byte("\x04\x64fuzz\x05\x58\x20"), agent[:], []byte("\x06\x65rack1"))
	signature, id := authority.Sign(append([]byte("echomem record 1\n"), payload...)), sha256.Sum256(payload)

	got := must(seal(statement{Lab: labOf(public), Kind: agentEnrolment, Issued: 256, Name: "fuzz", Key: agent, Node: "rack1"}, authority))
	if want := append(payload, signature[:]...); !bytes.Equal(got, want) || !bytes.Equal(must(decodeRecord(got)).id[:], id[:16]) {
		t.Errorf("got  %x\nwant %x", got, want)
	}
}

func TestTheLongestRecordFits(t *testing.T) {
	host := strings.Repeat("h", 253)
	record := must(must(NewAuthority().EnrolNode("n")).Address(host+":65535", host))
	if len(record) > maxRecordBytes {
		t.Errorf("%d bytes", len(record))
	}
}

func TestAnAuthorityWithASlowClockStillCoversEarlierEnrolments(t *testing.T) {
	fast := NewAuthority()
	fast.lastIssued = issueAfter(0) + 3600e6
	agent := must(fast.EnrolAgent("a", "n"))
	registry := NewRegistry(fast.Public())
	must(registry.Add(agent.Record()))

	slow := must(parseAuthority(fast.File()))
	slow.Follow(registry.View())
	must(registry.Add(must(slow.RevokeAgent("a"))))
	if signer, _ := registry.Signer(agent.Enrolment()); signer.RevokedAt == 0 {
		t.Error("the enrolment escaped a later revocation")
	}
}

func TestKeyFilesAreRefusedByCause(t *testing.T) {
	authority := NewAuthority()
	node, other := must(authority.EnrolNode("n")), must(authority.EnrolNode("m"))
	for cause, content := range map[string][]byte{
		"not a key file":       []byte("-----BEGIN"),
		"names no role":        []byte(`{"nodes": []}`),
		"version 2 is unknown": bytes.Replace(node.File(), []byte(`"version": 1`), []byte(`"version": 2`), 1),
		`role is "authority"`:  authority.File(),
		"not 32 bytes":         []byte(`{"version": 1, "role": "node", "seed": "AAAA"}`),
		"for another key":      (&NodeKey{enrolledKey: enrolledKey{node.Key, other.enrolment}}).File(),
	} {
		if _, err := parseNodeKey(content); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %q", err, cause)
		}
	}
}

// FuzzRecord signs whatever it is given, so that it gets past the signature.
func FuzzRecord(f *testing.F) {
	authority := &Authority{key: sig.NewPrivateKey([32]byte{1})}
	node := must(authority.EnrolNode("n"))
	for _, record := range [][]byte{
		node.Record(), must(node.Address("h:1", "h")), must(authority.EnrolAgent("a", "n")).Record(), must(authority.Retire("n")),
	} {
		f.Add(must(decodeRecord(record)).payload())
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		for _, key := range []*sig.PrivateKey{authority.key, node.Key} {
			registry := NewRegistry(authority.Public())
			must(registry.Add(node.Record()))
			record := signed(bytes.Clone(payload), key)
			var fields map[uint64]cbor.RawMessage
			_ = cbor.Unmarshal(payload, &fields) // only what is accepted is looked at
			later := slices.ContainsFunc(slices.Collect(maps.Keys(fields)), func(key uint64) bool { return !statementKeys()[key] })
			added, _ := registry.Add(record)
			if added == 1 && !later && !must(decodeRecord(record)).Kind.later() && !bytes.Equal(must(seal(must(decodeRecord(record)).statement, key)), record) {
				t.Fatal("a second spelling of a record was accepted")
			}
		}
	})
}

func FuzzKeyFile(f *testing.F) {
	f.Add(must(NewAuthority().EnrolAgent("a", "n")).File())
	f.Fuzz(func(t *testing.T, content []byte) {
		key, err := parseAgentKey(content)
		if err != nil {
			return
		}
		if again := must(parseAgentKey(key.File())); again.Enrolment() != key.Enrolment() || again.Key.Seed() != key.Key.Seed() {
			t.Fatal("the key changed on its way through a file")
		}
	})
}

// FuzzRecordFile gives each input a right checksum.
func FuzzRecordFile(f *testing.F) {
	authority := NewAuthority()
	content := must(encodeRecordFile(authority.Public(), [][]byte{must(authority.EnrolNode("n")).Record()}))
	f.Add(content[:len(content)-4])
	f.Fuzz(func(t *testing.T, body []byte) {
		key, records, err := decodeRecordFile(withChecksum(bytes.Clone(body)))
		if err == nil && len(newRegistry(key, records).View().Records()) > len(records) {
			t.Fatal("records came from nowhere")
		}
	})
}

func TestARecordFileHoldsAnyNumberOfRecords(t *testing.T) {
	authority := NewAuthority()
	revocation, err := authority.RevokeAgent("a")
	if err != nil {
		t.Fatal(err)
	}
	const many = 1<<17 + 1 // past the CBOR decoder's default limit
	content, err := encodeRecordFile(authority.Public(), slices.Repeat([][]byte{revocation}, many))
	if err != nil {
		t.Fatal(err)
	}
	if _, records, err := decodeRecordFile(content); err != nil || len(records) != many {
		t.Errorf("read %d records: %v", len(records), err)
	}
}
