package claim

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/test/lengthy"
)

// libraryDecode is the definition that Decode must equal: a payload is whatever
// the CBOR library reads as a valid claim and writes back byte for byte.
func libraryDecode(payload []byte) (Claim, bool) {
	var w wireWithCopy
	if cbor.Unmarshal(payload, &w) != nil && cbor.Unmarshal(payload, &w.wireWithLine) != nil && cbor.Unmarshal(payload, &w.wireWithKey) != nil &&
		cbor.Unmarshal(payload, &w.wireWithAfter) != nil && cbor.Unmarshal(payload, &w.wireWithAbout) != nil &&
		cbor.Unmarshal(payload, &w.wireWithRun) != nil && cbor.Unmarshal(payload, &w.wire) != nil {
		return Claim{}, false
	}
	c := w.claim()
	c.Run, c.About, c.After = w.Run, splitIDs(w.About), w.After
	c.ByOwnTime, c.Method, c.SameAs, c.BuiltAt = w.Version >= 6 && c.Kind == Retract, w.Method, w.SameAs, w.BuiltAt
	copy(c.Report[:], w.Report)
	copy(c.Key[:], w.Key)
	copy(c.Line[:], w.Line)
	c.AfterResolve, c.Copy, c.FixedAt, c.Seen = w.AfterResolve, w.Copy == 1, w.FixedAt, Seen(w.Seen)
	c.Named = Named(w.Named)
	var again bytes.Buffer
	c.encode(&again)
	return c, bytes.Equal(again.Bytes(), payload) && c.validate() == nil
}

func splitIDs(joined []byte) (ids []ID) {
	for i := range len(joined) / IDSize {
		ids = append(ids, ID(joined[i*IDSize:]))
	}
	return ids
}

func (w *wire) claim() Claim {
	c := Claim{
		Kind: Kind(w.Kind), At: w.At, Subject: w.Subject, Verdict: w.Verdict, Body: w.Body,
		Confidence: w.Confidence, Drop: dropOf(w.DropFlags, w.DropEvidence),
	}
	copy(c.Lab[:], w.Lab)
	copy(c.Enrolment[:], w.Enrolment)
	c.Parents = splitIDs(w.Parents)
	for _, e := range w.Evidence {
		if len(e.SHA256) == 0 {
			e.SHA256 = nil
		}
		c.Evidence = append(c.Evidence, Evidence{e.URI, e.SHA256})
	}
	return c
}

func agreesWithLibrary(t *testing.T, payload []byte) (valid bool) {
	want, valid := libraryDecode(payload)
	for _, decode := range []func([]byte) (Claim, ID, error){Decode, DecodeInPlace} {
		got, _, err := decode(payload)
		if valid != (err == nil) || valid && !reflect.DeepEqual(got, want) {
			t.Fatalf("%x: Decode gives %+v, %v; the library %+v, %t", payload, got, err, want, valid)
		}
	}
	return valid
}

func TestDecodeEqualsTheLibrary(t *testing.T) {
	lengthy.Test(t)
	rng := rand.New(rand.NewPCG(1, 1))
	verdicts := map[bool]int{}
	for _, c := range append(vectorClaims(t), Claim{Kind: Observe, At: 7, After: 300, Subject: "s", Verdict: "v"}) {
		block, _ := seal(t, c)
		for at := range min(len(block.Payload), 400) {
			head, tail := block.Payload[:at], block.Payload[at+1:]
			verdicts[agreesWithLibrary(t, head)]++
			for b := range 256 {
				verdicts[agreesWithLibrary(t, slices.Concat(head, []byte{byte(b)}, tail))]++
			}
			// The same head in each longer form, and with a random argument.
			for width := range 4 {
				long := make([]byte, 1+1<<width)
				long[0], long[len(long)-1] = block.Payload[at]&0xe0|byte(24+width), block.Payload[at]&0x1f
				verdicts[agreesWithLibrary(t, slices.Concat(head, long, tail))]++
				long[1+rng.IntN(1<<width)] = byte(rng.Uint32())
				verdicts[agreesWithLibrary(t, slices.Concat(head, long, tail))]++
			}
		}
		verdicts[agreesWithLibrary(t, append(block.Payload, 0))]++
	}
	if verdicts[true] < 1000 || verdicts[false] < 1000 {
		t.Fatalf("too few of each verdict: %v", verdicts)
	}
}

func FuzzDecodeEqualsTheLibrary(f *testing.F) {
	for _, c := range vectorClaims(f) {
		block, _ := seal(f, c)
		f.Add(block.Payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) { agreesWithLibrary(t, payload) })
}
