package client

import (
	"errors"
	"net/http"
)

// inHalves sends items in one call or, if a proxy finds that too large, in halves, and so on. It keeps their
// order, and stops at any other error. An item that is too large alone is given to tooLarge, unless that is nil.
func inHalves[T any](items []T, send func([]T) error, tooLarge func(*Problem)) error {
	err := send(items)
	problem, ok := errors.AsType[*Problem](err)
	switch {
	case !ok || problem.Status != http.StatusRequestEntityTooLarge:
	case len(items) > 1:
		if err = inHalves(items[:len(items)/2], send, tooLarge); err == nil {
			err = inHalves(items[len(items)/2:], send, tooLarge)
		}
	case len(items) == 1 && tooLarge != nil:
		tooLarge(problem)
		return nil
	}
	return err
}
