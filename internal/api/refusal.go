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
	"tallowreach.example/echomem/internal/api/limit"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/publish"
	"tallowreach.example/echomem/internal/query"
	"tallowreach.example/echomem/internal/store"
)

// refusal is a problem document as an error, with the methods that huma looks for.
type refusal client.Problem

func (r *refusal) Error() string             { return r.Detail }
func (r *refusal) GetStatus() int            { return r.Status }
func (r *refusal) ContentType(string) string { return problemType }
func (r *refusal) problem() *client.Problem  { return (*client.Problem)(r) }

func refuse(kind client.ProblemType, format string, args ...any) *refusal {
	return &refusal{Type: kind, Title: http.StatusText(kind.Status()), Status: kind.Status(), Detail: fmt.Sprintf(format, args...)}
}

func refuseField(kind client.ProblemType, field, format string, args ...any) *refusal {
	field = fmt.Sprintf("%.100s", field) // an unknown field's name is the caller's, and may be of any length
	r := refuse(kind, "%s: %s", field, fmt.Sprintf(format, args...))
	r.Field = field
	return r
}

func invalid(field, format string, args ...any) *refusal {
	return refuseField(client.ProblemInvalid, field, format, args...)
}

// causes says how the errors of the layers below are put to a caller.
var causes = []struct {
	err          error
	kind         client.ProblemType
	field, cause string
}{
	{store.ErrFailed, client.ProblemUnavailable, "", "this node's store has failed, and is being reopened"},
	{store.ErrMending, client.ProblemMending, "", "the answer needs a damaged part of this node's log, which is being fetched from peers"},
	{store.ErrFull, client.ProblemDiskFull, "", "this node's disk is full; " + store.FullRemedy},
	{store.ErrPoolFull, client.ProblemPoolFull, "parents", "some are missing, and the pending pool has no room for this claim"},
	{store.ErrMissingParents, client.ProblemMissingParents, "parents", "this node has not accepted the ids in missing"},
	{query.ErrNotFound, client.ProblemNotFound, "id", "this node holds nothing with that id"},
	{query.ErrPending, client.ProblemPending, "id", "the claim is pending, so it has no count yet"},
	{query.ErrBadCursor, client.ProblemInvalid, "after", "is not the next of an earlier page of this query"},
	{query.ErrGone, client.ProblemHistoryGone, lastEventID, "is from a history that this store no longer has; start afresh"},
	{store.ErrBadSignature, client.ProblemInvalid, "signature", "does not match the payload and its signer's key"},
	{store.ErrOtherLab, client.ProblemInvalid, "payload", "was signed in another lab"},
	{store.ErrUnknownEnrolment, client.ProblemInvalid, "payload", "names an enrolment that this node does not hold"},
	{publish.ErrUnsigned, client.ProblemUnavailable, "", "the agent's node did not sign the claim"},
	{context.DeadlineExceeded, client.ProblemTooSlow, "", "the exact answer took too long, and no partial one is given"},
	{context.Canceled, client.ProblemUnavailable, "", "the request was cancelled, or the node is stopping"},
}

// refusalOf says what err means to a caller.
func refusalOf(err error) *refusal {
	if r, ok := errors.AsType[*refusal](err); ok {
		return r
	}
	if e, ok := errors.AsType[*limit.Refusal](err); ok {
		r := refuse(e.Type, "%s", e.Detail)
		r.RetryAfter = e.RetryAfter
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
			return refuse(c.kind, "%s", c.cause)
		default:
			return refuseField(c.kind, c.field, "%s", c.cause)
		}
	}
	if errors.Is(err, store.ErrUnwritable) || disk.IsUnwritable(err) {
		return refuse(client.ProblemUnavailable, "this node takes nothing for now: %v", err)
	}
	return refuse(client.ProblemInternal, "%v", err)
}

// refusalOfHuma puts huma's complaints about parameters in the same form as ours.
func refusalOfHuma(status int, message string, errs ...error) huma.StatusError {
	kind := client.ProblemInvalid
	if status >= http.StatusInternalServerError {
		kind = client.ProblemInternal
	}
	if detail, ok := errors.AsType[*huma.ErrorDetail](errors.Join(errs...)); ok {
		_, field, _ := strings.Cut(detail.Location, ".")
		return refuseField(kind, field, "%s", detail.Message)
	}
	return refuse(kind, "%s", message)
}

func refusalOfResult(result store.Result) *refusal {
	r := refusalOf(result.Err)
	r.Missing = idStrings(result.Missing)
	return r
}

func tooLarge(limit int64) error {
	return refuseField(client.ProblemTooLarge, "request", "is over the limit of %d MiB", limit>>20)
}
