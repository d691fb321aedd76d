package claim

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/claim/sig"
)

// Version returns the format of a claim's payload: the lowest that can express
// it, so that a claim has one id. Version 2 adds runs and retractions, version 3 About, version 4 After,
// version 5 resolves, version 6 the fields from ByOwnTime on, version 7 those from Line on, and version 8 those from Copy on.
func (c *Claim) Version() uint64 {
	switch {
	case c.Copy || c.FixedAt != 0 || c.Seen != "":
		return 8
	case !c.Line.IsZero() || c.AfterResolve != 0:
		return 7
	case c.ByOwnTime || !c.Report.IsZero() || !c.Key.IsZero() || c.Method != "" || c.SameAs != "" || c.BuiltAt != 0:
		return 6
	case c.Kind == Resolve:
		return 5
	case c.After != 0:
		return 4
	case len(c.About) > 0:
		return 3
	case c.Run != "" || c.Kind == Retract:
		return 2
	}
	return 1
}

// Block is a claim as it is stored and sent.
type Block struct {
	Payload   []byte
	Signature sig.Signature
}

// Size returns the number of bytes in the block.
func (b *Block) Size() int { return len(b.Payload) + len(b.Signature) }

// Pack appends the block as peers exchange it: the payload's length as a varint, the payload and the signature.
func (b *Block) Pack(dst []byte) []byte {
	return append(append(binary.AppendUvarint(dst, uint64(len(b.Payload))), b.Payload...), b.Signature[:]...)
}

const signingDomain = "echomem claim 1\n"

// SignedMessage returns the bytes that the claim's signature covers.
func (id ID) SignedMessage() []byte {
	b := make([]byte, 0, len(signingDomain)+sha256.Size)
	return append(append(b, signingDomain...), id[clockSize:]...)
}

// Seal normalises, validates, encodes and signs a claim. Its errors are *FieldError.
// With no key, it leaves the signing of the id's SignedMessage to its caller.
func Seal(c Claim, key *sig.PrivateKey) (Block, ID, error) {
	if err := c.checkText(); err != nil {
		return Block{}, ID{}, err
	}
	c.Subject, c.Verdict = NormalSubject(c.Subject), NormalVerdict(c.Verdict)
	if c.SameAs != "" {
		c.SameAs = NormalSubject(c.SameAs)
	}
	return c.seal(key)
}

// SealAsSpelt is Seal for a subject and verdict that are copied from a finding,
// and must keep its spelling in order to join it.
func SealAsSpelt(c Claim, key *sig.PrivateKey) (Block, ID, error) {
	if err := c.checkText(); err != nil {
		return Block{}, ID{}, err
	}
	return c.seal(key)
}

func (c *Claim) seal(key *sig.PrivateKey) (Block, ID, error) {
	c.Parents, c.About = sortedSet(c.Parents), sortedSet(c.About)
	if c.Method != "" {
		c.Method = NormalVerdict(c.Method)
	}
	if err := c.validate(); err != nil {
		return Block{}, ID{}, err
	}
	var payload bytes.Buffer
	id := c.encodeWithID(&payload)
	block := Block{Payload: payload.Bytes()}
	if key != nil {
		block.Signature = key.Sign(id.SignedMessage())
	}
	return block, id, nil
}

// ID returns the id of a claim that is valid and in its canonical form, as Decode gives one.
func (c *Claim) ID() ID { return c.encodeWithID(new(bytes.Buffer)) }

func (c *Claim) encodeWithID(payload *bytes.Buffer) ID {
	payload.Grow(c.usualSize())
	c.encode(payload)
	return MakeID(c.clock(), sha256.Sum256(payload.Bytes()))
}

// usualSize is a little more than most payloads take, which spares their buffers from growing.
func (c *Claim) usualSize() int {
	const fixed, perEvidence = 128, 8
	size := fixed + len(c.Subject) + len(c.Verdict) + len(c.Body) + len(c.Run) + IDSize*(len(c.Parents)+len(c.About))
	for _, e := range c.Evidence {
		size += perEvidence + len(e.URI) + len(e.SHA256)
	}
	return size
}

// sortedSet returns the ids in ascending order without repeats, and leaves its argument as it is.
func sortedSet(ids []ID) []ID {
	if len(ids) < 2 {
		return ids
	}
	ids = slices.Clone(ids)
	slices.SortFunc(ids, ID.Compare)
	return slices.Compact(ids)
}

// wire is a payload of version 1: a CBOR array of these items.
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

// wireWithRun is a payload of version 2, which has one more item.
type wireWithRun struct {
	_ struct{} `cbor:",toarray"`
	wire
	Run string
}

// wireWithAbout is a payload of version 3, which has one more again.
type wireWithAbout struct {
	_ struct{} `cbor:",toarray"`
	wireWithRun
	About []byte // the IDs, end to end
}

// wireWithAfter is a payload of version 4 or 5.
type wireWithAfter struct {
	_ struct{} `cbor:",toarray"`
	wireWithAbout
	After uint64
}

// wireWithKey is a payload of version 6.
type wireWithKey struct {
	_ struct{} `cbor:",toarray"`
	wireWithAfter
	Report, Key    []byte
	Method, SameAs string
	BuiltAt        uint64
}

// wireWithLine is a payload of version 7.
type wireWithLine struct {
	_ struct{} `cbor:",toarray"`
	wireWithKey
	Line         []byte
	AfterResolve uint64
}

// wireWithCopy is a payload of version 8.
type wireWithCopy struct {
	_ struct{} `cbor:",toarray"`
	wireWithLine
	Copy    uint8
	FixedAt uint64
	Seen    []byte
	Named   []byte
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
	ids = appendIDs(ids, c.Parents)
	w := wire{
		Version: c.Version(), Kind: uint8(c.Kind), At: c.At,
		Lab: ids[:len(c.Lab)], Enrolment: ids[len(c.Lab):parentsAt], Parents: ids[parentsAt:],
		Subject: c.Subject, Verdict: c.Verdict, Body: c.Body,
		Evidence:   make([]wireEvidence, len(c.Evidence)),
		Confidence: c.Confidence, DropFlags: c.Drop.flags(), DropEvidence: c.Drop.Evidence,
	}
	for i, e := range c.Evidence {
		w.Evidence[i] = wireEvidence{URI: e.URI, SHA256: e.SHA256}
	}
	var items any = &w
	switch w.Version {
	case 2:
		items = &wireWithRun{wire: w, Run: c.Run}
	case 3, 4, 5:
		all := &wireWithAfter{After: c.After}
		all.wire, all.Run, all.About = w, c.Run, appendIDs([]byte{}, c.About)
		items = all
		if w.Version == 3 {
			items = &all.wireWithAbout
		}
	case 6, 7, 8:
		all := &wireWithKey{Report: c.Report.bytes(), Key: c.Key.bytes(), Method: c.Method, SameAs: c.SameAs, BuiltAt: c.BuiltAt}
		all.wire, all.Run, all.About, all.After = w, c.Run, appendIDs([]byte{}, c.About), c.After
		items = all
		if w.Version >= 7 {
			items = c.fromVersion7(all)
		}
	}
	if err := encoding.MarshalToBuffer(items, out); err != nil {
		panic(err) // wire holds no type that can fail
	}
}

// fromVersion7 adds the items of versions 7 and 8 to those of version 6.
func (c *Claim) fromVersion7(earlier *wireWithKey) any {
	all := &wireWithCopy{FixedAt: c.FixedAt, Seen: append([]byte{}, c.Seen...), Named: append([]byte{}, c.Named...)}
	all.wireWithKey, all.Line, all.AfterResolve = *earlier, c.Line.bytes(), c.AfterResolve
	if earlier.Version == 7 {
		return &all.wireWithLine
	}
	if c.Copy {
		all.Copy = 1
	}
	return all
}

func appendIDs(dst []byte, ids []ID) []byte {
	for i := range ids {
		dst = append(dst, ids[i][:]...)
	}
	return dst
}
