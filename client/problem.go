package client

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	json "github.com/go-json-experiment/json/v1"
)

// Problem is a node's refusal: an RFC 9457 problem document.
type Problem struct {
	Type    ProblemType `json:"type" doc:"A stable name for the kind of refusal. Programs read this, and never detail."`
	Title   string      `json:"title"`
	Status  int         `json:"status"`
	Detail  string      `json:"detail" doc:"The field, if one is at fault, and the cause."`
	Field   string      `json:"field,omitempty"`
	Missing []string    `json:"missing,omitempty" doc:"With a 409, the ids that the node lacks."`
	Reason  string      `json:"reason,omitempty" doc:"With a 503, why the node cannot answer."`
	CatchUp *CatchUp    `json:"catch_up,omitempty" doc:"How far a refill or a rebuild has got, while there is one."`
	// Progress is from 0 to 1.
	Progress float64 `json:"progress,omitzero" doc:"With in-progress, about what share of the dry run is done."`
	// View is what the refusal covers, which matters for a 404. It is nil if no node answered.
	View *View `json:"-"`
	// RetryAfter is how long the node asked the caller to wait, or zero.
	RetryAfter time.Duration `json:"-"`
}

func (p *Problem) Error() string {
	return fmt.Sprintf("%s (%d %s)", p.Detail, p.Status, p.Title)
}

// Temporary reports a refusal for load, state or space, or a proxy's failure to reach the node. Retrying is safe.
func (p *Problem) Temporary() bool {
	switch p.Status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusInsufficientStorage,
		http.StatusBadGateway, http.StatusGatewayTimeout:
		return true
	}
	return false
}

// StatusCode returns the HTTP status of the Problem in err, or 0 if no node answered.
func StatusCode(err error) int {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p.Status
	}
	return 0
}

// RetryAfter returns how long the Problem in err asks the caller to wait, or 0.
func RetryAfter(err error) time.Duration {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p.RetryAfter
	}
	return 0
}

// problemOf reads a refusal, which may have come from a proxy and be no problem document.
func problemOf(resp *http.Response) error {
	p := new(Problem)
	if moved, err := resp.Location(); err == nil && resp.StatusCode < http.StatusBadRequest {
		p.Detail = fmt.Sprintf("nothing was done: the address redirects to %s; if that is the node, use its address", moved.Redacted())
	} else if err := json.NewDecoder(io.LimitReader(resp.Body, 1<<20)).Decode(p); errors.Is(err, errSilent) {
		return unreachable{err}
	} else if err != nil || p.Detail == "" {
		p.Detail = "the reply is not from an echomem node"
		if resp.StatusCode == http.StatusRequestEntityTooLarge {
			p.Detail = "a proxy before the node takes no request of this size; its operator can raise the limit, such as nginx's client_max_body_size"
		}
	}
	p.Status, p.Title, p.View = resp.StatusCode, http.StatusText(resp.StatusCode), viewOf(resp.Header)
	if seconds, err := strconv.Atoi(resp.Header.Get("Retry-After")); err == nil {
		p.RetryAfter = time.Duration(seconds) * time.Second
	} else if date, err := http.ParseTime(resp.Header.Get("Retry-After")); err == nil {
		p.RetryAfter = max(0, time.Until(date))
	}
	return p
}

// Temporary reports whether a call failed because the node could not be reached,
// or refused for load, state or space. It may then succeed later.
func Temporary(err error) bool {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p.Temporary()
	}
	_, ok := errors.AsType[unreachable](err)
	return ok
}

// IsCatchingUp reports a refusal that Stale would get past.
func IsCatchingUp(err error) bool { return TypeOf(err) == ProblemCatchingUp }

// unreachable marks a failure of the connection, after which the outcome is unknown.
type unreachable struct{ error }

func (u unreachable) Unwrap() error { return u.error }
