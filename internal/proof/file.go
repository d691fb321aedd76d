// Package proof makes and checks a file that shows one finding's count to somebody who has no node.
// It holds no rule of the count: it puts the file's claims in a store of their own, and asks that.
package proof

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	json "github.com/go-json-experiment/json/v1"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/client"
)

const (
	formatName = "echomem-proof"
	// A file of plainVersion ends with its hash alone. Releases up to 0.5.0 wrote those.
	plainVersion, signedVersion = 1, 2
	// shortFields bounds those of the first line and the last.
	shortFields = 16

	// MaxBytes is the size of the largest file.
	MaxBytes = 256 << 20
)

var (
	errTooLarge = fmt.Errorf("a proof can have at most %d MiB", MaxBytes>>20)
	errNoProof  = errors.New("it is not a proof, as `echomem export --finding` writes one")
	errAltered  = errors.New("it has been altered or cut short")
	errResaved  = errors.New("it has been altered: an editor or a mail program gave it CRLF line ends or a byte order mark. Have it sent again in an archive, such as a zip file")
)

// Proof is what a file holds. Nothing in it is to be trusted before Verify.
type Proof struct {
	Finding claim.FindingID
	// Rules is the feature level by whose rules it is counted. In a proof by 0.5.0 or before it is 0, and the Records say.
	Rules   int
	Records [][]byte      // in order of their bytes
	Blocks  []claim.Block // in order of id
	// Attestation is nil in a file of plainVersion. Its SHA256 is the file's.
	Attestation *client.Attestation
}

// line is the header, a block, or the checksum that ends a file of plainVersion.
type line struct {
	Format    string          `json:"format,omitempty"`
	Version   int             `json:"version,omitempty"`
	Finding   claim.FindingID `json:"finding,omitzero"`
	Rules     int             `json:"rules,omitempty"`
	Records   [][]byte        `json:"records,omitempty"`
	Payload   []byte          `json:"payload,omitempty"`
	Signature []byte          `json:"signature,omitempty"`
	SHA256    string          `json:"sha256,omitempty"`
}

// Encode returns the proof's one spelling, as JSON Lines.
func (p Proof) Encode() []byte {
	if p.Attestation == nil {
		body := p.body(plainVersion)
		return appendLine(body, line{SHA256: sumOf(body)})
	}
	body, last := p.body(signedVersion), *p.Attestation
	last.SHA256 = sumOf(body)
	return appendLine(body, last)
}

// body returns all but the last line.
func (p Proof) body(version int) []byte {
	file := appendLine(nil, line{Format: formatName, Version: version, Finding: p.Finding, Rules: p.Rules, Records: p.Records})
	for _, b := range p.Blocks {
		file = appendLine(file, line{Payload: b.Payload, Signature: b.Signature[:]})
	}
	return file
}

func appendLine(file []byte, value any) []byte {
	text, _ := json.Marshal(value) // one that fails leaves a file that is not verified
	return append(append(file, text...), '\n')
}

func sumOf(body []byte) string {
	sum := sha256.Sum256(body)
	return hex.EncodeToString(sum[:])
}

// Decode reads a file, which must be byte for byte what Encode gives. It checks no signature.
func Decode(file []byte) (Proof, error) {
	if len(file) > MaxBytes {
		return Proof{}, errTooLarge
	}
	// Each record and block has a signature, so a proof's values are long. Short ones would take many times their size to decode.
	if bytes.Count(file, []byte(",")) > len(file)/len(sig.Signature{})+shortFields {
		return Proof{}, errNoProof
	}
	text, marked := bytes.CutPrefix(file, []byte("\ufeff"))
	lines := json.NewDecoder(bytes.NewReader(text))
	var header line
	switch err := lines.Decode(&header); {
	case header.Format != formatName:
		return Proof{}, errNoProof
	case header.Version != plainVersion && header.Version != signedVersion:
		return Proof{}, fmt.Errorf("it has format version %d, and this release reads up to %d", header.Version, signedVersion)
	case marked || bytes.Contains(text, []byte("\r\n")):
		return Proof{}, errResaved
	case err != nil:
		return Proof{}, errAltered
	}
	p := Proof{Finding: header.Finding, Rules: header.Rules, Records: header.Records}
	for {
		var l line
		if lines.Decode(&l) != nil || l.SHA256 != "" || len(l.Signature) != len(sig.Signature{}) {
			break
		}
		p.Blocks = append(p.Blocks, claim.Block{Payload: l.Payload, Signature: sig.Signature(l.Signature)})
	}
	if header.Version == signedVersion {
		lastLine := file[bytes.LastIndexByte(file[:len(file)-1], '\n')+1:]
		if json.Unmarshal(lastLine, &p.Attestation) != nil {
			return Proof{}, errAltered
		}
	}
	if !bytes.Equal(p.Encode(), file) {
		return Proof{}, errAltered
	}
	return p, nil
}

// claims decodes the blocks, and checks their order.
func (p Proof) claims() (map[claim.ID]claim.Claim, error) {
	claims := make(map[claim.ID]claim.Claim, len(p.Blocks))
	var last claim.ID
	for i, b := range p.Blocks {
		c, id, err := claim.DecodeInPlace(b.Payload)
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", i+1, err)
		}
		if id.Compare(last) <= 0 {
			return nil, fmt.Errorf("block %d is out of order", i+1)
		}
		claims[id], last = c, id
	}
	return claims, nil
}
