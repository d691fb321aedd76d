package client

import (
	"errors"
	"net/http"
)

// ProblemType is the stable name of a kind of refusal. A later release may add more, so fall back on the status.
type ProblemType string

// The kinds of refusal, which docs/reference/api.md explains.
const (
	ProblemMalformed       ProblemType = "urn:echomem:malformed"
	ProblemUnauthenticated ProblemType = "urn:echomem:unauthenticated"
	ProblemRevoked         ProblemType = "urn:echomem:revoked"
	ProblemReadOnly        ProblemType = "urn:echomem:read-only"
	ProblemRetired         ProblemType = "urn:echomem:retired"
	ProblemEphemeral       ProblemType = "urn:echomem:ephemeral"
	ProblemNotOperator     ProblemType = "urn:echomem:not-operator"
	ProblemNoSuchPath      ProblemType = "urn:echomem:no-such-path"
	ProblemNotFound        ProblemType = "urn:echomem:not-found"
	ProblemWrongMethod     ProblemType = "urn:echomem:wrong-method"
	ProblemMissingParents  ProblemType = "urn:echomem:missing-parents"
	ProblemPending         ProblemType = "urn:echomem:pending"
	ProblemFounded         ProblemType = "urn:echomem:founded"
	ProblemExpired         ProblemType = "urn:echomem:expired"
	ProblemParentExpired   ProblemType = "urn:echomem:parent-expired"
	ProblemOutOfReach      ProblemType = "urn:echomem:out-of-reach"
	ProblemHistoryGone     ProblemType = "urn:echomem:history-gone"
	ProblemTooLarge        ProblemType = "urn:echomem:too-large"
	ProblemInvalid         ProblemType = "urn:echomem:invalid"
	ProblemOverloaded      ProblemType = "urn:echomem:overloaded"
	ProblemOverShare       ProblemType = "urn:echomem:over-share"
	ProblemInternal        ProblemType = "urn:echomem:internal"
	ProblemNoArtifacts     ProblemType = "urn:echomem:no-artifacts"
	ProblemCatchingUp      ProblemType = "urn:echomem:catching-up"
	ProblemNotFresh        ProblemType = "urn:echomem:not-fresh"
	ProblemUndecided       ProblemType = "urn:echomem:undecided"
	ProblemUnkept          ProblemType = "urn:echomem:unkept"
	ProblemUnavailable     ProblemType = "urn:echomem:unavailable"
	ProblemMending         ProblemType = "urn:echomem:mending"
	ProblemTooSlow         ProblemType = "urn:echomem:too-slow"
	ProblemInProgress      ProblemType = "urn:echomem:in-progress"
	ProblemDiskFull        ProblemType = "urn:echomem:disk-full"
	ProblemPoolFull        ProblemType = "urn:echomem:pool-full"
)

var problemStatuses = map[ProblemType]int{
	ProblemMalformed:       http.StatusBadRequest,
	ProblemUnauthenticated: http.StatusUnauthorized,
	ProblemRevoked:         http.StatusForbidden,
	ProblemReadOnly:        http.StatusForbidden,
	ProblemRetired:         http.StatusForbidden,
	ProblemEphemeral:       http.StatusForbidden,
	ProblemNotOperator:     http.StatusForbidden,
	ProblemNoSuchPath:      http.StatusNotFound,
	ProblemNotFound:        http.StatusNotFound,
	ProblemWrongMethod:     http.StatusMethodNotAllowed,
	ProblemMissingParents:  http.StatusConflict,
	ProblemPending:         http.StatusConflict,
	ProblemFounded:         http.StatusConflict,
	ProblemExpired:         http.StatusGone,
	ProblemParentExpired:   http.StatusGone,
	ProblemOutOfReach:      http.StatusGone,
	ProblemHistoryGone:     http.StatusGone,
	ProblemTooLarge:        http.StatusRequestEntityTooLarge,
	ProblemInvalid:         http.StatusUnprocessableEntity,
	ProblemOverloaded:      http.StatusTooManyRequests,
	ProblemOverShare:       http.StatusTooManyRequests,
	ProblemInternal:        http.StatusInternalServerError,
	ProblemNoArtifacts:     http.StatusNotImplemented,
	ProblemCatchingUp:      http.StatusServiceUnavailable,
	ProblemNotFresh:        http.StatusServiceUnavailable,
	ProblemUndecided:       http.StatusServiceUnavailable,
	ProblemUnkept:          http.StatusServiceUnavailable,
	ProblemUnavailable:     http.StatusServiceUnavailable,
	ProblemMending:         http.StatusServiceUnavailable,
	ProblemTooSlow:         http.StatusServiceUnavailable,
	ProblemInProgress:      http.StatusServiceUnavailable,
	ProblemDiskFull:        http.StatusInsufficientStorage,
	ProblemPoolFull:        http.StatusInsufficientStorage,
}

// Status returns the HTTP status that comes with the type, or 0 if this release does not know it.
func (t ProblemType) Status() int { return problemStatuses[t] }

// TypeOf returns the type of the Problem in err. It is empty if there is none, or if the reply was not a node's.
func TypeOf(err error) ProblemType {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p.Type
	}
	return ""
}
