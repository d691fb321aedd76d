// Package importer publishes the requests in a JSON Lines file, or the results
// in a SARIF report. It only reads and batches: the node judges every request.
package importer

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tallowreach.example/echomem/internal/sarif"
)

// Format names a kind of file.
type Format string

// The formats that Open reads.
const (
	JSONLines Format = "jsonl"
	SARIF     Format = "sarif"
)

// An Item is one line or result. Exactly one of Request, Skip and Err is set.
type Item struct {
	Where   string // such as "line 7"
	Request json.RawMessage
	Skip    sarif.Skip
	Err     error
}

// A Source is an open file.
type Source struct {
	Format   Format
	Warnings []string
	// Total is the number of items, or 0 where only reading them all would tell.
	Total int
	// Items may be used once. An error means that the rest cannot be read.
	Items iter.Seq2[Item, error]
}

// Open starts to read a file. It is SARIF if its name or its first member says
// so. rebases apply to SARIF alone.
func Open(name string, file io.Reader, rebases []sarif.Rebase) (*Source, error) {
	text := bufio.NewReaderSize(transform.NewReader(file, unicode.BOMOverride(transform.Nop)), 64<<10)
	head, err := text.Peek(text.Size())
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if strings.HasSuffix(strings.TrimSuffix(strings.ToLower(name), ".json"), ".sarif") || isSARIF(head) {
		return openSARIF(text, rebases)
	}
	if len(rebases) > 0 {
		return nil, errors.New("only the locations of a SARIF report can be rebased, and this is none")
	}
	if err := checkLayout(head); err != nil {
		return nil, err
	}
	return &Source{Format: JSONLines, Items: lines(text)}, nil
}

// isSARIF relies on a SARIF log and a request having no member in common.
func isSARIF(head []byte) bool {
	decoder := json.NewDecoder(bytes.NewReader(head))
	if open, _ := decoder.Token(); open != json.Delim('{') {
		return false
	}
	name, _ := decoder.Token()
	if name == "version" || name == "properties" { // or else a request with a stray field
		line, _, _ := bytes.Cut(head[decoder.InputOffset():], []byte("\n"))
		return bytes.Contains(head, []byte(`"runs"`)) || !bytes.Contains(line, []byte(`"kind"`))
	}
	return slices.Contains([]json.Token{"$schema", "runs", "inlineExternalProperties"}, name)
}

// checkLayout refuses, as a whole, files in which nearly every line would be bad.
func checkLayout(head []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(head))
	var first json.RawMessage
	parsed := decoder.Decode(&first) == nil
	const advice = "JSON Lines has one whole request on each line"
	switch start := bytes.TrimSpace(head); {
	case bytes.IndexByte(head, 0) >= 0:
		return errors.New("not UTF-8 text: it is compressed, binary, or UTF-16 without a byte-order mark")
	case bytes.Contains(start, []byte("}\r{")):
		return errors.New("lines end in a carriage return alone; save the file with LF or CRLF")
	case bytes.HasPrefix(start, []byte("[")) && (!parsed || !decoder.More()):
		return fmt.Errorf("line 1: the file is a JSON array, but %s (jq -c '.[]' converts it)", advice)
	case parsed && bytes.Contains(first, []byte("\n")):
		return fmt.Errorf("line 1: a value spans several lines, but %s (jq -c . converts it)", advice)
	case parsed && bytes.HasPrefix(first, []byte(`{"format":"echomem-export"`)):
		return errors.New("this is an export of signed blocks: use `echomem restore`")
	}
	return nil
}
