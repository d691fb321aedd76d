package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/store"
)

// refusal is a problem document as an error, with the methods that huma looks for.
type refusal client.Problem

func (r *refusal) Error() string             { return r.Detail }
func (r *refusal) GetStatus() int            { return r.Status }
func (r *refusal) ContentType(string) string { return problemType }
func (r *refusal) problem() *client.Problem  { return (*client.Problem)(r) }

func refuse(status int, format string, args ...any) *refusal {
	return &refusal{Type: "about:blank", Title: http.StatusText(status), Status: status, Detail: fmt.Sprintf(format, args...)}
}

func refuseField(status int, field, format string, args ...any) *refusal {
	field = fmt.Sprintf("%.100s", field) // an unknown field's name is the caller's, and may be of any length
	r := refuse(status, "%s: %s", field, fmt.Sprintf(format, args...))
	r.Field = field
	return r
}

func invalid(field, format string, args ...any) *refusal {
	return refuseField(http.StatusUnprocessableEntity, field, format, args...)
}

// causes says how the errors of the layers below are put to a caller.
var causes = []struct {
	err          error
	status       int
	field, cause string
}{
	{store.ErrFailed, http.StatusServiceUnavailable, "", "this node's store has failed, and is being reopened"},
	{store.ErrFull, http.StatusInsufficientStorage, "", "this node's disk is full; " + store.FullRemedy},
	{store.ErrPoolFull, http.StatusInsufficientStorage, "parents", "some are missing, and the pending pool has no room for this claim"},
	{store.ErrMissingParents, http.StatusConflict, "parents", "this node has not accepted the ids in missing"},
	{store.ErrNotFound, http.StatusNotFound, "id", "this node holds nothing with that id"},
	{store.ErrPending, http.StatusConflict, "id", "the claim is pending, so it has no count yet"},
	{store.ErrBadCursor, http.StatusUnprocessableEntity, "after", "is not the next of an earlier page of this query"},
	{store.ErrGone, http.StatusGone, lastEventID, "is from a history that this store no longer has; start afresh"},
	{store.ErrBadSignature, http.StatusUnprocessableEntity, "signature", "does not match the payload and its signer's key"},
	{store.ErrOtherLab, http.StatusUnprocessableEntity, "payload", "was signed in another lab"},
	{store.ErrUnknownEnrolment, http.StatusUnprocessableEntity, "payload", "names an enrolment that this node does not hold"},
	{context.DeadlineExceeded, http.StatusServiceUnavailable, "", "the exact answer took too long, and no partial one is given"},
	{context.Canceled, http.StatusServiceUnavailable, "", "the request was cancelled, or the node is stopping"},
}

// refusalOf says what err means to a caller.
func refusalOf(err error) *refusal {
	if r, ok := errors.AsType[*refusal](err); ok {
		return r
	}
	if e, ok := errors.AsType[*claim.FieldError](err); ok {
		return invalid(e.Field, "%s", e.Cause)
	}
	if errors.Is(err, identity.ErrBadRecord) {
		return invalid("records", "%v", err)
	}
	if disk.IsFull(err) {
		err = store.ErrFull
	}
	for _, c := range causes {
		switch {
		case !errors.Is(err, c.err):
		case c.field == "":
			return refuse(c.status, "%s", c.cause)
		default:
			return refuseField(c.status, c.field, "%s", c.cause)
		}
	}
	if errors.Is(err, store.ErrUnwritable) || disk.IsUnwritable(err) {
		return refuse(http.StatusServiceUnavailable, "this node takes nothing for now: %v", err)
	}
	return refuse(http.StatusInternalServerError, "%v", err)
}

// refusalOfHuma puts huma's complaints about parameters in the same form as ours.
func refusalOfHuma(status int, message string, errs ...error) huma.StatusError {
	if detail, ok := errors.AsType[*huma.ErrorDetail](errors.Join(errs...)); ok {
		_, field, _ := strings.Cut(detail.Location, ".")
		return refuseField(status, field, "%s", detail.Message)
	}
	return refuse(status, "%s", message)
}

func refusalOfResult(result store.Result) *refusal {
	r := refusalOf(result.Err)
	r.Missing = idStrings(result.Missing)
	return r
}

func tooLarge(limit int64) error {
	return refuseField(http.StatusRequestEntityTooLarge, "request", "is over the limit of %d MiB", limit>>20)
}
