package claim

import (
	"crypto/sha256"
	"math"
	"slices"
	"unicode/utf8"
	"unsafe"
)

// Decode reads a payload, which must be the one encoding of a valid claim.
// It does not check the signature. Its errors are *FieldError.
//
// Every node decodes every claim, and a general CBOR decoder can tell that its
// input was canonical only by encoding it again. So this reads the one shape
// that a payload has, and the tests hold it equal to the library's round trip.
func Decode(payload []byte) (Claim, ID, error) { return DecodeInPlace(slices.Clone(payload)) }

// DecodeInPlace is Decode without the copying. The claim's text, ids and
// evidence point into the payload, which must never change afterwards.
func DecodeInPlace(payload []byte) (c Claim, id ID, err error) {
	var d Decoder
	if err := d.Decode(payload, &c, &id); err != nil {
		return Claim{}, ID{}, err
	}
	return c, id, nil
}

// Decoder is DecodeInPlace for many payloads, with no allocation once it has grown. The zero value is ready.
type Decoder struct {
	evidence    []Evidence
	confidences []uint16
}

// Reset takes back the memory of the claims decoded so far, which must no longer be used.
func (d *Decoder) Reset() {
	clear(d.evidence)
	d.evidence, d.confidences = d.evidence[:0], d.confidences[:0]
}

// Decode fills in a claim and its id. After an error both are meaningless.
func (d *Decoder) Decode(payload []byte, c *Claim, id *ID) error {
	if err := d.DecodeWithoutID(payload, c); err != nil {
		return err
	}
	*id = MakeID(c.clock(), sha256.Sum256(payload))
	return nil
}

// DecodeWithoutID is Decode without the hashing, which is over half of its cost.
func (d *Decoder) DecodeWithoutID(payload []byte, c *Claim) error {
	if len(payload) > MaxPayload {
		return fieldErrorf("payload", "is %d bytes; the limit is %d", len(payload), MaxPayload)
	}
	r := reader{payload: payload}
	r.claim(c, d)
	if r.err != nil {
		return r.err
	}
	return c.validate()
}

// carve returns n more items from the end of a slab, which moves if it is full.
func carve[T any](slab *[]T, n int) []T {
	used := len(*slab)
	if used+n > cap(*slab) {
		*slab, used = make([]T, 0, 2*cap(*slab)+n), 0
	}
	*slab = (*slab)[:used+n]
	return (*slab)[used : used+n : used+n]
}

// The parts of CBOR (RFC 8949) that a payload uses.
const (
	majorUint  = 0
	majorBytes = 2
	majorText  = 3
	majorArray = 4
	null       = 0xf6
)

// itemsIn is the number of items in a payload, by its version.
var itemsIn = [...]uint64{1: 13, 14, 15, 16, 16, 21, 23, 27}

const evidenceItems = 2

// reader takes canonical CBOR items from a payload. After its first error it is
// at the end, and every further item is zero.
type reader struct {
	payload []byte
	at      int
	err     error
}

func (r *reader) fail(format string, args ...any) {
	if r.err == nil {
		r.at, r.err = len(r.payload), fieldErrorf("payload", format, args...)
	}
}

//go:noinline
func (r *reader) reject(cause string) { r.fail("is not a claim: %s", cause) }

func (r *reader) expect(ok bool, otherwise string) {
	if !ok {
		r.reject(otherwise)
	}
}

// claim reads the fields of wire, in order.
func (r *reader) claim(c *Claim, d *Decoder) {
	items := r.head(majorArray, math.MaxUint64)
	version := r.head(majorUint, math.MaxUint64)
	if version < 1 || version >= uint64(len(itemsIn)) {
		r.fail("has format version %d; this program reads versions 1 to %d", version, len(itemsIn)-1)
		return
	}
	r.expect(items == itemsIn[version], "it has the wrong number of items")
	c.Kind = Kind(r.head(majorUint, math.MaxUint8))
	r.exactly(c.Lab[:])
	r.exactly(c.Enrolment[:])
	c.At = r.head(majorUint, math.MaxUint64)
	c.Parents = r.ids("its parents are not whole ids")
	c.Subject, c.Verdict, c.Body = r.text(), r.text(), r.text()
	c.Evidence, c.Confidence, c.Run, c.About, c.After = r.evidence(d), nil, "", nil, 0
	if r.at < len(r.payload) && r.payload[r.at] == null {
		r.at++
	} else {
		c.Confidence = &carve(&d.confidences, 1)[0]
		*c.Confidence = uint16(r.head(majorUint, math.MaxUint16))
	}
	flags := uint8(r.head(majorUint, math.MaxUint8))
	c.Drop = dropOf(flags, r.head(majorUint, math.MaxUint64))
	r.expect(c.Drop.flags() == flags, "it drops an unknown part")
	if version >= 2 {
		c.Run = r.text()
	}
	if version >= 3 {
		c.About = r.ids("what it is about is not whole ids")
	}
	if version >= 4 {
		c.After = r.head(majorUint, math.MaxUint64)
	}
	c.ByOwnTime, c.Report, c.Key, c.Method, c.SameAs, c.BuiltAt = false, Digest{}, Digest{}, "", "", 0
	if version >= 6 {
		c.ByOwnTime, c.Report, c.Key = c.Kind == Retract, r.digest(), r.digest()
		c.Method, c.SameAs, c.BuiltAt = r.text(), r.text(), r.head(majorUint, math.MaxUint64)
	}
	c.Line, c.AfterResolve = Digest{}, 0
	if version >= 7 {
		c.Line, c.AfterResolve = r.digest(), r.head(majorUint, math.MaxUint64)
	}
	c.Copy, c.FixedAt, c.Seen, c.Named = false, 0, "", ""
	if version >= 8 {
		c.Copy, c.FixedAt = r.head(majorUint, 1) == 1, r.head(majorUint, math.MaxUint64)
		c.Seen, c.Named = Seen(r.content(majorBytes)), Named(r.content(majorBytes))
	}
	r.expect(version == c.Version(), "its version is not the lowest that can express it")
	r.expect(r.at == len(r.payload), "bytes follow its last item")
}

func (r *reader) ids(otherwise string) []ID {
	ids := r.content(majorBytes)
	r.expect(len(ids)%IDSize == 0, otherwise)
	if len(ids) < IDSize {
		return nil
	}
	return unsafe.Slice((*ID)(ids), len(ids)/IDSize)
}

func (r *reader) evidence(d *Decoder) (list []Evidence) {
	// A list that is somewhat too long gets validate's clearer message.
	if n := r.head(majorArray, 2*MaxEvidence); n > 0 {
		list = carve(&d.evidence, int(n))
	}
	for i := range list {
		r.expect(r.head(majorArray, evidenceItems) == evidenceItems, "a piece of evidence is incomplete")
		list[i].URI = r.text()
		if hash := r.content(majorBytes); len(hash) > 0 {
			list[i].SHA256 = hash
		}
	}
	return list
}

func (r *reader) exactly(into []byte) {
	content := r.content(majorBytes)
	r.expect(len(content) == len(into), "an id has the wrong length")
	copy(into, content)
}

func (r *reader) digest() (d Digest) {
	content := r.content(majorBytes)
	copy(d[:], content)
	r.expect(len(content) == 0 || len(content) == len(d) && !d.IsZero(), "a report, a key or a line is no digest")
	return d
}

func (r *reader) text() string {
	content := r.content(majorText)
	if len(content) == 0 {
		return ""
	}
	r.expect(utf8.Valid(content), "its text is not UTF-8")
	return unsafe.String(unsafe.SliceData(content), len(content))
}

func (r *reader) content(major byte) []byte {
	n := int(r.head(major, MaxPayload))
	end := r.at + n
	if end > len(r.payload) {
		r.reject(cutShort)
		return nil
	}
	r.at = end
	return r.payload[end-n : end : end]
}

const cutShort = "it ends inside an item"

// head reads the number that starts an item: its value, or its length.
func (r *reader) head(major byte, most uint64) uint64 {
	const oneByte, eightBytes = 24, 27 // below oneByte, the first byte holds the number itself
	if r.at >= len(r.payload) {
		r.reject(cutShort)
		return 0
	}
	n := uint64(r.payload[r.at] ^ major<<5)
	r.at++
	if n > eightBytes {
		r.reject("an item has the wrong type")
		return 0
	} else if n >= oneByte {
		width := 1 << (n - oneByte)
		if r.at+width > len(r.payload) {
			r.reject(cutShort)
			return 0
		}
		n = 0
		for _, b := range r.payload[r.at : r.at+width] {
			n = n<<8 | uint64(b)
		}
		r.at += width
		if n < oneByte || n>>(4*width) == 0 { // it fits in half the width
			r.fail("is not in canonical form")
			return 0
		}
	}
	if n > most {
		r.reject("a number is too large")
		return 0
	}
	return n
}
