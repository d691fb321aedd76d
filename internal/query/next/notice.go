package next

import (
	"cmp"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/fxamacker/cbor/v2"

	"tallowreach.example/echomem/claim"
)

// notice is what one node tells the others.
type notice struct {
	Interests []interest `cbor:"1,keyasint,omitempty"`
	Offers    []offer    `cbor:"2,keyasint,omitempty"`
}

// These keep a notice under 8 KiB. With a few agents at work it has about 200 bytes.
const mostInterests, mostPrefix, mostTold = 8, 48, 200

// interest is a filter, roughly. The zero one overlaps all.
type interest struct {
	_       struct{} `cbor:",toarray"`
	Verdict uint64   // a hash, or 0 for any
	Prefix  cbor.ByteString
}

func hashOf(text string) uint64 { return xxhash.Sum64String(text) }

func interestOf(f Filter) (i interest) {
	if f.Verdict != "" {
		i.Verdict = hashOf(claim.NormalVerdict(f.Verdict))
	}
	prefix := strings.ToLower(claim.NormalSubject(f.Prefix))
	i.Prefix = cbor.ByteString(prefix[:min(len(prefix), mostPrefix)])
	return i
}

func (a interest) compare(b interest) int {
	return cmp.Or(cmp.Compare(a.Verdict, b.Verdict), cmp.Compare(a.Prefix, b.Prefix))
}

// overlaps reports whether some finding could be of both.
func (a interest) overlaps(b interest) bool {
	n := min(len(a.Prefix), len(b.Prefix))
	return a.Prefix[:n] == b.Prefix[:n] && (a.Verdict == b.Verdict || a.Verdict == 0 || b.Verdict == 0)
}

func (n notice) encode() string {
	if len(n.Interests)+len(n.Offers) == 0 {
		return ""
	}
	b, _ := cbor.Marshal(n) // which fails only for other types
	return string(b)
}

// heard is another node's notice.
type heard struct {
	node uint64
	text string
	notice
}

// hear decodes the notices that have changed. One that is malformed says nothing.
func (d *Dealer) hear(notices map[string]string) {
	before := d.heard
	d.heard = make(map[string]*heard, len(notices))
	for node, text := range notices {
		h := before[node]
		if h == nil || h.text != text {
			h = &heard{node: hashOf(node), text: text}
			if cbor.Unmarshal([]byte(text), &h.notice) != nil {
				h.notice = notice{}
			}
		}
		d.heard[node] = h
	}
}
