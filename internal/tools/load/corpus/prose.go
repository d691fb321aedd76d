package corpus

import (
	"math/bits"
	"strconv"
	"strings"
)

var (
	words   = series{name: 1, fixed: 1 << 10, lifetime: 2_000_000}
	phrases = series{name: 2, fixed: 1 << 7, lifetime: 1_000_000}
	names   = series{name: 3, lifetime: 300_000}

	onsets = strings.Fields("t s c r l m n p d b f h w v g th st pr tr ch k j sh qu fl br x z y")
	rhymes = strings.Fields("e a i o er in on at en or es ed al it an ing ion ent u ar ug ock ip um y ee")
)

func (w *Writer) put(parts ...string) {
	for _, part := range parts {
		w.buf = append(w.buf, part...)
	}
}

func (w *Writer) number(n int) { w.buf = strconv.AppendInt(w.buf, int64(n), 10) }

// word writes the word of a rank. Rarer words are longer.
func (w *Writer) word(rank uint64) {
	d := w.member(words, rank)
	for range 1 + (bits.Len64(rank)+d.below(6))/8 {
		w.put(d.pick(onsets...), d.pick(rhymes...))
	}
}

// identifier writes a name from a program.
func (w *Writer) identifier(d dice) {
	w.word(32 + d.rank(11))
	for range 1 + d.below(2) {
		w.put("_")
		w.word(32 + d.rank(11))
	}
}

// phrase writes so many words, each with a space after it.
func (w *Writer) phrase(d *dice, length int) {
	for range length {
		w.word(d.rank(16))
		w.put(" ")
	}
}

// notes writes sentences. They have loose words, stock phrases, and phrases and names to which this body keeps returning.
func (w *Writer) notes() {
	d := w.fresh()
	topic := d.next()
	for length := 16 + w.logNormal(365, 1.2); len(w.buf) < min(length, longestBody); {
		for range 4 + d.below(8) {
			own := dice(mix(topic, d.rank(3)))
			switch p := d.below(100); {
			case p < 63:
				w.phrase(d, 1)
			case p < 88:
				stock := w.member(phrases, d.rank(15))
				w.phrase(&stock, 2+stock.below(3))
			case p < 94:
				w.phrase(&own, 2+own.below(2))
			case p < 98:
				w.identifier(w.member(names, own.rank(20)))
				w.put(own.pick(" ", "() ", ", "))
			default:
				w.number(int(d.rank(14)))
				w.put(" ")
			}
		}
		w.buf = w.buf[:len(w.buf)-1]
		w.put(d.pick(". ", ". ", ", ", ".\n"))
	}
}
