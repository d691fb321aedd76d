package pack

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"tallowreach.example/echomem/claim"
)

// A payload's times and hashes are noise, which would only blunt zstd's tables. So they are kept apart: a hash as it is,
// and a time as a varint of its difference from the last, or from the dictionary's. The text has a mark in the place
// of each, and then its size. A mark that stands for itself, as none does in UTF-8, has size 0.
const mark = 0xff

// span is the place of a time or a hash in a payload.
type span struct{ from, to int }

const (
	// timeAt is where a claim's time is, after its version, kind, lab and enrolment.
	timeAt, timeSize = 30, 8
	textFields       = 3 // the subject, verdict and body
)

// appendNoise appends the noise of a payload, in order. It only guides the coding: a wrong guess, as about what is no
// claim, costs some bits.
func appendNoise(all []span, payload []byte) []span {
	at := timeAt
	add := func(size int) {
		at += size
		if at <= len(payload) {
			all = append(all, span{at - size, at})
		}
	}
	// count reads the head of a CBOR string or array.
	count := func() (n int) {
		if at+3 > len(payload) {
			return 0
		}
		head := payload[at:]
		switch head[0] & 31 {
		case 24:
			n, at = int(head[1]), at+2
		case 25:
			n, at = int(head[1])<<8|int(head[2]), at+3
		default:
			n, at = int(head[0]&31), at+1
		}
		return n
	}
	skipString := func() {
		n := count()
		at += n
	}
	add(timeSize)
	for range count() / claim.IDSize {
		add(timeSize)
		add(sha256.Size)
	}
	for range textFields {
		skipString()
	}
	for range min(count(), claim.MaxEvidence) {
		count()
		skipString()
		if count() == sha256.Size {
			add(sha256.Size)
		}
	}
	return all
}

// separate appends a payload's text and noise.
func separate(text, noise, payload []byte, spans []span, time uint64) (_, _ []byte) {
	at := 0
	for _, s := range spans {
		text, at = append(appendText(text, payload[at:s.from]), mark, byte(s.to-s.from)), s.to
		if s.to-s.from == timeSize {
			next := binary.BigEndian.Uint64(payload[s.from:])
			noise, time = binary.AppendVarint(noise, int64(next-time)), next
		} else {
			noise = append(noise, payload[s.from:s.to]...)
		}
	}
	return appendText(text, payload[at:]), noise
}

func appendText(text, more []byte) []byte {
	for i := bytes.IndexByte(more, mark); i >= 0; i = bytes.IndexByte(more, mark) {
		text, more = append(append(text, more[:i+1]...), 0), more[i+1:]
	}
	return append(text, more...)
}

// mix undoes separate, and reports whether that fills the payload exactly.
func mix(payload, text, noise []byte, time uint64) bool {
	out := payload[:0:len(payload)]
	for i := bytes.IndexByte(text, mark); i >= 0; i = bytes.IndexByte(text, mark) {
		if i+1 == len(text) {
			return false
		}
		size := int(text[i+1])
		out, text = append(out, text[:i]...), text[i+2:]
		switch {
		case size == 0:
			out = append(out, mark)
		case size == timeSize:
			difference, n := binary.Varint(noise)
			if n <= 0 {
				return false
			}
			time += uint64(difference)
			out, noise = binary.BigEndian.AppendUint64(out, time), noise[n:]
		case size <= len(noise):
			out, noise = append(out, noise[:size]...), noise[size:]
		default:
			return false
		}
	}
	return len(append(out, text...)) == len(payload) && len(noise) == 0
}
