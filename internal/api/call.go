package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh"
)

const (
	// patience is how long a caller may leave a read or a write waiting.
	patience = 30 * time.Second
	// lingering is how long the rest of a refused request is read and thrown away.
	lingering = 5 * time.Second
	// chunkBytes is how much of a long reply is written at once.
	chunkBytes = 64 << 10
	// A reader's kernel asks for more only once a whole buffer has been read, and Linux joins up to mostUnseen bytes
	// in one. So a caller that has been sent that much also has the time to read it at slowestReader bytes a second.
	mostUnseen, slowestReader = 640 << 10, 4_000
)

// call is one request and its reply.
type call struct {
	context.Context
	request *http.Request
	writer  http.ResponseWriter
	control *http.ResponseController
	agent   *identity.AgentKey // nil for a public call, or the operator's
	keyring *identity.Keyring  // which knew the agent's token, if there is one
	visit   *visit             // set if a guest has passed the call
	intake  *server            // set if the call brings claims
	peers   mesh.Status        // as of before the store was read
	out     outbox             // what has been encoded and not sent
	turn    func()             // ends the turn that it has, if any
	stale   bool               // it may be answered while the node catches up
	drained bool               // the request's body has been read to its end
	failed  error              // why the rest of the body cannot be read
	started bool               // the status code has been written
	written bool               // some of the reply's body has too
	unseen  int                // how much of the reply the caller may be reading with no sign of it
	resumes bool               // it is a stream, whose caller loses nothing if it is dropped

	reportedAt time.Time // when the body began to arrive, or the caller was last told that it does
}

func newCall(w http.ResponseWriter, r *http.Request) *call {
	visit, _ := r.Context().Value(visitKey{}).(*visit)
	return &call{Context: r.Context(), request: r, visit: visit, writer: w, control: http.NewResponseController(w)}
}

// caller is the name under which the call's limits are kept. The operator's is empty.
func (c *call) caller() string {
	if c.agent == nil {
		return ""
	}
	return c.agent.Name()
}

// setDeadlines covers the reads and writes that go round a call: those of the page
// and the metrics, and net/http's own, which waits for a body that no handler read
// before it sends the reply. A call's Read and Write move the deadlines on.
func setDeadlines(w http.ResponseWriter, r *http.Request) {
	control, deadline := http.NewResponseController(w), time.Now().Add(patience)
	_ = control.SetWriteDeadline(deadline)
	if r.ContentLength != 0 { // otherwise it would cancel the request's context
		_ = control.SetReadDeadline(deadline)
	}
}

// start writes the status code and the headers.
func (c *call) start(status int, mediaType string) {
	header := c.writer.Header()
	header.Set("Content-Type", mediaType)
	header.Set("X-Content-Type-Options", "nosniff")
	c.writer.WriteHeader(status)
	c.started, c.resumes = true, mediaType == eventsType
}

// checkToken refuses a call whose token has ended since it began. A caller can keep a call open for as long as it likes,
// so all that it sends is checked once it has come, and all that it is sent is checked after it was read from the store.
// The one exception is the first chunk of a reply that says what was done, which a change to the caller's own token needs.
func (c *call) checkToken() error {
	if c.keyring == nil {
		return nil
	}
	_, err := authenticate(c.keyring, c.request)
	return err
}

// checkInput is checkToken for what the caller sends. A retired node takes no claims: it may have been drained, and no peer's answer covers it.
func (c *call) checkInput() error {
	if c.intake != nil && c.intake.Registry.Heard().Left(c.intake.Node) {
		return refuse(client.ProblemRetired, "this node is retired, and takes no new claims; move the agent to another with `echomem enrol agent --replace`, or rekey the node")
	}
	return c.checkToken()
}

// Write sends part of the reply to a caller that keeps reading. The deadline is for each chunk, and not for all of p.
func (c *call) Write(p []byte) (sent int, err error) {
	for sent < len(p) && err == nil {
		if c.written {
			if err := c.checkToken(); err != nil {
				return sent, err
			}
		}
		c.written = true
		_ = c.control.SetWriteDeadline(time.Now().Add(patience + time.Duration(c.unseen)*time.Second/slowestReader)) // fails only where there is no connection
		var n int
		n, err = c.writer.Write(p[sent:min(sent+chunkBytes, len(p))])
		sent += n
		if !c.resumes {
			c.unseen = min(c.unseen+n, mostUnseen)
		}
	}
	return sent, err
}

// Read reads part of the request's body from a caller that keeps sending.
func (c *call) Read(p []byte) (int, error) {
	if c.failed != nil {
		return 0, c.failed
	}
	now := time.Now()
	c.reportProgress(now)
	_ = c.control.SetReadDeadline(now.Add(patience))
	n, err := c.request.Body.Read(p)
	if err == io.EOF {
		c.drained = true
		// Left in place, the deadline would later cancel the request's context.
		_ = c.control.SetReadDeadline(time.Time{})
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		c.failed = refuse(client.ProblemTooSlow, "no more of the request came for %v; send it again", patience)
		return n, c.failed
	} else if err != nil {
		c.failed = refuse(client.ProblemMalformed, "the request's body could not be read: %v", err)
		return n, c.failed
	}
	if c.failed = c.checkInput(); c.failed != nil {
		return 0, c.failed
	}
	return n, err
}

// lenient lets a refusal quote bytes that are not UTF-8. Claims never hold any.
var lenient = jsontext.AllowInvalidUTF8(true)

func writeJSON(w io.Writer, value any) error { return json.MarshalWrite(w, value, lenient) }

// writeLine writes a JSON value and a newline.
func writeLine(w io.Writer, value any) error {
	if err := writeJSON(w, value); err != nil {
		return err
	}
	_, err := io.WriteString(w, "\n")
	return err
}

// reply sends a whole JSON reply.
func (c *call) reply(status int, value any) error { return c.send(status, jsonType, value) }

func (c *call) send(status int, mediaType string, value any) error {
	defer c.out.empty()
	if err := c.encode(value); err != nil {
		return err
	}
	if c.request.Method == http.MethodGet && status < http.StatusBadRequest {
		if err := c.checkToken(); err != nil {
			return err
		}
	}
	c.writer.Header().Set("Content-Length", strconv.Itoa(c.out.bytes))
	c.start(status, mediaType)
	return c.out.sendTo(c)
}

// encode puts a line in the outbox, and ends the turn in which its value was made.
func (c *call) encode(value any) error {
	defer c.endTurn()
	if held, ok := value.(*client.Claim); ok {
		_, err := c.out.Write(append(appendClaim(c.out.spare(), held), '\n'))
		return err
	}
	return writeLine(&c.out, value)
}

// refuse sends a problem document at once. It then discards what is left of the
// request, so that a client that sends everything before it reads gets the
// refusal and not a broken pipe.
func (c *call) refuse(r *refusal) {
	c.out.empty()
	c.out.Budget = nil // a refusal cannot be refused
	header := c.writer.Header()
	if r.Status == http.StatusUnauthorized {
		header.Set("WWW-Authenticate", "Bearer")
	}
	if r.problem().Temporary() {
		header.Set("Retry-After", strconv.Itoa(int(r.RetryAfter/time.Second)+1))
	}
	if r.Status == http.StatusServiceUnavailable && r.Reason == "" {
		r.Reason = withoutReady(r.Detail)
	}
	unread := c.request.ContentLength != 0 && !c.drained && c.control.EnableFullDuplex() == nil
	if c.send(r.Status, problemType, r) != nil || !unread || c.control.Flush() != nil {
		return
	}
	_ = c.control.SetReadDeadline(time.Now().Add(lingering))
	if _, err := io.Copy(io.Discard, c.request.Body); err != nil {
		panic(http.ErrAbortHandler) // the connection is in the middle of a body, and cannot be used again
	}
}
