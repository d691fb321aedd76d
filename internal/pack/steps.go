package pack

// step is a sequence as it is carried out. Its copy is from a place in the text or, if that is negative, before the end of the dictionary's.
type step struct{ literals, length, from int32 }

// stepReader is the start of a stream of sequences.
type stepReader struct {
	stream                   []byte
	left                     int // bits of it
	tables                   *[len(numbers)]stateTable
	offset, length, literals state
	// The text starts at a place, and so much of the dictionary's comes before place 0.
	start, known int
}

// readSteps fills some steps, for a text that starts at a place. It returns where the last copy ends, or -1 if the stream is
// malformed, and how many literals come before that. The steps are sound if that end is within a decoder's text.
func (d *Dictionary) readSteps(steps []step, stream []byte, start int) (end, literals int) {
	r := stepReader{stream: stream[:len(stream)+8], left: bitsIn(stream) - offsetsLog - 2*lengthsLog, tables: &d.states, start: start, known: len(d.known)}
	if r.left < 0 {
		return -1, 0
	}
	v := bitsFrom(stream, r.left)
	r.length = r.tables[matchLengths][v%(1<<lengthsLog)]
	r.offset = r.tables[offsets][v>>lengthsLog%(1<<offsetsLog)]
	r.literals = r.tables[literalLengths][v>>(lengthsLog+offsetsLog)%(1<<lengthsLog)]
	if usesAssembly {
		return readAndPrefetch(&r, steps, &d.known[:len(d.known)+1][len(d.known)])
	}
	return r.read(steps)
}

func (r *stepReader) read(steps []step) (end, used int) {
	left, offset, length, literals, end := r.left, &r.offset, &r.length, &r.literals, r.start
	last, second, third := int(firstRepeats[0]), int(firstRepeats[1]), int(firstRepeats[2])
	for i := range steps {
		if i > 0 {
			left -= int(literals.nextBits + length.nextBits + offset.nextBits)
			v := bitsFrom(r.stream, max(left, 0))
			offset, v = r.tables[offsets].after(offset, v)
			length, v = r.tables[matchLengths].after(length, v)
			literals, _ = r.tables[literalLengths].after(literals, v)
		}
		left -= int(literals.lowBits + length.lowBits + offset.lowBits)
		if left < 0 {
			return -1, 0
		}
		s, v := &steps[i], bitsFrom(r.stream, left)
		s.literals, v = literals.value(v)
		s.length, v = length.value(v)
		written, _ := offset.value(v)
		switch repeat := written - min(s.literals, 1); {
		case written > 3:
			last, second, third = int(written)-3, last, second
		case repeat == 1:
			last, second = second, last
		case repeat == 2:
			last, second, third = third, last, second
		case repeat == 3:
			return -1, 0
		}
		from := end + int(s.literals) - last
		s.from, end, used = int32(from), end+int(s.literals+s.length), used+int(s.literals)
		if from < -r.known || from^(from+int(s.length)-1) < 0 { // its first and last byte must lie in the same text
			return -1, 0
		}
	}
	if left > 0 {
		return -1, 0
	}
	return end, used
}
