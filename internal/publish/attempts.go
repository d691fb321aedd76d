package publish

import (
	"sync"

	"tallowreach.example/echomem/claim"
)

// underway has the requests that are sealed and perhaps not yet stored, by name.
type underway struct {
	mu       sync.Mutex
	requests map[claim.ID]*attempts
}

// attempts are those of one request that overlap, as when a node wakes from a pause with three of them waiting.
type attempts struct {
	n        int
	deciding sync.Mutex
	choice   any
}

// agree returns what the node fills into a request, which is named by its id without that. Of attempts that overlap,
// the first to succeed decides for all. A later one must find the stored claim.
func agree[T any](s *sealer, name claim.ID, decide func() (T, error)) (T, error) {
	a := s.underway.enter(name)
	s.entered = append(s.entered, name)
	a.deciding.Lock()
	defer a.deciding.Unlock()
	if choice, made := a.choice.(T); made {
		return choice, nil
	}
	choice, err := decide()
	if err == nil {
		a.choice = choice
	}
	return choice, err
}

func (u *underway) enter(name claim.ID) *attempts {
	u.mu.Lock()
	defer u.mu.Unlock()
	a := u.requests[name]
	if a == nil {
		a = new(attempts)
		u.requests[name] = a
	}
	a.n++
	return a
}

func (u *underway) leave(names []claim.ID) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, name := range names {
		if a := u.requests[name]; a.n > 1 {
			a.n--
		} else {
			delete(u.requests, name)
		}
	}
}
