package claim

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"unsafe"
)

// IDSize is the length of an ID in bytes.
const IDSize = clockSize + sha256.Size

const clockSize = 8

// ID names a claim: a big-endian clock, then the SHA-256 of the payload.
// Compared as bytes, a claim's ID is greater than each of its ancestors'.
type ID [IDSize]byte

// MakeID joins a clock and a hash. With a zero hash it gives the lowest ID of that clock.
func MakeID(clock uint64, hash [sha256.Size]byte) ID {
	var id ID
	binary.BigEndian.PutUint64(id[:], clock)
	copy(id[clockSize:], hash[:])
	return id
}

// ParseID reads the form CLOCK-HASH.
func ParseID(text string) (ID, error) {
	const dash = 2 * clockSize
	var id ID
	if len(text) != 2*IDSize+1 || text[dash] != '-' ||
		!parseHex(id[:clockSize], text[:dash]) || !parseHex(id[clockSize:], text[dash+1:]) {
		return ID{}, errors.New("an id is 16 lower-case hex digits, a dash and 64 more")
	}
	return id, nil
}

// Clock returns the ID's clock, in microseconds since 1970.
func (id ID) Clock() uint64 { return binary.BigEndian.Uint64(id[:]) }

// Hash returns the SHA-256 of the claim's payload.
func (id ID) Hash() [sha256.Size]byte { return [sha256.Size]byte(id[clockSize:]) }

// Compare orders IDs as bytes.Compare does.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

// AppendText appends the form CLOCK-HASH. It never fails.
func (id ID) AppendText(b []byte) ([]byte, error) {
	b = append(hex.AppendEncode(b, id[:clockSize]), '-')
	return hex.AppendEncode(b, id[clockSize:]), nil
}

// MarshalText returns the form CLOCK-HASH.
func (id ID) MarshalText() ([]byte, error) { return id.AppendText(make([]byte, 0, 2*IDSize+1)) }

// UnmarshalText reads the form CLOCK-HASH.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

func (id ID) String() string {
	text, _ := id.MarshalText()
	return string(text)
}

// LabID names a lab. Every claim carries it, so that another lab's block is told at once.
type LabID [8]byte

func (id LabID) String() string { return hex.EncodeToString(id[:]) }

// EnrolmentID names the record that binds an agent's name to one key.
type EnrolmentID [16]byte

func (id EnrolmentID) String() string { return hex.EncodeToString(id[:]) }

// FindingID names a statement.
type FindingID [sha256.Size]byte

// FindingOf returns the ID of the statement that a subject makes with its
// verdict or, where there is no verdict, with its body.
func FindingOf(subject, verdict, body string) FindingID {
	if verdict == "" {
		return findingOf("echomem finding by body 1\n", subject, body)
	}
	return findingOf("echomem finding by verdict 1\n", subject, verdict)
}

// FindingOfPair returns the ID of the statement that two subjects, in either order, are one bug.
func FindingOfPair(a, b string) FindingID {
	return findingOf("echomem finding by pair 1\n", min(a, b), max(a, b))
}

func findingOf(domain, subject, statement string) FindingID {
	var room [64]byte
	b := binary.BigEndian.AppendUint32(append(room[:0], domain...), uint32(len(subject)))
	hash := sha256.New()
	for _, part := range [][]byte{b, bytesOf(subject), bytesOf(statement)} {
		hash.Write(part)
	}
	return FindingID(hash.Sum(room[:0]))
}

// bytesOf returns a string's bytes, which must not be changed.
func bytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

// ParseFindingID reads 64 hex digits.
func ParseFindingID(text string) (FindingID, error) {
	var id FindingID
	err := id.UnmarshalText([]byte(text))
	return id, err
}

func (id FindingID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns the ID in hex.
func (id FindingID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText reads the ID from hex.
func (id *FindingID) UnmarshalText(text []byte) error {
	if !parseHex(id[:], string(text)) {
		return fmt.Errorf("a finding id is %d lower-case hex digits", 2*len(id))
	}
	return nil
}

// parseHex fills dst from text, which must be its one lower-case spelling.
func parseHex(dst []byte, text string) bool {
	if len(text) != 2*len(dst) {
		return false
	}
	_, err := hex.Decode(dst, []byte(text))
	return err == nil && hex.EncodeToString(dst) == text
}
