package api

import (
	"bufio"
	"bytes"
	"io"
	"strings"

	"tallowreach.example/echomem/client"
)

const jsonSpace = " \t\r\n"

// An outline cuts JSON of any length into values as it arrives, and leaves them to
// decode. A decoder would hold each value whole, however large; this keeps only
// enough of one to show that it is over maxClaimBytes.
type outline struct {
	source *bufio.Reader
	value  []byte
}

// eachItem calls fn with each item of {"field": [...]}. An item is valid only during the call.
func eachItem(body io.Reader, field string, fn func(item []byte) error) error {
	o := outline{source: bufio.NewReaderSize(body, 16<<10)}
	if head, _ := o.source.Peek(len(byteOrderMark)); bytes.Equal(head, byteOrderMark) {
		_, _ = o.source.Discard(len(head))
	}
	if err := o.open('{', "request", "an object"); err != nil {
		return err
	}
	for seen := false; ; seen = true {
		if err := o.name(field, seen); err != nil {
			return err
		}
		if err := o.open('[', field, "a list"); err != nil {
			return err
		}
		if err := o.items(fn); err != nil {
			return err
		}
		switch rest, mark, err := o.next(); {
		case err != nil:
			return err
		case len(rest) > 0 || mark != ',' && mark != '}':
			return notJSON("the list is not followed by }")
		case mark == '}':
			return o.end()
		}
	}
}

func notJSON(cause string) error {
	return refuseField(client.ProblemMalformed, "request", "is not JSON: %s", cause)
}

// open reads the bracket that starts an object or a list.
func (o *outline) open(bracket byte, field, what string) error {
	switch b, err := o.afterSpace(); {
	case err == io.EOF:
		return notJSON("it ends too soon")
	case err != nil || b == bracket:
		return err
	case strings.IndexByte(`{["-0123456789tfn`, b) < 0:
		return notJSON("no value starts with " + string(rune(b)))
	}
	return invalid(field, "must be %s", what)
}

// name reads the one name that the object may have, and its colon.
func (o *outline) name(field string, seen bool) error {
	quoted, mark, err := o.next()
	switch {
	case err != nil:
		return err
	case len(quoted) == 0 && mark == '}' && !seen:
		return invalid(field, "is required")
	case len(quoted) > maxNameBytes:
		return invalid(string(quoted[1:maxNameBytes]), unknownField)
	}
	var name string
	switch {
	case mark != ':' || decode(quoted, &name) != nil:
		return notJSON("a field has no name")
	case name != field:
		return invalid(name, unknownField)
	case seen:
		return invalid(name, "is given more than once")
	}
	return nil
}

func (o *outline) items(fn func(item []byte) error) error {
	for first := true; ; first = false {
		item, mark, err := o.next()
		switch {
		case err != nil, first && len(item) == 0 && mark == ']':
			return err
		case len(item) == 0 || mark != ',' && mark != ']':
			return notJSON("the list's items are not set apart by commas")
		}
		if err := fn(item); err != nil || mark == ']' {
			return err
		}
	}
}

func (o *outline) end() error {
	if _, err := o.afterSpace(); err == nil {
		return notJSON("there is more after the object")
	} else if err != io.EOF {
		return err
	}
	return nil
}

func (o *outline) afterSpace() (b byte, err error) {
	for {
		if b, err = o.source.ReadByte(); err != nil || strings.IndexByte(jsonSpace, b) < 0 {
			return b, err
		}
	}
}

// next returns the text up to the next comma, colon or closing bracket that lies in no string, object or list, and that mark.
func (o *outline) next() (value []byte, mark byte, err error) {
	o.value = o.value[:0]
	for state := (nesting{}); ; {
		if _, err := o.source.Peek(1); err == io.EOF {
			return nil, 0, notJSON("it ends too soon")
		} else if err != nil {
			return nil, 0, err
		}
		chunk, _ := o.source.Peek(o.source.Buffered())
		end := state.findMark(chunk)
		o.value = append(o.value, chunk[:min(end, maxClaimBytes+1-len(o.value))]...)
		_, _ = o.source.Discard(min(end+1, len(chunk)))
		switch {
		case end == len(chunk):
		case len(o.value) > maxClaimBytes:
			return o.value, chunk[end], nil
		default:
			return bytes.Trim(o.value, jsonSpace), chunk[end], nil
		}
	}
}

// nesting is how far inside a value the bytes so far have led.
type nesting struct {
	depth           int
	quoted, escaped bool
}

// findMark returns the place of the mark that ends the value, or len(chunk).
func (n *nesting) findMark(chunk []byte) int {
	for i, b := range chunk {
		switch {
		case n.escaped:
			n.escaped = false
		case n.quoted:
			n.quoted, n.escaped = b != '"', b == '\\'
		case b == '"':
			n.quoted = true
		case b == '{' || b == '[':
			n.depth++
		case n.depth == 0 && (b == ',' || b == ':' || b == '}' || b == ']'):
			return i
		case b == '}' || b == ']':
			n.depth--
		}
	}
	return len(chunk)
}
