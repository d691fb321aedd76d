package mcp

import (
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// A place is how many items of some lists the earlier pages gave, and a hash of their keys.
// The lists are read afresh for each page, so the hash tells whether the number still means the same.
type place struct {
	passed uint32
	keys   uint64
}

const placeFormat = "%d.%x"

var errMoved = errors.New("after: the list has changed since the page before, so call again without after")

func parsePlace(after string) (p place, err error) {
	if after == "" {
		return p, nil
	} else if _, err := fmt.Sscanf(after, placeFormat, &p.passed, &p.keys); err != nil {
		return p, errors.New("after: must be the next value of the page before")
	}
	return p, nil
}

func (p place) String() string { return fmt.Sprintf(placeFormat, p.passed, p.keys) }

// note takes in the key of an item that lies before the place.
func (p *place) note(key string) { p.keys = xxhash.Sum64String(fmt.Sprint(p.keys, " ", key)) }
