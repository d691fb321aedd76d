package mesh

import (
	"context"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/mesh/backupruns"
	"tallowreach.example/echomem/internal/mesh/bookmarks"
	"tallowreach.example/echomem/internal/mesh/holds"
	"tallowreach.example/echomem/internal/mesh/pools"
	"tallowreach.example/echomem/internal/mesh/wire"
	"tallowreach.example/echomem/internal/pause"
)

func bookmarksOf(s Store) bookmarks.Config {
	return bookmarks.Config{
		Held: s.Manifest().Record().Bookmarks,
		Save: func(held []manifest.Bookmark) error {
			return s.Remember(func(r *manifest.Record) { r.Bookmarks = held })
		},
	}
}

// Bookmarks returns this node's, as in package bookmarks. Call it before reading the store.
func (m *Mesh) Bookmarks() (held []manifest.Bookmark) {
	m.input(func(now time.Duration) { held = m.machine.Bookmarks(now).Held() })
	return held
}

// TakeBookmarks takes some whose claims this node has all been given.
func (m *Mesh) TakeBookmarks(some []manifest.Bookmark) {
	m.input(func(now time.Duration) { m.machine.Bookmarks(now).Synced(some) })
}

// PlaceBookmark returns one for all that this node holds, once it would outlast this node's disk or ctx has ended.
// Its series is as in bookmarks.Place. It is zero if the mesh has stopped.
func (m *Mesh) PlaceBookmark(ctx context.Context, series uint64) (b manifest.Bookmark) {
	m.input(func(now time.Duration) { b = m.machine.Bookmarks(now).Place(series) })
	m.await(ctx, m.machine.BookmarkKept)
	return b
}

func backupRunsOf(s Store) backupruns.Config {
	return backupruns.Config{
		Held: s.Manifest().Record().BackupRuns,
		Save: func(known []manifest.BackupRun) error {
			return s.Remember(func(r *manifest.Record) { r.BackupRuns = known })
		},
	}
}

// ServeBackup is backupruns.Serve. For a run that is saved, it returns once that would outlast this node's disk or ctx has ended.
func (m *Mesh) ServeBackup(ctx context.Context, run manifest.BackupRun) {
	m.input(func(now time.Duration) { m.machine.BackupRuns(now).Serve(run) })
	if run.Saved {
		m.await(ctx, m.machine.BackupRunKept)
	}
}

// ReadPool is pools.Read.
func (m *Mesh) ReadPool(ctx context.Context, node string, from uint32) (pools.Page, error) {
	return askPools(ctx, m, func(t *pools.Table, done func(pools.Page, error)) { t.Read(node, from, done) })
}

// GiveToPool is pools.Give.
func (m *Mesh) GiveToPool(ctx context.Context, node string, ids []claim.ID, blocks []claim.Block) ([]wire.Holding, error) {
	return askPools(ctx, m, func(t *pools.Table, done func([]wire.Holding, error)) {
		t.Give(node, ids, blocks, m.machine.Cut(), done)
	})
}

func askPools[T any](ctx context.Context, m *Mesh, ask func(t *pools.Table, done func(T, error))) (none T, _ error) {
	var answer T
	ended := make(chan error, 1)
	m.input(func(now time.Duration) {
		ask(m.machine.Pools(now), func(got T, err error) {
			answer = got
			ended <- err
		})
	})
	select {
	case err := <-ended:
		return answer, err
	case <-ctx.Done():
		return none, ctx.Err()
	case <-m.ctx.Done():
		return none, m.ctx.Err()
	}
}

// PlaceHold is holds.Place. It returns once every node within reach knows or ctx has ended, and reports whether this disk has the hold.
func (m *Mesh) PlaceHold(ctx context.Context, name string, brings manifest.Clocks) (saved bool) {
	return m.changeHolds(ctx, name, func(t *holds.Table) bool { return t.Place(name, brings) })
}

// EndHold is holds.End, and returns likewise.
func (m *Mesh) EndHold(ctx context.Context, name string) (saved bool) {
	return m.changeHolds(ctx, name, func(t *holds.Table) bool { return t.End(name) })
}

func (m *Mesh) changeHolds(ctx context.Context, name string, change func(*holds.Table) (news bool)) (saved bool) {
	news := false
	m.input(func(now time.Duration) { news = change(m.machine.Holds(now)) })
	m.await(ctx, func() bool {
		saved = saved || m.machine.HoldsSaved()
		return saved && (!news || m.machine.HoldSpread(name))
	})
	return saved
}

// await returns once the machine is in some state, or ctx or the mesh has ended. It is for calls that are rare.
func (m *Mesh) await(ctx context.Context, reached func() bool) {
	for done := false; !done && m.ctx.Err() == nil && pause.For(ctx, 5*time.Millisecond) == nil; {
		m.mu.Lock()
		done = reached()
		m.mu.Unlock()
	}
}
