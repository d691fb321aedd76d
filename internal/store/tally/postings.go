package tally

import (
	"encoding/binary"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// listKind is a family of lists of seqs in the postings table.
type listKind byte

const (
	// These lists hold claims, in the order of acceptance.
	listOfFinding listKind = iota // a finding's claims after its first
	listOfWitness                 // those of them that added an enrolment to its count
	listOfSigner                  // an enrolment's claims

	// These hold findings, newest first.
	listOfVerdict    // by verdictNumber
	listOfCountLevel // whose count has reached a level
	listOfCitedLevel // whose cited has reached a level
)

// A posting's key is its list's kind and number, and then the seq.
const listPrefixSize = 9

func postingKey(kind listKind, number, seq uint64) (key [listPrefixSize + 8]byte) {
	if kind >= listOfVerdict {
		seq = ^seq
	}
	key[0] = byte(kind)
	binary.BigEndian.PutUint64(key[1:], number)
	binary.BigEndian.PutUint64(key[listPrefixSize:], seq)
	return key
}

func postedSeq(key []byte) uint64 {
	seq := binary.BigEndian.Uint64(key[listPrefixSize:])
	if listKind(key[0]) >= listOfVerdict {
		return ^seq
	}
	return seq
}

func (ix *indexes) post(kind listKind, number, seq uint64) {
	key := postingKey(kind, number, seq)
	ix.postings.Put(key[:], nil)
}

// verdictNumber names a verdict's list. Verdicts may share one, so readers check.
func verdictNumber(verdict string) uint64 { return xxhash.Sum64String(verdict) }

// level ranks a number of enrolments: 2, 3, 4, 8, 16 and so on each start a
// level. A count is at most the number of enrolments behind it, so a level's
// list holds every finding with such a count, whatever has been revoked.
func level(n int) uint64 {
	if n < 4 {
		return uint64(max(n-1, 0))
	}
	return uint64(bits.Len(uint(n)))
}

// appendSubjectKey appends a subject or a prefix of one. UTF-8 has no byte 255,
// so adding one to each byte keeps the order and frees 0 to end a subject.
func appendSubjectKey(key []byte, subject string) []byte {
	for i := range len(subject) {
		key = append(key, subject[i]+1)
	}
	return key
}

// subjectKey sorts findings by subject, and then newest first.
func subjectKey(buffer []byte, subject string, finding uint64) []byte {
	return binary.BigEndian.AppendUint64(append(appendSubjectKey(buffer[:0], subject), 0), ^finding)
}

func subjectKeyFinding(key []byte) uint64 { return ^binary.BigEndian.Uint64(key[len(key)-8:]) }
