package claim

import (
	"bytes"
	"crypto/sha256"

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

var encoding = newEncoding()

func newEncoding() cbor.UserBufferEncMode {
	options := cbor.CoreDetEncOptions()
	options.NilContainers = cbor.NilContainerAsEmpty
	mode, err := options.UserBufferEncMode()
	if err != nil {
		panic(err)
	}
	return mode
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
