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
func Decode(payload []byte) (Claim, ID, error) { return decode(reader{rest: payload}) }

// DecodeInPlace is Decode without the copying. The claim's text and evidence
// point into the payload, which must never change afterwards.
func DecodeInPlace(payload []byte) (Claim, ID, error) {
	return decode(reader{rest: payload, inPlace: true})
}

func decode(r reader) (Claim, ID, error) {
	payload := r.rest
	if len(payload) > MaxPayload {
		return Claim{}, ID{}, fieldErrorf("payload", "is %d bytes; the limit is %d", len(payload), MaxPayload)
	}
	c := r.claim()
	if r.err != nil {
		return Claim{}, ID{}, r.err
	}
	if err := c.validate(); err != nil {
		return Claim{}, ID{}, err
	}
	return c, MakeID(c.clock(), sha256.Sum256(payload)), nil
}

// The parts of CBOR (RFC 8949) that a payload uses.
const (
	majorUint  = 0
	majorBytes = 2
	majorText  = 3
	majorArray = 4
	null       = 0xf6
)

// The number of fields in wire and in wireEvidence.
const wireItems, evidenceItems = 13, 2

// reader takes canonical CBOR items from rest. After its first error, rest is
// empty and every further item is zero.
type reader struct {
	rest    []byte
	inPlace bool
	err     error
}

func (r *reader) fail(format string, args ...any) {
	if r.err == nil {
		r.rest, r.err = nil, fieldErrorf("payload", format, args...)
	}
}

func (r *reader) expect(ok bool, otherwise string) {
	if !ok {
		r.fail("is not a claim: %s", otherwise)
	}
}

// claim reads the fields of wire, in order.
func (r *reader) claim() (c Claim) {
	items := r.head(majorArray, math.MaxUint64)
	version := r.head(majorUint, math.MaxUint64)
	if version != 1 && version != 2 {
		r.fail("has format version %d; this program reads versions 1 and 2", version)
	}
	r.expect(items == wireItems+version-1, "it has the wrong number of items")
	c.Kind = Kind(r.head(majorUint, math.MaxUint8))
	r.exactly(c.Lab[:])
	r.exactly(c.Enrolment[:])
	c.At = r.head(majorUint, math.MaxUint64)
	c.Parents = r.parents()
	c.Subject, c.Verdict, c.Body = r.text(), r.text(), r.text()
	c.Evidence = r.evidence()
	if len(r.rest) > 0 && r.rest[0] == null {
		r.rest = r.rest[1:]
	} else {
		c.Confidence = new(uint16(r.head(majorUint, math.MaxUint16)))
	}
	flags := uint8(r.head(majorUint, math.MaxUint8))
	c.Drop = dropOf(flags, r.head(majorUint, math.MaxUint64))
	r.expect(c.Drop.flags() == flags, "it drops an unknown part")
	if version == 2 {
		c.Run = r.text()
	}
	r.expect(version == c.version(), "its version is not the lowest that can express it")
	r.expect(len(r.rest) == 0, "bytes follow its last item")
	return c
}

func (r *reader) parents() (parents []ID) {
	ids := r.content(majorBytes)
	r.expect(len(ids)%IDSize == 0, "its parents are not whole ids")
	if n := len(ids) / IDSize; n > 0 {
		parents = make([]ID, n)
	}
	for i := range parents {
		parents[i] = ID(ids[i*IDSize:])
	}
	return parents
}

func (r *reader) evidence() (list []Evidence) {
	// A list that is somewhat too long gets validate's clearer message.
	if n := r.head(majorArray, 2*MaxEvidence); n > 0 {
		list = make([]Evidence, n)
	}
	for i := range list {
		r.expect(r.head(majorArray, evidenceItems) == evidenceItems, "a piece of evidence is incomplete")
		list[i].URI = r.text()
		if hash := r.content(majorBytes); len(hash) > 0 {
			list[i].SHA256 = r.keep(hash)
		}
	}
	return list
}

func (r *reader) exactly(into []byte) {
	content := r.content(majorBytes)
	r.expect(len(content) == len(into), "an id has the wrong length")
	copy(into, content)
}

func (r *reader) text() string {
	content := r.content(majorText)
	r.expect(utf8.Valid(content), "its text is not UTF-8")
	return unsafe.String(unsafe.SliceData(r.keep(content)), len(content))
}

// keep returns content in memory that nobody will change.
func (r *reader) keep(content []byte) []byte {
	if r.inPlace {
		return slices.Clip(content)
	}
	return slices.Clone(content)
}

func (r *reader) content(major byte) []byte { return r.take(r.head(major, MaxPayload)) }

func (r *reader) take(n uint64) (taken []byte) {
	if r.expect(n <= uint64(len(r.rest)), "it ends inside an item"); r.err == nil {
		taken, r.rest = r.rest[:n], r.rest[n:]
	}
	return taken
}

// head reads the number that starts an item: its value, or its length.
func (r *reader) head(major byte, most uint64) uint64 {
	const oneByte, eightBytes = 24, 27 // below oneByte, the first byte holds the number itself
	first := r.take(1)
	if first == nil {
		return 0
	}
	n := uint64(first[0] & 0x1f)
	r.expect(first[0]>>5 == major && n <= eightBytes, "an item has the wrong type")
	if n >= oneByte {
		width := uint64(1) << (n - oneByte)
		n = 0
		for _, b := range r.take(width) {
			n = n<<8 | uint64(b)
		}
		if n < oneByte || n>>(4*width) == 0 { // it fits in half the width
			r.fail("is not in canonical form")
		}
	}
	if r.expect(n <= most, "a number is too large"); r.err != nil {
		return 0
	}
	return n
}
