package mcp

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	json "github.com/go-json-experiment/json/v1"
	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
)

// longestLine is far above the largest call that could be published.
const longestLine = 16 << 20

// Lines is a transport of one JSON-RPC message to a line. It answers a line that is
// no message with an error and goes on, where the SDK's own transport ends the session.
type Lines struct {
	In  io.Reader
	Out io.Writer
}

// Connect implements mcp.Transport.
func (l Lines) Connect(ctx context.Context) (sdk.Connection, error) {
	out := &replies{out: l.Out}
	reader, writer := io.Pipe()
	go func() { _ = writer.CloseWithError(passJSON(writer, bufio.NewReader(l.In), out)) }()
	inner, err := (&sdk.IOTransport{Reader: reader, Writer: out, MaxLineLength: -1}).Connect(ctx)
	return lenient{inner, out}, err
}

// batchRevision is the one revision of the protocol that has batches. The SDK would refuse
// them under the others, but does not tell a connection that wraps its own which one was agreed.
const batchRevision = "2025-03-26"

// revisionAsked returns the revision that an initialize request names, and is empty for any other message.
func revisionAsked(message []byte) string {
	var request struct {
		Method string
		Params struct{ ProtocolVersion string }
	}
	if json.Unmarshal(message, &request) != nil || request.Method != "initialize" {
		return ""
	}
	return request.Params.ProtocolVersion
}

// passJSON copies the lines that hold one JSON value, and refuses the others.
func passJSON(to io.Writer, from *bufio.Reader, out *replies) error {
	for revision := ""; ; {
		line, err := readLine(from)
		switch value := bytes.TrimSpace(line); {
		case len(line) > longestLine:
			err = errors.Join(err, out.refuse(nil, jsonrpc.CodeInvalidRequest, fmt.Sprintf("the line is over %d MiB", longestLine>>20)))
		case json.Valid(value):
			if value[0] == '[' && revision != batchRevision {
				err = errors.Join(err, out.refuse(nil, jsonrpc.CodeInvalidRequest, "only revision "+batchRevision+" of the protocol has batches; send one message to a line"))
				break
			}
			if revision == "" && bytes.Contains(value, []byte("initialize")) {
				revision = revisionAsked(value)
			}
			err = errors.Join(err, passMessages(to, value, out))
		case len(value) > 0:
			err = errors.Join(err, out.refuse(nil, jsonrpc.CodeParseError, "the line is not one JSON value"))
		}
		if err != nil {
			return io.EOF // the client has gone, whichever pipe said so
		}
	}
}

// passMessages copies a message or a batch, less what the SDK would answer wrongly or never. It would wait
// for an answer to a batch's notifications too, so those go ahead on lines of their own.
func passMessages(to io.Writer, value []byte, out *replies) (err error) {
	var messages []json.RawMessage
	isBatch := json.Unmarshal(value, &messages) == nil && len(messages) > 0
	if !isBatch {
		messages = []json.RawMessage{value}
	}
	pass := func(line []byte) {
		_, failure := fmt.Fprintf(to, "%s\n", line)
		err = errors.Join(err, failure)
	}
	var calls [][]byte
	for _, message := range messages {
		var fields map[string]json.RawMessage
		_ = json.Unmarshal(message, &fields) // what is no object has none of them
		id, method := fields["id"], fields["method"]
		switch {
		case method == nil && fields["result"] == nil && fields["error"] == nil:
			err = errors.Join(err, out.refuse(nil, jsonrpc.CodeInvalidRequest, "that is not a JSON-RPC 2.0 message: it has no method"))
		case method != nil && !survivesDecoding(id):
			err = errors.Join(err, out.refuse(id, jsonrpc.CodeInvalidRequest, "nothing was done: an id must be a string, or a whole number below 2^53"))
		case isBatch && method != nil && id != nil && string(id) != "null":
			calls = append(calls, message)
		default:
			out.calls.note(id, method, fields["params"])
			pass(message)
		}
	}
	if len(calls) > 0 {
		pass(fmt.Appendf(nil, "[%s]", bytes.Join(calls, []byte(","))))
	}
	return err
}

// survivesDecoding reports whether the SDK, which reads a number as a float64 and keeps an int64, would answer under the same id.
func survivesDecoding(id json.RawMessage) bool {
	number, err := strconv.ParseFloat(string(id), 64)
	return errors.Is(err, strconv.ErrSyntax) || number == math.Trunc(number) && math.Abs(number) < 1<<53
}

// readLine reads through the next line break, and stops keeping it once it is over longestLine.
func readLine(from *bufio.Reader) (line []byte, err error) {
	for err = bufio.ErrBufferFull; errors.Is(err, bufio.ErrBufferFull); {
		var part []byte
		part, err = from.ReadSlice('\n')
		if len(line) <= longestLine {
			line = append(line, part...)
		}
	}
	return line, err
}

// lenient refuses JSON that is no message, and reads on.
type lenient struct {
	sdk.Connection
	out *replies
}

func (c lenient) Read(ctx context.Context) (jsonrpc.Message, error) {
	for {
		message, err := c.Connection.Read(ctx)
		if err == nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrClosedPipe) || ctx.Err() != nil {
			return message, err
		}
		if err := c.out.refuse(nil, jsonrpc.CodeInvalidRequest, "the line is not a JSON-RPC 2.0 message: "+err.Error()); err != nil {
			return nil, err
		}
	}
}

func (c lenient) Write(ctx context.Context, message jsonrpc.Message) error {
	if response, ok := message.(*jsonrpc.Response); ok && c.out.calls.end(response.ID) {
		return nil
	}
	return c.Connection.Write(ctx, message)
}

// replies keeps the lines of several writers apart.
type replies struct {
	mu    sync.Mutex
	out   io.Writer
	calls calls
}

func (r *replies) Write(line []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.out.Write(line)
}

func (*replies) Close() error { return nil }

func (r *replies) refuse(id json.RawMessage, code int64, message string) error {
	reply := map[string]any{"jsonrpc": "2.0", "error": jsonrpc.Error{Code: code, Message: message}}
	if id != nil { // unlike JSON-RPC, this protocol allows no null id
		reply["id"] = id
	}
	return json.NewEncoder(r).Encode(reply)
}

// refuseAlteredText refuses arguments that decoding would change without a word: it turns
// invalid UTF-8 and lone surrogates into U+FFFD, and keeps only the last of a repeated name.
func refuseAlteredText(arguments []byte) error {
	if err := jsontext.NewDecoder(bytes.NewReader(arguments)).SkipValue(); err != nil && len(arguments) > 0 {
		return fmt.Errorf("nothing was done, because the arguments could not be kept as they were given: %w", err)
	}
	return nil
}
