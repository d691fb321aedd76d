package claim

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"

	"tallowreach.example/echomem/claim/sig"
)

var testKey = sig.NewPrivateKey([32]byte{1})

func seal(t testing.TB, c Claim) (Block, ID) {
	t.Helper()
	block, id, err := Seal(c, testKey)
	if err != nil {
		t.Fatal(err)
	}
	return block, id
}

func parents(n int) (ids []ID) {
	for i := range n {
		ids = append(ids, MakeID(uint64(i+1), [32]byte{}))
	}
	return ids
}

func TestEqualRequestsHaveOneID(t *testing.T) {
	p := parents(2)
	_, a := seal(t, Claim{Kind: Derive, Subject: " cafe\u0301\n", Verdict: " E\u0301XPLOITABLE I\u0307", Parents: []ID{p[1], p[0], p[1]}})
	_, b := seal(t, Claim{Kind: Derive, Subject: "café", Verdict: "ÉXPLOITABLE İ", Parents: p})
	if a != b {
		t.Fatalf("%v != %v", a, b)
	}
}

func TestAboutIsASetThatMovesNoClock(t *testing.T) {
	p := parents(2)
	_, plain := seal(t, Claim{Kind: Observe, Subject: "s", Body: "b"})
	_, empty := seal(t, Claim{Kind: Observe, Subject: "s", Body: "b", About: []ID{}})
	_, a := seal(t, Claim{Kind: Observe, Subject: "s", Body: "b", About: []ID{p[1], p[0], p[1]}})
	_, b := seal(t, Claim{Kind: Observe, Subject: "s", Body: "b", About: p})
	if plain != empty || a != b || a == plain || a.Clock() != 0 {
		t.Fatal(plain, empty, a, b)
	}
}

func TestBodyIsKeptByteForByte(t *testing.T) {
	const body = " cafe\u0301\r\n\x00 "
	block, _ := seal(t, Claim{Kind: Observe, Subject: "s", Body: body})
	if c, _, err := Decode(block.Payload); err != nil || c.Body != body {
		t.Fatalf("body %q, error %v", c.Body, err)
	}
}

func TestClockIsAfterEveryParent(t *testing.T) {
	for at, want := range map[uint64]uint64{0: 4, 3: 4, 4: 4, 9: 9} {
		if _, id := seal(t, Claim{Kind: Derive, At: at, Subject: "s", Body: "b", Parents: parents(3)}); id.Clock() != want {
			t.Errorf("at %d: clock %d, want %d", at, id.Clock(), want)
		}
	}
}

func TestTheLargestClaimFits(t *testing.T) {
	c := Claim{
		Kind: Derive, At: MaxAt, Parents: parents(MaxParents), About: parents(MaxAbout), Subject: strings.Repeat("s", MaxSubject),
		Verdict: strings.Repeat("v", MaxVerdict), Body: strings.Repeat("b", MaxBody), Confidence: new(uint16(MaxConfidence)),
	}
	for range MaxEvidence {
		c.Evidence = append(c.Evidence, Evidence{strings.Repeat("u", MaxURI), make([]byte, 32)})
	}
	block, id := seal(t, c)
	if got, gotID, err := Decode(block.Payload); err != nil || gotID != id || !reflect.DeepEqual(got, c) {
		t.Fatalf("it does not come back whole: %v", err)
	}
}

func TestInvalidClaimsNameTheirField(t *testing.T) {
	long := func(n int) string { return strings.Repeat("x", n+1) }
	for _, test := range []struct {
		field string
		c     Claim
	}{
		{"kind", Claim{Subject: "s", Body: "b"}},
		{"at", Claim{Kind: Observe, Subject: "s", Body: "b", At: MaxAt + 1}},
		{"confidence", Claim{Kind: Observe, Subject: "s", Body: "b", Confidence: new(uint16(MaxConfidence + 1))}},
		{"parents", Claim{Kind: Observe, Subject: "s", Body: "b", Parents: parents(1)}},
		{"parents", Claim{Kind: Relay}},
		{"parents", Claim{Kind: Relay, Parents: parents(2)}},
		{"parents", Claim{Kind: Relay, Parents: []ID{MakeID(1<<64-1, [32]byte{})}}},
		{"parents", Claim{Kind: Derive, Subject: "s", Body: "b"}},
		{"parents", Claim{Kind: Derive, Subject: "s", Body: "b", Parents: parents(MaxParents + 1)}},
		{"parents", Claim{Kind: Retract}},
		{"parents", Claim{Kind: Retract, Parents: parents(2)}},
		{"subject", Claim{Kind: Retract, Parents: parents(1), Subject: "s"}},
		{"verdict", Claim{Kind: Retract, Parents: parents(1), Verdict: "v"}},
		{"evidence", Claim{Kind: Retract, Parents: parents(1), Evidence: []Evidence{{URI: "u"}}}},
		{"confidence", Claim{Kind: Retract, Parents: parents(1), Confidence: new(uint16(1))}},
		{"body", Claim{Kind: Retract, Parents: parents(1), Body: long(MaxBody)}},
		{"parents", Claim{Kind: Resolve}},
		{"parents", Claim{Kind: Resolve, Parents: parents(2)}},
		{"subject", Claim{Kind: Resolve, Parents: parents(1), Subject: "s"}},
		{"evidence", Claim{Kind: Resolve, Parents: parents(1), Evidence: []Evidence{{URI: "u"}}}},
		{"about", Claim{Kind: Resolve, Parents: parents(1), About: parents(1)}},
		{"about", Claim{Kind: Relay, Parents: parents(1), About: parents(1)}},
		{"about", Claim{Kind: Retract, Parents: parents(1), About: parents(1)}},
		{"about", Claim{Kind: Observe, Subject: "s", Body: "b", About: parents(MaxAbout + 1)}},
		{"about", Claim{Kind: Observe, Subject: "s", Body: "b", About: []ID{MakeID(MaxClock, [32]byte{})}}},
		{"run", Claim{Kind: Derive, Parents: parents(1), Subject: "s", Body: "b", Run: "r"}},
		{"run", Claim{Kind: Observe, Subject: "s", Body: "b", Run: long(MaxRun)}},
		{"run", Claim{Kind: Observe, Subject: "s", Body: "b", Run: "\xff"}},
		{"subject", Claim{Kind: Relay, Parents: parents(1), Subject: "s"}},
		{"verdict", Claim{Kind: Relay, Parents: parents(1), Verdict: "v"}},
		{"body", Claim{Kind: Relay, Parents: parents(1), Body: "b"}},
		{"evidence", Claim{Kind: Relay, Parents: parents(1), Evidence: []Evidence{{URI: "u"}}}},
		{"drop", Claim{Kind: Observe, Subject: "s", Body: "b", Drop: Drop{Body: true}}},
		{"subject", Claim{Kind: Observe, Subject: " \t", Body: "b"}},
		{"subject", Claim{Kind: Observe, Subject: long(MaxSubject), Body: "b"}},
		{"verdict", Claim{Kind: Observe, Subject: "s", Verdict: long(MaxVerdict)}},
		{"verdict", Claim{Kind: Observe, Subject: "s", Verdict: "\xff"}},
		{"body", Claim{Kind: Observe, Subject: "s"}},
		{"body", Claim{Kind: Observe, Subject: "s", Body: long(MaxBody)}},
		{"evidence", Claim{Kind: Observe, Subject: "s", Body: "b", Evidence: make([]Evidence, MaxEvidence+1)}},
		{"evidence[0]", Claim{Kind: Observe, Subject: "s", Body: "b", Evidence: []Evidence{{}}}},
		{"evidence[0].uri", Claim{Kind: Observe, Subject: "s", Body: "b", Evidence: []Evidence{{URI: long(MaxURI)}}}},
		{"evidence[0].sha256", Claim{Kind: Observe, Subject: "s", Body: "b", Evidence: []Evidence{{SHA256: []byte{1}}}}},
	} {
		var problem *FieldError
		if _, _, err := Seal(test.c, testKey); !errors.As(err, &problem) || problem.Field != test.field {
			t.Errorf("want a problem with %s, got %v", test.field, err)
		}
	}
}

func TestAnUnknownVersionIsRefusedByName(t *testing.T) {
	_, _, err := Decode([]byte{0x82, 0x09, 0xa0})
	if err == nil || !strings.Contains(err.Error(), "version 9") {
		t.Fatal(err)
	}
}

func TestFindingsDoNotRunTogether(t *testing.T) {
	distinct := map[FindingID]bool{}
	for _, f := range [][3]string{{"ab", "c", ""}, {"a", "bc", ""}, {"a", "", "bc"}} {
		distinct[FindingOf(f[0], f[1], f[2])] = true
	}
	if len(distinct) != 3 || FindingOf("s", "v", "one") != FindingOf("s", "v", "two") {
		t.Fatal("a finding is a subject with a verdict, or else with a body")
	}
}

func TestParseDrop(t *testing.T) {
	d, err := ParseDrop([]string{"evidence:63", "body", "evidence:64", "evidence:99999999999999999999999", "evidence:0"})
	if want := (Drop{Body: true, Evidence: 1<<63 | 1}); err != nil || d != want {
		t.Fatalf("got %+v, %v", d, err)
	}
	for _, bad := range []string{"", "subject", "evidence:", "evidence:-1", "evidence:1x"} {
		if _, err := ParseDrop([]string{bad}); err == nil {
			t.Errorf("%q is taken", bad)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, c := range vectorClaims(f) {
		block, _ := seal(f, c)
		f.Add(block.Payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		c, id, err := Decode(payload)
		if err != nil {
			return
		}
		var again bytes.Buffer
		c.encode(&again)
		if !bytes.Equal(again.Bytes(), payload) || c.checkText() != nil {
			t.Fatal("two payloads spell one claim")
		}
		for _, parent := range c.Parents {
			if parent.Compare(id) >= 0 {
				t.Fatal("a parent does not sort first")
			}
		}
	})
}

func FuzzParseID(f *testing.F) {
	f.Add(MakeID(10, [32]byte{0xab}).String())
	f.Add(strings.ToUpper(MakeID(10, [32]byte{0xab}).String()))
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseID(text); err == nil && id.String() != text {
			t.Fatalf("%q is a second spelling of %v", text, id)
		}
	})
}

func FuzzParseDrop(f *testing.F) {
	f.Add("confidence,evidence:07,evidence")
	f.Fuzz(func(t *testing.T, text string) {
		if d, err := ParseDrop(strings.Split(text, ",")); err == nil {
			if again, err := ParseDrop(d.Strings()); err != nil || again != d {
				t.Fatalf("%+v comes back as %+v, %v", d, again, err)
			}
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	block, _ := seal(b, Claim{Kind: Observe, Subject: "host/service", Verdict: "exploitable", Body: strings.Repeat("x", 500), Evidence: []Evidence{{URI: "file:crash"}}})
	for b.Loop() {
		if _, _, err := Decode(block.Payload); err != nil {
			b.Fatal(err)
		}
	}
}

func TestAfterMovesTheClockAndLeavesAt(t *testing.T) {
	key := sig.GenerateKey()
	c := Claim{Kind: Observe, At: 1000, After: 5000, Subject: "s", Verdict: "v"}
	block, id, err := Seal(c, key)
	if err != nil {
		t.Fatal(err)
	}
	read, readID, err := Decode(block.Payload)
	if err != nil || readID != id || id.Clock() != 5001 || read.At != 1000 || read.After != 5000 {
		t.Errorf("sealed as %v, and read as %v: %+v, %v", id, readID, read, err)
	}
	for _, c.After = range []uint64{999, MaxClock} {
		if _, _, err := Seal(c, key); err == nil {
			t.Errorf("after %d was taken with at 1000", c.After)
		}
	}
}

func TestAPairIsOneFindingInEitherOrderAndSpelling(t *testing.T) {
	finding := func(c Claim) FindingID {
		c.Kind = Observe
		block, _ := seal(t, c)
		c, _, _ = Decode(block.Payload)
		return c.Finding()
	}
	link := finding(Claim{Subject: "a", SameAs: "CVE-1"})
	if other := finding(Claim{Subject: "CVE-1", SameAs: " a", Body: "one stack"}); other != link {
		t.Errorf("the pair is %v one way, and %v the other", link, other)
	}
	if link == finding(Claim{Subject: "CVE-1", Verdict: "a"}) || link == finding(Claim{Subject: "CVE-1", Body: "a"}) {
		t.Error("a pair is the finding of a verdict or a body")
	}
	if _, _, err := Seal(Claim{Kind: Observe, Subject: "CVE-1", SameAs: "cve-1"}, testKey); err == nil {
		t.Error("a subject is paired with itself")
	}
}
