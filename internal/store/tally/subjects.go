package tally

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"unicode"
	"unicode/utf8"

	"tallowreach.example/echomem/claim"
)

// Filed returns the spelling under which a subject is filed. Two subjects that
// would be signed alike today are filed alike. It is NormalSubject, but with every
// "cve-" and "cwe-" in upper case, so that it treats a prefix as it does the whole.
func Filed(subject string) string { return string(appendFiled(nil, subject)) }

func appendFiled(b []byte, subject string) []byte {
	if !isTrimmedASCII(subject) {
		subject = claim.NormalSubject(subject)
	}
	b = append(b, subject...)
	for rest := b[len(b)-len(subject):]; ; {
		i := bytes.IndexByte(rest, '-')
		if i < 0 {
			return b
		}
		if i >= 3 && rest[i-3]|0x20 == 'c' && (rest[i-2]|0x20 == 'v' || rest[i-2]|0x20 == 'w') && rest[i-1]|0x20 == 'e' {
			rest[i-3], rest[i-2], rest[i-1] = 'C', rest[i-2]&^0x20, 'E'
		}
		rest = rest[i+1:]
	}
}

// ones has a 1 in each byte.
const ones = 0x0101010101010101

func isTrimmedASCII(s string) bool {
	var all uint64
	rest := s
	for ; len(rest) >= 8; rest = rest[8:] {
		all |= binary.LittleEndian.Uint64([]byte(rest[:8]))
	}
	for i := range len(rest) {
		all |= uint64(rest[i])
	}
	return all&(utf8.RuneSelf*ones) == 0 && s != "" && s[0] > ' ' && s[len(s)-1] > ' '
}

// A subject's key is its filed spelling with one added to each byte, a 0, and then
// the finding, newest first. UTF-8 has no byte 255, so this keeps the order.
func shifted(filed []byte) []byte {
	rest := filed
	for ; len(rest) >= 8; rest = rest[8:] {
		binary.LittleEndian.PutUint64(rest, binary.LittleEndian.Uint64(rest)+ones)
	}
	for i := range rest {
		rest[i]++
	}
	return filed
}

func appendKeyEnd(key []byte, finding uint64) []byte {
	return binary.BigEndian.AppendUint64(append(key, 0), ^finding)
}

func findingOfSubjectKey(key []byte) uint64 { return ^binary.BigEndian.Uint64(key[len(key)-8:]) }

// filing is a new finding's entry in the catalogue and then its subject's key, but for the finding itself.
type filing []byte

func appendFiling(b []byte, c *claim.Claim) filing {
	filed := appendFiled(make([]byte, 0, 256), c.Subject)
	return append(appendListed(b, filed, c.Verdict), shifted(filed)...)
}

// file makes a new finding findable by its subject, its verdict and the level of its Cited.
func (w *Writer) file(f filing, finding uint64, level int) {
	size := sizeOfListed(f)
	w.list(Listed(f[:size]), finding, level)
	w.scratch = appendKeyEnd(append(w.scratch[:0], f[size:]...), finding)
	w.subjects.Put(w.scratch, []byte{byte(Listed(f).verdict())})
}

// VerdictTag is the value of a subject's key. Findings whose tags differ have different verdicts.
type VerdictTag byte

// TagOf returns the tag of a verdict, however it is spelt.
func TagOf(verdict string) VerdictTag { return VerdictTag(verdictNumber(verdict)) }

// scanSubjects calls fn for the keys that start with prefix, from a key on.
func (ix *Index) scanSubjects(prefix, from []byte, fn func(key, tag []byte) bool) error {
	if bytes.Compare(from, prefix) < 0 {
		from = prefix
	}
	end := append(slices.Clone(prefix), 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff)
	if bytes.Compare(from, end) >= 0 {
		return nil
	}
	return ix.subjects.Scan(from, end, fn)
}

// EachWithPrefix calls fn, in the order of their keys and from one on, for the
// findings whose filed subject has a prefix, until it returns false.
func (ix *Index) EachWithPrefix(filed string, from []byte, fn func(key []byte, finding uint64) bool) error {
	return ix.scanSubjects(shifted([]byte(filed)), from, func(key, _ []byte) bool { return fn(key, findingOfSubjectKey(key)) })
}

// EachFiledUnder calls fn, newest first, for the findings with a filed subject that are not above from, until it returns false.
func (ix *Index) EachFiledUnder(filed string, from uint64, fn func(finding uint64, tag VerdictTag) bool) error {
	first := appendKeyEnd(shifted([]byte(filed)), from)
	return ix.scanSubjects(first[:len(filed)+1], first, func(key, tag []byte) bool { return fn(findingOfSubjectKey(key), VerdictTag(tag[0])) })
}

// EachInOtherCase calls fn for the findings whose filed subject differs from this one
// only in letter case, until it returns false. It needs no index of its own: it tries
// each case of each letter in turn, and goes on only where some subject starts so.
func (ix *Index) EachInOtherCase(filed string, fn func(finding uint64, tag VerdictTag) bool) (err error) {
	const mostSpellings = 256
	starts := []string{""}
	for _, letter := range filed {
		var longer []string
		for _, start := range starts {
			for r, first := letter, true; first || r != letter; r, first = unicode.SimpleFold(r), false {
				spelling := start + string(r)
				used := len(spelling) <= len(filed) && spelling == filed[:len(spelling)] || unicode.SimpleFold(r) == r
				if !used {
					err = ix.EachWithPrefix(spelling, nil, func([]byte, uint64) bool { used = true; return false })
				}
				if err != nil {
					return err
				} else if used && len(longer) < mostSpellings {
					longer = append(longer, spelling)
				}
			}
		}
		starts = longer
	}
	starts, more := slices.DeleteFunc(starts, func(s string) bool { return s == filed }), true
	for i := 0; i < len(starts) && more && err == nil; i++ {
		err = ix.EachFiledUnder(starts[i], math.MaxUint64, func(finding uint64, tag VerdictTag) bool { more = fn(finding, tag); return more })
	}
	return err
}
