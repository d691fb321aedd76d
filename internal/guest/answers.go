package guest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"tallowreach.example/echomem/internal/publish"
)

var errLongReply = fmt.Errorf("it cannot pass a reply of over %d MiB", MaxReply>>20)

// Own marks an error, if there is one, as ending a call through no fault of the stand-in's.
func Own(err error) error {
	if err == nil {
		return nil
	}
	return ownError{err}
}

type ownError struct{ error }

func (e ownError) Unwrap() error { return e.error }

// IsOwn reports whether an error has that mark.
func IsOwn(err error) bool {
	_, own := errors.AsType[ownError](err)
	return own
}

// Hooks are what the guest does in the course of a call. Each may be nil.
type Hooks struct {
	// Sign checks and signs the claims of a publish. The peer may ask once.
	Sign publish.Sign
	// Pay is given the size of a long answer as that grows.
	Pay func(bytes int) error
	// Stream takes a long answer with the status 200 as it comes, however slowly. The Answer that is then returned has More, and no body.
	Stream func(head Answer, body io.Reader) error
}

func (h *Hooks) streams(a *Answer) bool {
	return h.Stream != nil && a.More && a.Status == http.StatusOK
}

// oldestCoverage is how old a reply's synced_at may be.
const oldestCoverage = 5 * time.Second

// hasLapsed reports whether keeping an answer for so long has made its coverage too old. Its time on the line is left out, as for any slow reader.
func (a *Answer) hasLapsed(kept time.Duration) bool {
	syncedAt, err := time.Parse(time.RFC3339Nano, a.SyncedAt)
	age := a.began.Sub(syncedAt)
	return err == nil && age <= oldestCoverage && age+kept > oldestCoverage
}

// parts reads the body of an answer, from its first part on.
type parts struct {
	link *link
	Answer
}

func (p *parts) Read(b []byte) (int, error) {
	for len(p.Body) == 0 {
		if !p.More {
			return 0, io.EOF
		}
		var reply Reply
		if err := p.link.receive(&reply); err != nil {
			return 0, fmt.Errorf("its reply broke off: %v", err) //nolint:errorlint // an io.EOF must not pass for the end
		} else if err := reply.refusal(); err != nil {
			return 0, err
		}
		p.Answer = reply.Answer
	}
	n := copy(b, p.Body)
	p.Body = p.Body[n:]
	return n, nil
}

// takeRest follows the first part of an answer.
func (l *link) takeRest(a *Answer, hooks Hooks) error {
	rest := &parts{l, *a}
	if a.Body = nil; hooks.streams(a) {
		return hooks.Stream(*a, rest)
	}
	var body bytes.Buffer
	for {
		_, err := io.CopyN(&body, rest, PartBytes)
		switch {
		case errors.Is(err, io.EOF):
			a.Body, a.More = body.Bytes(), false
			return nil
		case err != nil:
			return err
		case body.Len() > MaxReply:
			return Own(errLongReply)
		case hooks.Pay == nil:
		default:
			if err := hooks.Pay(body.Len()); err != nil {
				return Own(err)
			}
		}
	}
}
