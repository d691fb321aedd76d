// Package limit shares a node's memory, cores and disk among its agents' calls.
package limit

import (
	"fmt"
	"time"

	"tallowreach.example/echomem/client"
)

// Refusal says that a call has no room, and how its caller is to be told.
type Refusal struct {
	Type       client.ProblemType
	Detail     string
	RetryAfter time.Duration // 0 if that is not known
}

func (r *Refusal) Error() string { return r.Detail }

func refuse(kind client.ProblemType, format string, args ...any) *Refusal {
	return &Refusal{Type: kind, Detail: fmt.Sprintf(format, args...)}
}
