package backup

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tallowreach.example/echomem/client"
)

const (
	// A node answers an import only once it has read all of it. Pieces keep its
	// scratch file small, let progress show, and can be retried.
	pieceBytes = 16 << 20
	maxLine    = 256 << 20 // the header of a lab with 200,000 records fits
)

// Restored counts what a node made of an export.
type Restored struct {
	Records    int   `json:"records"`
	NewRecords int   `json:"new_records"`
	Accepted   int64 `json:"accepted"`
	Pending    int64 `json:"pending"`
	Refused    int64 `json:"refused"`
}

// Restore hands an export to a node of the same lab, which checks every record
// and block as it would a peer's. Restoring again changes nothing. A block that
// the node refuses goes to onRefusal with its line, and does not stop the rest.
func Restore(ctx context.Context, node *client.Client, file io.Reader, progress Progress, onRefusal func(line int, cause string)) (Restored, error) {
	lines := bufio.NewScanner(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	lines.Buffer(make([]byte, 1<<20), maxLine)
	head, err := readHeader(lines)
	if err != nil {
		return Restored{}, err
	}
	added, err := node.AddAllRecords(ctx, head.Records)
	restored := Restored{Records: len(head.Records), NewRecords: added.Added}
	if problem, ok := errors.AsType[*client.Problem](err); ok && problem.Field != "" {
		return restored, fmt.Errorf("the node refused the export's records; it must belong to the same lab, under the same authority key: %w", err)
	} else if err != nil {
		return restored, err
	}
	blocks := &blockReader{lines: lines, line: 1}
	for {
		before := blocks.line
		piece := blocks.next()
		if len(piece) == 0 {
			return restored, blocks.checkEnd(restored.answered())
		}
		results, err := node.ImportPiece(ctx, piece)
		if err != nil {
			return restored, fmt.Errorf("stopped after %d blocks (restoring again is safe): %w", restored.answered(), err)
		}
		for _, result := range results {
			switch result.Status {
			case client.Accepted:
				restored.Accepted++
			case client.Pending:
				restored.Pending++
			default:
				restored.Refused++
				onRefusal(before+result.Line, result.Error.Detail)
			}
		}
		progress(restored.answered(), head.Claims)
	}
}

func (r Restored) answered() int64 { return r.Accepted + r.Pending + r.Refused }

func readHeader(lines *bufio.Scanner) (header, error) {
	var head header
	lines.Scan()
	err := json.Unmarshal(lines.Bytes(), &head)
	switch {
	case lines.Err() != nil:
		return head, lines.Err()
	case head.Format != formatName:
		return head, errors.New("line 1 is not the header that `echomem export` writes; unpack the file if it is compressed")
	case head.Version != formatVersion:
		return head, fmt.Errorf("export format version %d is not supported, only %d", head.Version, formatVersion)
	}
	return head, err
}

// A blockReader reads the lines between the header and the trailer.
type blockReader struct {
	lines   *bufio.Scanner
	line    int // the number of the last line read
	trailer []byte
}

// next returns about pieceBytes of whole lines, or nothing at the end.
func (r *blockReader) next() (piece []byte) {
	for len(piece) < pieceBytes && r.trailer == nil && r.lines.Scan() {
		r.line++
		if line := r.lines.Bytes(); bytes.HasPrefix(line, []byte(`{"end":`)) {
			r.trailer = bytes.Clone(line)
		} else {
			piece = append(append(piece, line...), '\n')
		}
	}
	return piece
}

// checkEnd confirms that the file was whole, and that the node answered for all of it.
func (r *blockReader) checkEnd(answered int64) error {
	if err := r.lines.Err(); err != nil {
		return err
	}
	var end trailer
	if json.Unmarshal(r.trailer, &end) != nil {
		return fmt.Errorf("the export is cut short after %d blocks: it has no trailer", answered)
	}
	if end.End.Blocks != answered {
		return fmt.Errorf("the export should hold %d blocks, but %d were found", end.End.Blocks, answered)
	}
	for r.lines.Scan() {
		if len(bytes.TrimSpace(r.lines.Bytes())) > 0 {
			return errors.New("the file goes on after the export's trailer; restore each export by itself")
		}
	}
	return r.lines.Err()
}
