package backup

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pause"
)

const (
	// A run goes on from the new snapshot if another has ended first. In the last of mostTries, no other can.
	mostTries = 3
	// It compares again, up to mostPasses in all, if claims expired meanwhile or the node may be a moment behind the last run's.
	// The rests before those double from firstRest.
	mostPasses, firstRest = 5, 200 * time.Millisecond
)

// AddOptions qualify Folder.Add.
type AddOptions struct {
	// Repair first reads all of the last snapshot, and fetches again whatever is damaged.
	Repair bool
	// AssumeExpired is the operator's word that the lab has lost none of the last snapshot's claims from before its horizon.
	AssumeExpired bool
	Progress      Progress
}

// Added describes a finished run.
type Added struct {
	Snapshot
	// New is how many claims it fetched, and Bytes how much it wrote.
	New   int64 `json:"new"`
	Bytes int64 `json:"bytes"`
	// Pending counts the claims that it found waiting for a parent, and UnreadPools names the nodes where it could not look.
	Pending     int      `json:"pending"`
	UnreadPools []string `json:"unread_pools,omitempty"`
	// Lost is set if the node lacks claims of the last run that are not known to have expired.
	Lost bool `json:"lost"`
	// MayHaveExpired is set if all of those are from before its horizon.
	MayHaveExpired bool `json:"may_have_expired,omitzero"`
	// LostRecords is set if it lacks records that the authority had issued by then.
	LostRecords bool `json:"lost_records,omitzero"`
}

// Add makes a snapshot of a node, and fetches only what the last one lacks.
func (f *Folder) Add(ctx context.Context, node *client.Client, o AddOptions) (added Added, err error) {
	var damaged sync.Map
	found := -1
	for try := 1; try <= mostTries; try++ {
		r := &run{AddOptions: o, asked: node, workers: semaphore.NewWeighted(mostWorkers), damaged: &damaged, found: &found}
		r.folder, r.node = f, node.With(client.RetryFor(client.DefaultRetryFor))
		if added, err = r.add(ctx, try == mostTries); !errors.Is(err, errOvertaken) {
			break
		}
	}
	return added, err
}

func (r *run) add(ctx context.Context, last bool) (Added, error) {
	f := r.folder
	start, err := r.asked.StartBackup(ctx)
	if err != nil {
		return Added{}, err
	}
	if err := f.claimFor(start.Lab); err != nil {
		return Added{}, err
	}
	unlock, err := f.lock(ctx, false)
	if err != nil {
		return Added{}, err
	}
	defer unlock()
	f.noteRestored(func(name string) bool { return slices.Contains(start.Restored, name) })
	takeTurn := sync.OnceValues(func() (func(), error) { return f.takeTurn(ctx) })
	if last {
		endTurn, err := takeTurn()
		if err != nil {
			return Added{}, err
		}
		defer endTurn()
	}
	earlier, err := f.list(snapshots)
	if err != nil {
		return Added{}, err
	}
	s := f.base(earlier)
	if s.Lab != "" && s.Lab != start.Lab {
		return Added{}, errOtherLab
	}
	if *r.found < 0 {
		*r.found = lastNumber(earlier)
	}
	// A snapshot that was begun after this run was will do, so runs never queue up.
	if willDo := last && !r.Repair && !r.AssumeExpired && s.After > *r.found && s.Root.Lacking == 0; !willDo {
		s.Version, s.Lab, s.After = snapshotVersion, start.Lab, lastNumber(earlier)
		r.packing, _ = f.dictionary(s.Packing, nil) // another will do
		if exists(f.path(repackFile)) {
			r.repackOf = new(s.Packed)
		}
		if err = r.addPools(ctx, &s); err == nil {
			err = r.settle(ctx, &s)
		}
	}
	if err == nil && r.Repair {
		err = f.mendCopies(ctx)
	}
	if err != nil {
		return Added{}, err
	}
	endTurn, err := takeTurn()
	if err != nil {
		return Added{}, err
	}
	defer endTurn()
	file, err := f.commit(&s, earlier)
	if err == nil {
		err = r.endRepack(&s)
	}
	if err == nil && r.asOf != "" && !r.behind { // nodes that have more would take it all for saved
		err = r.folder.announce(ctx, r.node, s.Lab, r.asOf, true)
	}
	if err != nil {
		return Added{}, err
	}
	lost := s.Root.Lacking > 0
	return Added{
		Snapshot: describe(file, &s), New: r.fetched, Bytes: f.written, Pending: r.pending, UnreadPools: r.unread,
		Lost: lost, MayHaveExpired: lost && !r.lacksYoung.Load(), LostRecords: s.LacksRecords,
	}, nil
}

// settle brings a snapshot up to date. One that a drop had cut across could have a bug's witnesses without its resolve.
func (r *run) settle(ctx context.Context, s *snapshot) error {
	last := s.clone()
	for pass := 1; ; pass++ {
		err := r.pass(ctx, s)
		lags := (s.Root.Lacking > last.Root.Lacking || s.LacksRecords && !last.LacksRecords) && s.Node != last.Node && !r.behind
		if err != nil || pass == mostPasses || s.Steady && !lags {
			return err
		} else if lags && pause.For(ctx, firstRest<<(pass-1)) != nil {
			return ctx.Err()
		}
		if !s.Steady && s.Root.Lacking > 0 { // the next pass could prove no expiry, and would keep the tear
			*s = last.clone()
		}
	}
}

// pass gives a snapshot the claims and records that the node holds now.
func (r *run) pass(ctx context.Context, s *snapshot) error {
	status, err := r.asked.Status(ctx)
	if err != nil {
		return err
	}
	start, err := r.asked.StartBackup(ctx)
	if err != nil {
		return err
	} else if start.Lab != s.Lab {
		return errOtherLab
	}
	s.Node, s.Time, s.LabTime = status.Node, time.Now().UnixMicro(), start.Time.UnixMicro()
	r.asOf, r.began, r.horizon = start.AsOf, start.Horizon, s.Horizon
	r.behind = start.Lost || status.State != client.Ready
	if err := r.folder.announce(ctx, r.node, s.Lab, r.asOf, false); err != nil {
		return err
	}
	r.proven = s.provenBy(start.Bookmarks)
	r.beginAfresh(s)
	r.lacksYoung.Store(false)
	expected := r.fetched + int64(status.Claims) - int64(s.Root.Claims)
	r.progress = func(done int64) { r.Progress(done, max(done, expected)) }
	if err := r.addClaims(ctx, s); err != nil {
		return err
	}
	if r.Repair || !bytes.Equal(s.RecordsDigest, start.Records) {
		if err := r.addRecords(ctx, s); err != nil {
			return err
		}
	}
	s.RecordsDigest, s.Includes = start.Records, start.Bookmarks
	if err := r.bookmark(ctx, s, start.Bookmarks); err != nil {
		return err
	}
	now, err := r.node.Status(ctx)
	s.Steady = now.Expired == status.Expired
	return err
}
