package claim

import (
	"bytes"
	"crypto/sha256"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/claim/sig"
)

// Version is the version of the payload's format.
const Version = 1

// Block is a claim as it is stored and sent.
type Block struct {
	Payload   []byte
	Signature sig.Signature
}

// Size returns the number of bytes in the block.
func (b *Block) Size() int { return len(b.Payload) + len(b.Signature) }

const signingDomain = "echomem claim 1\n"

// SignedMessage returns the bytes that the claim's signature covers.
func (id ID) SignedMessage() []byte {
	b := make([]byte, 0, len(signingDomain)+sha256.Size)
	return append(append(b, signingDomain...), id[clockSize:]...)
}

// Seal normalises, validates, encodes and signs a claim. Its errors are *FieldError.
func Seal(c Claim, key *sig.PrivateKey) (Block, ID, error) {
	if err := c.checkText(); err != nil {
		return Block{}, ID{}, err
	}
	c.normalize()
	if err := c.validate(); err != nil {
		return Block{}, ID{}, err
	}
	var payload bytes.Buffer
	c.encode(&payload)
	id := MakeID(c.clock(), sha256.Sum256(payload.Bytes()))
	return Block{payload.Bytes(), key.Sign(id.SignedMessage())}, id, nil
}

var scratch = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Decode reads a payload, which must be the one encoding of a valid claim.
// It does not check the signature. Its errors are *FieldError.
func Decode(payload []byte) (Claim, ID, error) {
	if len(payload) > MaxPayload {
		return Claim{}, ID{}, fieldErrorf("payload", "is %d bytes; the limit is %d", len(payload), MaxPayload)
	}
	var w wire
	if err := decoding.Unmarshal(payload, &w); err != nil || w.Version != Version {
		return Claim{}, ID{}, whyUnreadable(payload, err)
	}
	// Whatever the conversion pads, cuts or ignores, the comparison catches.
	c := w.claim()
	again := scratch.Get().(*bytes.Buffer)
	defer scratch.Put(again)
	again.Reset()
	c.encode(again)
	if !bytes.Equal(again.Bytes(), payload) {
		return Claim{}, ID{}, fieldErrorf("payload", "is not in canonical form")
	}
	if err := c.validate(); err != nil {
		return Claim{}, ID{}, err
	}
	return c, MakeID(c.clock(), sha256.Sum256(payload)), nil
}

// whyUnreadable names an unknown version, whatever the rest of its array holds.
func whyUnreadable(payload []byte, cause error) error {
	var head [1]cbor.RawMessage
	var version uint64
	if decoding.Unmarshal(payload, &head) == nil && decoding.Unmarshal(head[0], &version) == nil && version != Version {
		return fieldErrorf("payload", "has format version %d; this program reads version %d", version, Version)
	}
	return fieldErrorf("payload", "is not a claim: %v", cause)
}

// wire is the payload: a CBOR array of these items.
type wire struct {
	_            struct{} `cbor:",toarray"`
	Version      uint64
	Kind         uint8
	Lab          []byte
	Enrolment    []byte
	At           uint64
	Parents      []byte // the IDs, end to end
	Subject      string
	Verdict      string
	Body         string
	Evidence     []wireEvidence
	Confidence   *uint16
	DropFlags    uint8
	DropEvidence uint64
}

type wireEvidence struct {
	_      struct{} `cbor:",toarray"`
	URI    string
	SHA256 []byte
}

var encoding, decoding = codecs()

func codecs() (cbor.UserBufferEncMode, cbor.DecMode) {
	options := cbor.CoreDetEncOptions()
	options.NilContainers = cbor.NilContainerAsEmpty
	enc, err := options.UserBufferEncMode()
	if err != nil {
		panic(err)
	}
	dec, err := cbor.DecOptions{
		MaxNestedLevels: 4, MaxArrayElements: 2 * MaxEvidence, MaxMapPairs: 16,
		IndefLength: cbor.IndefLengthForbidden, TagsMd: cbor.TagsForbidden,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return enc, dec
}

func (c *Claim) encode(out *bytes.Buffer) {
	ids := make([]byte, 0, len(c.Lab)+len(c.Enrolment)+len(c.Parents)*IDSize)
	ids = append(append(ids, c.Lab[:]...), c.Enrolment[:]...)
	parentsAt := len(ids)
	for i := range c.Parents {
		ids = append(ids, c.Parents[i][:]...)
	}
	w := wire{
		Version: Version, Kind: uint8(c.Kind), At: c.At,
		Lab: ids[:len(c.Lab)], Enrolment: ids[len(c.Lab):parentsAt], Parents: ids[parentsAt:],
		Subject: c.Subject, Verdict: c.Verdict, Body: c.Body,
		Evidence:   make([]wireEvidence, len(c.Evidence)),
		Confidence: c.Confidence, DropFlags: c.Drop.flags(), DropEvidence: c.Drop.Evidence,
	}
	for i, e := range c.Evidence {
		w.Evidence[i] = wireEvidence{URI: e.URI, SHA256: e.SHA256}
	}
	if err := encoding.MarshalToBuffer(&w, out); err != nil {
		panic(err) // wire holds no type that can fail
	}
}

func (w *wire) claim() Claim {
	c := Claim{
		Kind: Kind(w.Kind), At: w.At, Subject: w.Subject, Verdict: w.Verdict, Body: w.Body,
		Confidence: w.Confidence, Drop: dropOf(w.DropFlags, w.DropEvidence),
	}
	copy(c.Lab[:], w.Lab)
	copy(c.Enrolment[:], w.Enrolment)
	if n := len(w.Parents) / IDSize; n > 0 {
		c.Parents = make([]ID, n)
		for i := range c.Parents {
			c.Parents[i] = ID(w.Parents[i*IDSize:])
		}
	}
	for _, e := range w.Evidence {
		if len(e.SHA256) == 0 {
			e.SHA256 = nil
		}
		c.Evidence = append(c.Evidence, Evidence{e.URI, e.SHA256})
	}
	return c
}
