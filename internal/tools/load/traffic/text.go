package traffic

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/tools/load/corpus"
)

// Bodies have log-normal lengths, set so that mixed traffic averages about
// 700 bytes a block. One in 150 is over 8 KiB.
const (
	medianBody  = 315
	bodySpread  = 1.3
	longestBody = 32 << 10
)

var (
	commonVerdicts = []string{"exploitable", "not-exploitable", "crashes", "false-positive", "duplicate", "needs-triage"}
	sources        = []string{"parser", "codec", "net", "auth", "alloc", "crypto", "fs", "ipc"}
)

// Words is the default text: slices of one text of 8,000 words, which flatters any dictionary. Mix has each of corpus's kinds equally often.
const Words, Mix = "words", "mix"

// Texts returns the names that Options.Text takes.
func Texts() []string {
	names := []string{Words, Mix}
	for _, kind := range corpus.Kinds {
		names = append(names, string(kind))
	}
	return names
}

// writer makes up subjects, verdicts, bodies and evidence.
type writer struct {
	rng      *rand.Rand
	tag      string
	subjects *rand.Zipf
	// Bodies are slices of prose, or else corpus writes them, of these kinds.
	prose  string
	corpus *corpus.Writer
	kinds  []corpus.Kind
}

func newWriter(rng *rand.Rand, opts *Options) *writer {
	w := &writer{rng: rng, tag: opts.Tag, subjects: rand.NewZipf(rng, 1.1, 20, 1<<24)}
	switch opts.Text {
	case "", Words:
		w.prose = fewWords(rng)
	case Mix:
		w.corpus, w.kinds = corpus.New(opts.Seed), corpus.Kinds
	default:
		w.corpus, w.kinds = corpus.New(opts.Seed), []corpus.Kind{corpus.Kind(opts.Text)}
	}
	return w
}

func fewWords(rng *rand.Rand) string {
	words := make([]string, 8000)
	for i := range words {
		word := make([]byte, 2+rng.IntN(9))
		for j := range word {
			word[j] = byte('a' + rng.IntN(26))
		}
		words[i] = string(word)
	}
	gaps := []string{" ", " ", " ", " ", " ", " ", " ", " ", ", ", ". ", ".\n", "() ", ` "`}
	common := rand.NewZipf(rng, 1.05, 3, uint64(len(words)-1))
	var prose strings.Builder
	for prose.Len() < 4<<20 {
		prose.WriteString(words[common.Uint64()])
		prose.WriteString(pick(rng, gaps))
	}
	return prose.String()
}

// subject draws from a long tail: the hottest has about 1 claim in 150.
func (w *writer) subject() string { return w.nthSubject(w.subjects.Uint64()) }

func (w *writer) nthSubject(n uint64) string {
	h := (n + 1) * 0x9e3779b97f4a7c15 // scatters neighbouring ranks
	return fmt.Sprintf("pkg:lab/%s/lib%03x@%d.%d/src/%s/%05x.c:%d",
		w.tag, h>>52, h>>48&7, h>>44&15, sources[h>>40&7], h>>20&0xfffff, h>>8&0xfff)
}

func (w *writer) hotStatement() Statement {
	return Statement{Subject: w.nthSubject(0), Verdict: commonVerdicts[0]}
}

// statement is usually new, even on a hot subject.
func (w *writer) statement(subject string) Statement {
	switch p := w.rng.Float64(); {
	case p < 0.45:
		return Statement{Subject: subject, Verdict: pick(w.rng, commonVerdicts)}
	case p < 0.75:
		return Statement{Subject: subject, Verdict: fmt.Sprintf("fixed-by:%06x", w.rng.Uint32N(1<<24))}
	default:
		return Statement{Subject: subject, Body: w.body(w.kind())}
	}
}

// kind draws the kind of a body. Words have none.
func (w *writer) kind() corpus.Kind {
	if w.corpus == nil {
		return ""
	}
	return pick(w.rng, w.kinds)
}

func (w *writer) body(kind corpus.Kind) string {
	if kind != "" {
		return w.corpus.Body(kind)
	}
	length := min(longestBody, 16+int(medianBody*math.Exp(bodySpread*w.rng.NormFloat64())))
	start := w.rng.IntN(len(w.prose) - length)
	return w.prose[start : start+length]
}

func (w *writer) content(s Statement) *Content {
	content := &Content{Body: s.Body, Confidence: w.confidence()}
	kind := w.kind()
	if s.Body == "" {
		content.Body = w.body(kind)
	}
	if kind == corpus.Scanner { // it leaves no file to cite
		return content
	}
	for range w.rng.IntN(4) {
		var hash []byte
		for range 4 {
			hash = binary.BigEndian.AppendUint64(hash, w.rng.Uint64())
		}
		uri := fmt.Sprintf("s3://triage-artifacts/%s/crash-%016x.bin", pick(w.rng, sources), w.rng.Uint64())
		content.Evidence = append(content.Evidence, claim.Evidence{URI: uri, SHA256: hash})
	}
	return content
}

func (w *writer) relayContent() *Content {
	content := &Content{Drop: claim.Drop{AllEvidence: w.rng.IntN(10) == 0}}
	if w.rng.IntN(2) == 0 {
		content.Confidence = w.confidence()
	}
	return content
}

func (w *writer) confidence() *uint16 { return new(uint16(100 * w.rng.IntN(101))) }
