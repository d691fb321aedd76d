package mcpserver

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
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
func (l Lines) Connect(ctx context.Context) (mcp.Connection, error) {
	out := &replies{out: l.Out}
	reader, writer := io.Pipe()
	go func() { _ = writer.CloseWithError(passJSON(writer, bufio.NewReader(l.In), out)) }()
	inner, err := (&mcp.IOTransport{Reader: reader, Writer: out, MaxLineLength: -1}).Connect(ctx)
	return lenient{inner, out}, err
}

// passJSON copies the lines that hold one JSON value, and refuses the others.
func passJSON(to io.Writer, from *bufio.Reader, out *replies) error {
	for {
		line, err := readLine(from)
		switch value := bytes.TrimSpace(line); {
		case len(line) > longestLine:
			err = errors.Join(err, out.refuse(jsonrpc.CodeInvalidRequest, fmt.Sprintf("the line is over %d MiB", longestLine>>20)))
		case json.Valid(value):
			_, failure := to.Write(append(value, '\n'))
			err = errors.Join(err, failure)
		case len(value) > 0:
			err = errors.Join(err, out.refuse(jsonrpc.CodeParseError, "the line is not one JSON value"))
		}
		if err != nil {
			return io.EOF // the client has gone, whichever pipe said so
		}
	}
}

// readLine reads through the next line break, and stops keeping it once it is over longestLine.
func readLine(from *bufio.Reader) (line []byte, err error) {
	for err = bufio.ErrBufferFull; errors.Is(err, bufio.ErrBufferFull); {
		var part []byte
		if part, err = from.ReadSlice('\n'); len(line) <= longestLine {
			line = append(line, part...)
		}
	}
	return line, err
}

// lenient refuses JSON that is no message, and reads on.
type lenient struct {
	mcp.Connection
	out *replies
}

func (c lenient) Read(ctx context.Context) (jsonrpc.Message, error) {
	for {
		message, err := c.Connection.Read(ctx)
		if err == nil || errors.Is(err, io.EOF) || errors.Is(err, io.ErrClosedPipe) || ctx.Err() != nil {
			return message, err
		}
		if err := c.out.refuse(jsonrpc.CodeInvalidRequest, "the line is not a JSON-RPC 2.0 message: "+err.Error()); err != nil {
			return nil, err
		}
	}
}

// replies keeps the lines of several writers apart.
type replies struct {
	mu  sync.Mutex
	out io.Writer
}

func (r *replies) Write(line []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.out.Write(line)
}

func (*replies) Close() error { return nil }

func (r *replies) refuse(code int64, message string) error {
	return json.NewEncoder(r).Encode(map[string]any{"jsonrpc": "2.0", "id": nil, "error": jsonrpc.Error{Code: code, Message: message}})
}

// refuseAlteredText refuses arguments that decoding would change without a word: it turns
// invalid UTF-8 and lone surrogates into U+FFFD, and keeps only the last of a repeated name.
func refuseAlteredText(next mcp.MethodHandler) mcp.MethodHandler {
	return func(ctx context.Context, method string, request mcp.Request) (mcp.Result, error) {
		if call, ok := request.GetParams().(*mcp.CallToolParamsRaw); ok && call != nil && len(call.Arguments) > 0 {
			if err := jsontext.NewDecoder(bytes.NewReader(call.Arguments)).SkipValue(); err != nil {
				refusal := new(mcp.CallToolResult)
				refusal.SetError(fmt.Errorf("nothing was done, because the arguments could not be kept as they were given: %w", err))
				return refusal, nil
			}
		}
		return next(ctx, method, request)
	}
}
