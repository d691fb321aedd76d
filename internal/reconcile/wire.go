package reconcile

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"tallowreach.example/echomem/claim"
)

// The messages. Numbers are unsigned varints, but for a salt and a print,
// which are 8 bytes, big-endian.
//
//	request  = version, salt, skip.From, skip.To, about the most ids to list, query...
//	query    = opCompare, print of the whole set
//	         | opSplit, span
//	         | opList, span, n, n prints of ids to leave out, ascending
//	         | opListFrom, span, id
//	answer   = a reply to each of the first queries, at least one
//	reply to opCompare          = 0 if the prints are equal, or 1 and a fork
//	reply to opSplit            = fork
//	reply to opList, opListFrom = n, n ids, number left out, 1 if there may be more or else 0
//	fork     = span within the one asked, then for each child: count, and print unless count is 0
//
// A listed id is the rise in clock since the previous one (or since the start
// of the query), then its hash.
const (
	version = 2

	opCompare  = 1
	opSplit    = 2
	opList     = 3
	opListFrom = 4
)

const (
	// maxMessage is the size of the largest request or answer.
	maxMessage = 1 << 20

	// maxWork is the work after which an answerer starts no further query. It
	// also keeps answers within maxMessage: a unit of work yields at most 14 bytes.
	maxWork = 1 << 16

	// minPage is the fewest ids in a list that stops early, so that a peer
	// cannot keep a pull going without naming ids.
	minPage = 256
)

// ErrProtocol marks a message that no sound peer sends.
var ErrProtocol = errors.New("reconcile: bad message")

func protocolError(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrProtocol, fmt.Sprintf(format, args...))
}

// A salt keys the short prints of one pull. Eight bytes of a hash suffice
// because whoever made the ids could not know the salt.
type salt uint64

func (s salt) print(b []byte) uint64 {
	var input [8 + claim.IDSize]byte
	binary.BigEndian.PutUint64(input[:], uint64(s))
	sum := sha256.Sum256(input[:8+copy(input[8:], b)])
	return binary.BigEndian.Uint64(sum[:])
}

func appendFlag(b []byte, flag bool) []byte {
	if flag {
		return append(b, 1)
	}
	return append(b, 0)
}

// A reader consumes a message. Once it has failed, it returns zeros.
type reader struct {
	rest   []byte
	failed bool
}

var zeros [claim.IDSize]byte

func (r *reader) fail() { r.rest, r.failed = nil, true }

func (r *reader) err() error {
	if r.failed {
		return protocolError("cut short or malformed")
	}
	return nil
}

// bytes consumes n bytes, at most claim.IDSize.
func (r *reader) bytes(n int) []byte {
	if len(r.rest) < n {
		r.fail()
		return zeros[:n]
	}
	b := r.rest[:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) byte() byte { return r.bytes(1)[0] }

func (r *reader) uint64() uint64 { return binary.BigEndian.Uint64(r.bytes(8)) }

func (r *reader) uvarint() uint64 {
	value, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[n:]
	return value
}

// upTo consumes a number no greater than limit.
func (r *reader) upTo(limit int) int {
	value := r.uvarint()
	if value > uint64(limit) {
		r.fail()
		return 0
	}
	return int(value)
}

func (r *reader) flag() bool { return r.upTo(1) == 1 }

// span consumes a span no deeper than deepest.
func (r *reader) span(deepest int) span {
	depth := r.upTo(deepest)
	var id claim.ID
	copy(id[:], r.bytes((depth+1)/2))
	return spanAround(id, depth)
}
