package identity

import (
	"bytes"
	"fmt"
)

// In an upgrade every node announces its release, and every change costs every node a rewrite of its records. No claim
// and no roster depends on a release, so those that peers send are set aside, and added many at a time.
// An address that comes before its turn waits among them, since a peer sends no record twice on one link.

// Receive is Add for the records that a peer has sent, except that it sets aside each address that only announces a
// release or comes before its turn. It reports whether it has, and AddReleases must then follow. A call with nothing but
// releases and addresses that are held already waits for no change under way.
func (r *Registry) Receive(records ...[]byte) (setAside bool, err error) {
	view := r.View()
	var rest [][]byte
	for _, encoded := range records {
		held := view.byID[idOf(encoded)]
		var next *record
		if held == nil {
			next, _ = decodeRecord(encoded) // Add says what is wrong
		}
		switch {
		case held != nil && held.Kind == address:
		case next == nil || !view.onlyReleases(next): // even if it is held, for its OnChange may still be running
			rest = append(rest, encoded)
		case next.supersedes(view.addresses[next.Enrolment]):
			if err := r.setAside(next, view.byID[next.Enrolment]); err != nil {
				return setAside, fmt.Errorf("%w: %w", ErrBadRecord, err)
			}
			setAside = true
		}
	}
	if len(rest) == 0 {
		return setAside, nil
	}
	waiting, err := r.addOrSetAside(rest)
	return setAside || waiting, err
}

// addOrSetAside is Add, but sets aside the addresses that Add passes over, and reports whether there are any.
func (r *Registry) addOrSetAside(records [][]byte) (waiting bool, err error) {
	sound, bad := r.verified(records)
	r.mu.Lock()
	defer r.mu.Unlock()
	if _, err := r.add(r.outbid(r.View(), sound)); err != nil {
		return false, err
	}
	r.asideMu.Lock()
	defer r.asideMu.Unlock()
	for _, next := range sound {
		if next.Kind == address && next.supersedes(r.View().addresses[next.Enrolment]) {
			waiting = true
			if next.supersedes(r.aside[next.Enrolment]) {
				r.aside[next.Enrolment] = next
			}
		}
	}
	return waiting, bad
}

// onlyReleases reports whether a record is an address that would leave the roster as it is, and hold no feature level back.
func (v *View) onlyReleases(next *record) bool {
	held := v.addresses[next.Enrolment]
	return next.Kind == address && held != nil && next.Address == held.Address && next.Host == held.Host && next.Zone == held.Zone &&
		next.Joining == held.Joining && (next.Level >= held.Level || !next.supersedes(held))
}

func (r *Registry) setAside(next, node *record) error {
	r.asideMu.Lock()
	defer r.asideMu.Unlock()
	if !next.supersedes(r.aside[node.id]) {
		return nil
	}
	if err := next.verify(r.lab, node.verifier); err != nil {
		return err
	}
	next.encoded = bytes.Clone(next.encoded)
	r.aside[node.id] = next
	return nil
}

// AddReleases adds all that Receive has set aside, in one change. It reports whether some still wait for their turn,
// and must then be called again.
func (r *Registry) AddReleases() (waiting bool, err error) {
	var records [][]byte
	r.asideMu.Lock()
	for _, next := range r.aside {
		records = append(records, next.encoded)
	}
	clear(r.aside)
	r.asideMu.Unlock()
	return r.addOrSetAside(records)
}
