// Package similar finds the findings that are like a crash or a text.
//
// Only a finding's first claim is indexed: the innermost functions of each stack if it has any, and else its longest words.
// A search looks up the question's terms, reads the findings that share the rarest, and scores those by their text.
// So a clash of hashes can cost a read, but cannot put a finding or a reason in an answer.
package similar

import (
	"encoding/binary"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// Statement is the text of a claim or a question. The importer starts a crash's subject with its project and its kind of fault.
type Statement struct{ Subject, Body string }

func (s Statement) project() string {
	project, _, _ := strings.Cut(s.Subject, " ")
	return project
}

// anyProject stands for the project in a question that does not know it.
const anyProject = "*"

func (s Statement) hasSubjectOf(other Statement) bool {
	if rest, unknown := strings.CutPrefix(s.Subject, anyProject+" "); unknown {
		return other.Subject == other.project()+" "+rest
	}
	return s.Subject != "" && s.Subject == other.Subject
}

// A role says where in a statement a name stands.
type role uint8

const (
	crashed role = iota
	freed
	allocated
	said // in prose
)

// A Term is 36 bits: 28 of a name's hash, 5 of its scope's, the role, and a bit that marks a count: see Batch.Close.
// A function's scope is its project and file, so that it is common or rare among those alone.
type Term uint64

const (
	nameBits, scopeBits, roleBits = 28, 5, 2
	termBits                      = nameBits + scopeBits + roleBits + 1
	// termsOfName is how many terms, all in a row, one name has.
	termsOfName = 1 << (termBits - nameBits)

	isCount Term = 1
)

func termOf(name string, scope uint64, r role) Term {
	return Term(hashOf(name)>>(64-nameBits)*termsOfName | scope%(1<<scopeBits)<<(roleBits+1) | uint64(r)<<1)
}

func (t Term) role() role { return role(t >> 1 % (1 << roleBits)) }

// hashOf ignores the case of ASCII letters.
func hashOf(name string) uint64 {
	var room [64]byte
	n := copy(room[:], name)
	for i := 0; i < n; i += 8 {
		binary.LittleEndian.PutUint64(room[i:], binary.LittleEndian.Uint64(room[i:])|0x2020202020202020)
	}
	return xxhash.Sum64(room[:n])
}

// These terms count the findings: the crashes of a project, and those that are prose.
func crashesOf(project string) Term { return termOf("", hashOf(project), crashed) }

var allProse = termOf("", 0, said)

// These bound the terms of a finding, and so its cost.
const indexedFrames, indexedWords, indexedBytes = 4, 16, 4 << 10

// AppendTerms appends those under which a finding is indexed.
func AppendTerms(terms []Term, s Statement) []Term {
	var c crash
	if c.parse(s.Body, indexedFrames); c.count > 0 {
		project := s.project()
		for _, stack := range c.stacks[:c.count] {
			for _, f := range stack.frames[:stack.depth] {
				terms = append(terms, f.term(project, stack.role))
			}
		}
		return append(terms, crashesOf(project))
	}
	s.Body = s.Body[:min(len(s.Body), indexedBytes)]
	first := len(terms)
	eachByLength(s, func(word string) bool {
		if t := termOf(word, 0, said); !slices.Contains(terms[first:], t) {
			terms = append(terms, t)
		}
		return len(terms)-first < indexedWords
	})
	return append(terms, allProse)
}

// eachByLength calls fn for a statement's words, longest first, until it returns false. Long words are mostly rare, and length
// is the same on every node and after every restart. A subject's words pass for longer, and a number in a body for short.
func eachByLength(s Statement, fn func(word string) bool) {
	const longest, ofSubject = 10, 4
	type ranked struct {
		word string
		rank int
	}
	all := make([]ranked, 0, 128)
	for word := range words(s.Subject) {
		all = append(all, ranked{word, min(len(word)+ofSubject, longest)})
	}
	for word := range words(s.Body) {
		if isDigit(word[0]) {
			all = append(all, ranked{word, shortestWord})
		} else {
			all = append(all, ranked{word, min(len(word), longest)})
		}
	}
	for rank := longest; rank >= shortestWord; rank-- {
		for i := range all {
			if all[i].rank == rank && !fn(all[i].word) {
				return
			}
		}
	}
}

const shortestWord = 3

// words yields the runs of letters and digits of one script, since Chinese, for one, puts no space round a function's name.
func words(text string) func(yield func(string) bool) {
	return func(yield func(string) bool) {
		start, open := 0, noScript
		for i, r := range text {
			next := scriptOf(r, open)
			if next == open {
				continue
			}
			if open != noScript && i-start >= shortestWord && !yield(text[start:i]) {
				return
			}
			start, open = i, next
		}
		if open != noScript && len(text)-start >= shortestWord {
			yield(text[start:])
		}
	}
}

type script uint8

const (
	noScript script = iota // of spaces and punctuation
	latin
	otherScript
)

// scriptOf gives an accent the script of the letter before it.
func scriptOf(r rune, before script) script {
	switch {
	case r < utf8.RuneSelf && inName[r]:
		return latin
	case r < utf8.RuneSelf:
		return noScript
	case unicode.IsMark(r):
		return before
	case unicode.Is(unicode.Latin, r):
		return latin
	case unicode.IsLetter(r) || unicode.IsDigit(r):
		return otherScript
	}
	return noScript
}

func isDigit(b byte) bool { return '0' <= b && b <= '9' }

var inName = func() (table [256]bool) {
	for b := range table {
		isLetter := 'a' <= b|0x20 && b|0x20 <= 'z'
		table[b] = isLetter || isDigit(byte(b)) || b == '_' || b >= 0x80
	}
	return table
}()
