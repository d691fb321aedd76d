package sarif

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/unicode/norm"
)

// name says which act of scanning the run was. A GUID of zeros is a tool's way to give none.
func (r *run) name() string {
	if guid := strings.ToLower(strings.Trim(r.AutomationDetails.GUID, "{} ")); strings.Trim(guid, "0-") != "" {
		return guid
	}
	return fmt.Sprintf("sha256:%x", r.hash)
}

// contentHash is the hash of a run. It does not change with spacing, the order of members,
// escapes, Unicode's normal form, the spelling of numbers or the zone of a time.
type contentHash [sha256.Size]byte

func hashRuns(data []byte) ([]contentHash, error) {
	var hashed struct {
		Runs []contentHash `json:"runs"`
	}
	err := json.Unmarshal(data, &hashed, lenient)
	return hashed.Runs, err
}

// UnmarshalJSONFrom hashes a run.
func (h *contentHash) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	c := canonical{decoder: decoder}
	err := c.value(false)
	*h = sha256.Sum256(c.out)
	return err
}

// canonical writes JSON values in one spelling as it reads them. Each value starts with a
// byte for its kind, and no value is the start of another.
type canonical struct {
	decoder *jsontext.Decoder
	out     []byte
	members [][2]int // where the members of the open objects lie in out
	scratch []byte
}

// foldAt is the length past which the start of an array is replaced by its hash, so that out stays small.
const foldAt = 16 << 10

func (c *canonical) value(isTime bool) error {
	kind := c.decoder.PeekKind()
	switch kind {
	case '{':
		return c.object()
	case '[':
		return c.array()
	}
	raw, err := c.decoder.ReadValue()
	switch {
	case err != nil:
	case kind == '"':
		c.text(raw, isTime)
	case kind == '0':
		number, _ := strconv.ParseFloat(string(raw), 64) // one that is out of range is an infinity
		c.out = binary.BigEndian.AppendUint64(append(c.out, '0'), math.Float64bits(number+0))
	default:
		c.out = append(c.out, byte(kind))
	}
	return err
}

func (c *canonical) text(quoted []byte, isTime bool) {
	text := quoted[1 : len(quoted)-1]
	if bytes.IndexByte(text, '\\') >= 0 {
		c.scratch, _ = jsontext.AppendUnquote(c.scratch[:0], quoted) // half of a surrogate pair becomes U+FFFD
		text = c.scratch
	}
	if isTime { // readers with a type for times write them back in their own zone and precision
		if at, err := time.Parse(time.RFC3339, string(text)); err == nil {
			c.out = binary.AppendVarint(append(c.out, 'T'), at.UnixMilli())
			return
		}
	}
	text = norm.NFC.Bytes(text)
	c.out = append(binary.AppendUvarint(append(c.out, '"'), uint64(len(text))), text...)
}

func (c *canonical) array() error {
	_, err := c.decoder.ReadToken()
	c.out = append(c.out, '[')
	for start := len(c.out); err == nil && c.decoder.PeekKind() != ']'; {
		if err = c.value(false); len(c.out)-start > foldAt {
			sum := sha256.Sum256(c.out[start:])
			c.out = append(append(c.out[:start], '#'), sum[:]...)
		}
	}
	return c.end(']', err)
}

func (c *canonical) object() error {
	_, err := c.decoder.ReadToken()
	c.out = append(c.out, '{')
	start, outer := len(c.out), len(c.members)
	for err == nil && c.decoder.PeekKind() != '}' {
		from := len(c.out)
		if err = c.value(false); err == nil {
			err = c.value(bytes.HasSuffix(c.out, []byte("Utc")))
		}
		c.members = append(c.members, [2]int{from - start, len(c.out) - start})
	}
	if members := c.members[outer:]; len(members) > 1 {
		c.scratch, c.out = append(c.scratch[:0], c.out[start:]...), c.out[:start]
		slices.SortFunc(members, func(a, b [2]int) int { return bytes.Compare(c.scratch[a[0]:a[1]], c.scratch[b[0]:b[1]]) })
		for _, member := range members {
			c.out = append(c.out, c.scratch[member[0]:member[1]]...)
		}
	}
	c.members = c.members[:outer]
	return c.end('}', err)
}

func (c *canonical) end(bracket byte, err error) error {
	if c.out = append(c.out, bracket); err == nil {
		_, err = c.decoder.ReadToken()
	}
	return err
}
