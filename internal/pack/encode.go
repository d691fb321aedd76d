package pack

import "slices"

const recentBits = 13

// encoder finds the sequences of one frame's payloads. The library's encoder would copy the whole dictionary and its
// index for each: see journal/design/packed-claims.md.
type encoder struct {
	*index
	effort Effort

	// text is the frame's earlier payloads, and then from start on the text of the one in hand.
	text  []byte
	start int
	// recent has the low bits of the last place in text with each hash. What is left from other texts only fails to match.
	recent  [1 << recentBits]uint16
	entered int // in recent

	// The rest is of the payload in hand.
	earliest  int    // the first place that it copies from, or its start
	shifts    [2]int // from a place in text to the dictionary, in the last copies from there
	copies    []match
	spans     []span
	noise     []byte
	literals  []byte
	sequences []sequence
}

// parse takes a payload in hand, and reports whether one block can hold it.
func (e *encoder) parse(payload []byte) bool {
	e.start = len(e.text)
	e.entered, e.earliest, e.copies, e.literals = e.start, e.start, e.copies[:0], e.literals[:0]
	e.spans = slices.DeleteFunc(appendNoise(e.spans[:0], payload), func(s span) bool { return e.knows(payload[s.from:s.to]) })
	e.text, e.noise = separate(e.text, e.noise[:0], payload, e.spans, e.time)
	if len(e.text)-e.start >= longestText {
		return false
	}
	e.text = slices.Grow(e.text, gramPadding)
	clear(e.text[len(e.text):][:gramPadding])
	at, written := e.start, e.start
	for at+leastCopy <= len(e.text) {
		e.enter(at, 1)
		m := e.find(at)
		if m.length == 0 {
			at += 1 + (at-written)/32 // what has long found nothing is likely to find no more
			continue
		}
		for e.effort == Thorough && m.length < longCopy {
			later := e.find(m.at + 1)
			if later.saves <= m.saves {
				break
			}
			m = later
		}
		e.take(m)
		at, written = m.at+m.length, m.at+m.length
	}
	written = e.start
	for _, m := range e.copies {
		e.literals, written = append(e.literals, e.text[written:m.at]...), m.at+m.length
	}
	e.literals = append(e.literals, e.text[written:]...)
	return true
}

// take adds a copy, which it first extends backwards. It replaces any that this leaves too short to pay.
func (e *encoder) take(m match) {
	source, first := e.text, 0
	if m.known {
		source = e.known
	} else if m.from >= e.earliest {
		first = e.earliest
	}
	reach := m.at - commonSuffix(source[first:m.from], e.text[e.start:m.at])
	for n := len(e.copies); n > 0 && reach < e.copies[n-1].at+leastCopy-1; n-- {
		e.copies = e.copies[:n-1]
	}
	back := m.at - max(reach, e.copied())
	m.at, m.from, m.length = m.at-back, m.from-back, m.length+back
	if !m.known {
		e.earliest = min(e.earliest, m.from)
	} else if m.from-m.at != e.shifts[0] {
		e.shifts = [2]int{m.from - m.at, e.shifts[0]}
	}
	e.copies = append(e.copies, m)
}

// copied returns where the last copy ends.
func (e *encoder) copied() int {
	if n := len(e.copies); n > 0 {
		return e.copies[n-1].at + e.copies[n-1].length
	}
	return e.start
}

// number turns the copies into sequences, for a decoder that has the dictionary and then the text from a place on.
func (e *encoder) number(origin int) {
	e.sequences = e.sequences[:0]
	repeats, at := firstRepeats, e.start
	for _, m := range e.copies {
		distance := uint32(m.at - m.from)
		if m.known {
			distance += uint32(len(e.known) - origin)
		}
		s := sequence{uint32(m.at - at), uint32(m.length), distance + 3}
		i := slices.Index(repeats[:], distance)
		switch {
		case i >= 0 && s.literals > 0:
			s.offset = uint32(i + 1)
		case i > 0:
			s.offset = uint32(i)
		default:
			i = len(repeats) - 1
		}
		for ; i > 0; i-- {
			repeats[i] = repeats[i-1]
		}
		repeats[0], at, e.sequences = distance, m.at+m.length, append(e.sequences, s)
	}
}

// pass makes the payload in hand an earlier one. Only a long copy is worth leaning for, so it enters few places.
func (e *encoder) pass(payload []byte) {
	e.text, e.entered = slices.Grow(append(e.text[:e.start], payload...), gramPadding), e.start
	e.enter(len(e.text), 4)
	for _, s := range e.spans {
		e.entered = e.start + s.from
		e.enter(e.entered+1, 1)
	}
}

// enter lets find know of the text before a place.
func (e *encoder) enter(before, step int) {
	for at := e.entered; at < before; at += step {
		*e.recentEntry(e.text[at:]) = uint16(at)
	}
	e.entered = before
}
