package backup

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Limits of an export's header. A record has about 200 bytes in it.
const (
	mostRecords     = 5_000_000
	mostHeaderBytes = 1 << 30
	mostValueBytes  = 1 << 20
)

var errHeaderTooLarge = errors.New("an export's header may have 5 million records and 1 GiB, and no value of over 1 MiB")

// readHeader returns an export's header, and the lines that follow it.
func readHeader(file io.Reader) (head header, lines *bufio.Scanner, err error) {
	text := &headerReader{text: transform.NewReader(file, unicode.BOMOverride(transform.Nop))}
	text.decoder = jsontext.NewDecoder(text)
	err = json.UnmarshalDecode(text.decoder, &head)
	_, misspelt := errors.AsType[*jsontext.SyntacticError](err)
	_, mistyped := errors.AsType[*json.SemanticError](err)
	switch {
	case head.Format != formatName && (err == nil || misspelt || mistyped || errors.Is(err, io.EOF)):
		return head, nil, errors.New("line 1 is not the header that `echomem export` writes; unpack the file if it is compressed")
	case head.Version != formatVersion && err == nil:
		return head, nil, fmt.Errorf("export format version %d is not supported, only %d", head.Version, formatVersion)
	case err != nil:
		return head, nil, fmt.Errorf("line 1: %w", err)
	}
	lines = bufio.NewScanner(io.MultiReader(bytes.NewReader(text.decoder.UnreadBuffer()), text.text))
	lines.Buffer(make([]byte, 1<<20), maxLine)
	if lines.Scan() && len(bytes.TrimSpace(lines.Bytes())) > 0 {
		return head, nil, errors.New("line 1 goes on after the header")
	}
	return head, lines, lines.Err()
}

// A headerReader gives a decoder no more once that has passed a limit.
type headerReader struct {
	text    io.Reader
	decoder *jsontext.Decoder
	read    int64
}

func (r *headerReader) Read(p []byte) (int, error) {
	var values int64
	for depth := range r.decoder.StackDepth() + 1 {
		_, length := r.decoder.StackIndex(depth)
		values = max(values, length)
	}
	if values > mostRecords || r.read > mostHeaderBytes || r.read-r.decoder.InputOffset() > mostValueBytes {
		return 0, errHeaderTooLarge
	}
	n, err := r.text.Read(p)
	r.read += int64(n)
	return n, err
}
