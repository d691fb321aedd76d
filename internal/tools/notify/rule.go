package notify

import (
	"cmp"
	"slices"
	"time"

	"tallowreach.example/echomem/client"
)

const (
	// fallTime is how long a finding must be down before its fall is reported. It is how old a node's view of the lab may be,
	// so by then the node has any witness that a connected peer had, or knows that it is cut off.
	fallTime = 5 * time.Second
	// minorityPoll is how often a fall is asked after on a node that is in touch with half of the lab or less.
	minorityPoll = time.Second
)

// settle reports how an answer differs from the memory. A joined bug keeps the finding by which it was first reported,
// though an older one joins it. If two that were reported prove to be one, the younger falls.
func (r *run) settle(now answer) error {
	was, reported := r.Standing[now.ID]
	if !reported {
		return r.rise(now)
	}
	if now.heirs == nil && !slices.Contains(was.Group, now.ID) { // any heirs no longer stand by it
		r.agenda.askSoon(was.Group...)
	}
	isDuplicate := now.heirs == nil && r.reportedOf(now.Finding)[0] != now.ID
	if now.Fell || isDuplicate {
		return r.fall(now.Standing)
	}
	r.agenda.cancelFall(now.ID)
	is := r.Selection.knownOf(now.WatchEvent, now.Sightings)
	if now.heirs != nil {
		is.Group = now.heirs
	}
	var err error
	switch {
	case r.Threshold.Open && regressed(now.Standing, was, is):
		err = r.regress(now.Standing)
	case r.Threshold.Changes && is.Count != was.Count:
		err = r.report(Report{WatchEvent: now.WatchEvent}, now.Sightings)
	case isBehind(now.Standing, was):
		was.Group = is.Group // by which the watch's events are tied to it
		is = was
	}
	if err != nil {
		return err
	}
	return r.note(now.ID, is)
}

func (r *run) regress(now client.Standing) error {
	fall, rise := Report{WatchEvent: now.WatchEvent, Regressed: true}, Report{WatchEvent: now.WatchEvent, Regressed: true}
	fall.Fell = true
	if err := r.report(fall, nil); err != nil {
		return err
	}
	return r.report(rise, now.Sightings)
}

// regressed reports whether a resolve has closed all the sightings that a standing finding was remembered by, or enough to make it fall.
// Where they are withdrawn or have expired, any later resolve is taken to have: a second page is better than none.
func regressed(now client.Standing, was, is known) bool {
	if now.Open > 0 {
		return now.FellAtResolve
	}
	// A state of release 0.5.0 has a ResolvedAt and no Resolves.
	resolvedSince := is.ResolvedAt.After(was.ResolvedAt) || was.Resolves > 0 && is.Resolves > was.Resolves
	if !was.LastAt.IsZero() {
		return resolvedSince && mayHaveClosed(now.Joined(), is.ResolvedAt, was.LastAt)
	}
	return now.Closed > 0 || resolvedSince
}

// mayHaveClosed is for a finding that is remembered only by the time of its last sighting. A resolve from before that
// has left it open, and can have made the finding fall and return only if it has been seen since.
func mayHaveClosed(f client.Finding, resolvedAt, lastAt time.Time) bool {
	if !resolvedAt.Before(lastAt) {
		return true
	}
	closesNone := f.Group == nil && resolvedAt.Before(f.FirstAt)
	return !closesNone && f.LastAt.After(lastAt)
}

// isBehind reports whether a node that is cut off lacks some of the remembered sightings. Its own may be ones that a resolve
// across the split has closed, so to remember them would page that regression again at the heal.
func isBehind(now client.Standing, was known) bool {
	return !now.Majority && now.Open+now.Closed < len(was.Sightings)
}

// rise reports a finding that stands, unless its group has been reported, or has another leader. Then that one is asked after.
// Nor does it undo a fall on a node that is cut off, and has merely not heard of the cause.
func (r *run) rise(now answer) error {
	r.agenda.cancelFall(now.ID)
	switch others := r.reportedOf(now.Finding); {
	case now.Fell, now.inherited:
		delete(r.Doubted, now.ID)
	case len(others) > 0:
		r.agenda.askSoon(others...)
	case now.Leader != now.ID:
		r.agenda.askSoon(now.Leader)
	case !now.Majority && r.Falls.overtake(r.Selection.groupOf(now.Finding), now.Version):
		r.agenda.awaitFall(now.ID, time.Time{}, minorityPoll)
	default:
		return r.report(Report{WatchEvent: now.WatchEvent, InDoubt: r.Doubted[now.ID]}, now.Sightings)
	}
	return nil
}

// fall reports a finding that has been down for fallTime on a node that is in touch with over half of the lab.
func (r *run) fall(now client.Standing) error {
	if !now.Majority {
		r.agenda.awaitFall(now.ID, time.Time{}, minorityPoll)
		return nil
	}
	since := cmp.Or(r.agenda.falling[now.ID].since, time.Now())
	if wait := fallTime - r.agenda.askedAt.Sub(since); wait > 0 {
		r.agenda.awaitFall(now.ID, since, min(wait, fallTime))
		return nil
	}
	r.agenda.cancelFall(now.ID)
	delete(r.agenda.up, now.ID)
	now.Fell = true
	return r.report(Report{WatchEvent: now.WatchEvent}, nil)
}

// reportedOf returns the findings of one's group that stand as reported, oldest first.
func (r *run) reportedOf(f client.Finding) []string {
	return slices.DeleteFunc(slices.Clone(r.Selection.groupOf(f)), func(id string) bool {
		_, reported := r.Standing[id]
		return !reported
	})
}
