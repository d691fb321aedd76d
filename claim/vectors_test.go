package claim

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"
)

var update = flag.Bool("update", false, "rewrite testdata/vectors.json")

func vectorClaims(t testing.TB) []Claim {
	digest := sha256.Sum256([]byte("crash"))
	base := Claim{Lab: LabID{1, 2, 3, 4, 5, 6, 7, 8}, Enrolment: EnrolmentID{0xe1, 15: 0xe2}, At: 1_800_000_000_000_000}
	observe, relay, derive := base, base, base
	observe.Kind, observe.Subject, observe.Verdict, observe.Body = Observe, "libpng/décodeur", "exploitable", "Heap overflow.\n"
	observe.Evidence, observe.Confidence = []Evidence{{URI: "file:crash.png"}, {SHA256: digest[:]}}, new(uint16(9000))
	_, root := seal(t, observe)
	relay.Kind, relay.Parents, relay.Drop = Relay, []ID{root}, Drop{Confidence: true, Body: true, Evidence: 2}
	_, echo := seal(t, relay)
	derive.Kind, derive.Parents, derive.Subject, derive.Body = Derive, []ID{root, echo}, "libpng", "Patch first."
	withRun, retract := observe, base
	withRun.Run = "job-17"
	retract.Kind, retract.Parents, retract.Body = Retract, []ID{root}, "A stale build."
	test, conclusion := withRun, derive
	test.Verdict, test.About = "patched", []ID{root}
	conclusion.About = []ID{MakeID(1_900_000_000_000_000, digest), root}
	resolve := retract
	resolve.Kind, resolve.Body = Resolve, "Fixed in 9f2c1e."
	claims := []Claim{observe, relay, derive, withRun, retract, test, conclusion, resolve}
	for _, c := range []Claim{observe, test, conclusion, retract, resolve} {
		c.After = c.At + 3_600_000_000
		claims = append(claims, c)
	}
	imported, line, link := withRun, derive, base
	imported.Report, imported.Key, imported.Method, imported.BuiltAt = DigestOf("worker-3.log"), DigestOf("job-17"), "asan/clang-19", base.At-1
	line.Key = DigestOf("line 2")
	link.Kind, link.Subject, link.SameAs = Observe, "png overflow", "CVE-2031-0042"
	retract.ByOwnTime = true
	claims = append(claims, imported, line, link, retract)
	resolve.Line, retract.Line, withRun.AfterResolve = DigestOf("line 3"), DigestOf("line 4"), base.At+1
	claims = append(claims, resolve, retract, withRun)
	imported.Copy, resolve.FixedAt = true, base.At-1
	resolve.Seen = SeenOf([]Sighting{{TagOf("ann"), base.At - 2}, {TagOf("bob"), base.At - 3}})
	resolve.Named = NamedOf(base.At-2, []ShortID{resolve.Parents[0].Short(), 7})
	return append(claims, imported, resolve)
}

type vector struct {
	Name      string `json:"name"`
	Payload   string `json:"payload"`
	ID        string `json:"id,omitempty"`
	Signature string `json:"signature,omitempty"`
	Finding   string `json:"finding,omitempty"`
}

func TestVectors(t *testing.T) {
	seed, public := testKey.Seed(), testKey.Public()
	file := struct {
		Seed    string   `json:"seed"`
		Key     string   `json:"public_key"`
		Valid   []vector `json:"valid"`
		Invalid []vector `json:"invalid"`
	}{Seed: hex.EncodeToString(seed[:]), Key: hex.EncodeToString(public[:])}

	var payloads [][]byte
	for _, c := range vectorClaims(t) {
		block, id := seal(t, c)
		hash := sha256.Sum256(block.Payload)
		if !ed25519.Verify(public[:], append([]byte("echomem claim 1\n"), hash[:]...), block.Signature[:]) {
			t.Errorf("%v: another implementation refuses the signature", c.Kind)
		}
		v := vector{c.Kind.String(), hex.EncodeToString(block.Payload), id.String(), hex.EncodeToString(block.Signature[:]), ""}
		if c.Run != "" {
			v.Name += " with a run"
		}
		if len(c.About) > 0 {
			v.Name += ", about other claims"
		}
		if c.After != 0 {
			v.Name += ", after a later clock"
		}
		if c.Version() >= 6 {
			v.Name += fmt.Sprint(", in version ", c.Version())
		}
		if c.Kind == Observe || c.Kind == Derive {
			v.Finding = c.Finding().String()
		}
		file.Valid, payloads = append(file.Valid, v), append(payloads, block.Payload)
	}

	observe, derive := payloads[0], payloads[2]
	splice := func(b []byte, from, to int, with ...byte) []byte { return slices.Concat(b[:from], with, b[to:]) }
	version6 := func(version1 []byte, items ...byte) []byte { // with no run, about or after
		return slices.Concat(splice(version1, 0, 2, 0x95, 6), []byte{0x60, 0x40, 0}, items)
	}
	version7 := func(version1 []byte, items ...byte) []byte {
		return append(splice(version6(version1, 0x40, 0x40, 0x60, 0x60, 0), 0, 2, 0x97, 7), items...)
	}
	digest := append([]byte{0x50}, bytes.Repeat([]byte{7}, 16)...)
	if _, _, err := Decode(version6(observe, slices.Concat([]byte{0x40}, digest, []byte{0x60, 0x60, 0})...)); err != nil {
		t.Errorf("a key alone is refused: %v", err)
	}
	const parentsAt = 40 // after the array's head, version, kind, lab, enrolment, at and the string's head
	for _, bad := range []struct {
		name    string
		payload []byte
	}{
		{"an integer longer than it need be", splice(observe, 2, 3, 0x18, 0x01)},
		{"a byte after the end", append(slices.Clone(observe), 0)},
		{"an array of indefinite length", append(splice(observe, 0, 1, 0x9f), 0xff)},
		{"version 2 with the items of version 1", splice(observe, 1, 2, 2)},
		{"version 2 with nothing that needs it", append(splice(observe, 0, 2, 0x8e, 2), 0x60)},
		{"a retraction in version 1", splice(payloads[4], 0, 2, 0x8d, 1)[:len(payloads[4])-1]},
		{"a derivation with a run", append(splice(derive, 0, 2, 0x8e, 2), 0x61, 'r')},
		{"version 3 with the items of version 2", splice(payloads[3], 1, 2, 3)},
		{"version 3 about nothing", append(splice(payloads[3], 0, 2, 0x8f, 3), 0x40)},
		{"about half an id", slices.Concat(splice(payloads[3], 0, 2, 0x8f, 3), []byte{0x54}, make([]byte, IDSize/2))},
		{"about one id twice", slices.Concat(splice(payloads[3], 0, 2, 0x8f, 3), []byte{0x58, 2 * IDSize}, make([]byte, 2*IDSize))},
		{"a retraction about a claim", slices.Concat(splice(payloads[4], 0, 2, 0x8f, 3), []byte{0x58, IDSize}, make([]byte, IDSize))},
		{"a resolve in version 2", splice(payloads[4], 2, 3, byte(Resolve))},
		{"a retraction in version 5", splice(payloads[7], 2, 3, byte(Retract))},
		{"an unknown version", splice(payloads[5], 1, 2, 23)},
		{"a short lab id", splice(observe, 3, 5, 0x47)},
		{"null for no parents", splice(observe, 38, 39, 0xf6)},
		{"text that is not UTF-8", splice(observe, 40, 41, 0xff)},
		{"a relay with a subject", splice(derive, 2, 3, byte(Relay))},
		{"an observation with parents", splice(derive, 2, 3, byte(Observe))},
		{"a repeated parent", splice(derive, parentsAt, parentsAt+IDSize, derive[parentsAt+IDSize:parentsAt+2*IDSize]...)},
		{"an unknown drop flag", splice(payloads[1], len(payloads[1])-2, len(payloads[1])-1, 8)},
		{"version 6 with nothing that needs it", version6(observe, 0x40, 0x40, 0x60, 0x60, 0)},
		{"version 6 with the items of version 4", splice(payloads[11], 1, 2, 6)},
		{"a report with no run", version6(observe, slices.Concat(digest, []byte{0x40, 0x60, 0x60, 0})...)},
		{"a short key", version6(observe, 0x40, 0x41, 7, 0x60, 0x60, 0)},
		{"a key of zeros", version6(observe, slices.Concat([]byte{0x40, 0x50}, make([]byte, 16), []byte{0x61, 'm', 0x60, 0})...)},
		{"a relay with a key", version6(payloads[1], slices.Concat([]byte{0x40}, digest, []byte{0x60, 0x60, 0})...)},
		{"a relay with a method", version6(payloads[1], 0x40, 0x40, 0x61, 'm', 0x60, 0)},
		{"a second subject beside a verdict", version6(observe, 0x40, 0x40, 0x60, 0x61, 's', 0)},
		{"a derivation with a second subject", version6(derive, 0x40, 0x40, 0x60, 0x61, 's', 0)},
		{"a derivation with a time of building", version6(derive, 0x40, 0x40, 0x60, 0x60, 1)},
		{"a resolve in version 6", splice(payloads[16], 2, 3, byte(Resolve))},
		{"version 7 with nothing that needs it", version7(observe, 0x40, 0)},
		{"a relay with a line", version7(payloads[1], append(slices.Clone(digest), 0)...)},
		{"after a resolve that is earlier anyway", version7(observe, 0x40, 1)},
		{"a derivation after a resolve", version7(derive, 0x40, 0x1b, 1, 0, 0, 0, 0, 0, 0, 0)},
	} {
		if _, _, err := Decode(bad.payload); err == nil {
			t.Errorf("%s is taken", bad.name)
		}
		file.Invalid = append(file.Invalid, vector{Name: bad.name, Payload: hex.EncodeToString(bad.payload)})
	}

	got, err := json.MarshalIndent(file, "", "  ")
	got = append(got, '\n')
	if err == nil && *update {
		err = os.WriteFile("testdata/vectors.json", got, 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
	if want, err := os.ReadFile("testdata/vectors.json"); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("the format no longer matches testdata/vectors.json (%v)", err)
	}
}
