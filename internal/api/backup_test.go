package api

import (
	"context"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/manifest"
	"tallowreach.example/echomem/internal/mesh/pools"
	"tallowreach.example/echomem/internal/mesh/wire"
)

func (*fakeMesh) PlaceHold(context.Context, string, manifest.Clocks) bool { return true }
func (*fakeMesh) EndHold(context.Context, string) bool                    { return true }

func (*fakeMesh) ServeBackup(context.Context, manifest.BackupRun) {}

func (*fakeMesh) ReadPool(context.Context, string, uint32) (pools.Page, error) {
	return pools.Page{}, nil
}

func (*fakeMesh) GiveToPool(_ context.Context, _ string, ids []claim.ID, _ []claim.Block) ([]wire.Holding, error) {
	return make([]wire.Holding, len(ids)), nil
}

func (*fakeMesh) TakeBookmarks([]manifest.Bookmark) {}

func (*fakeMesh) Bookmarks() []manifest.Bookmark { return nil }

func (*fakeMesh) PlaceBookmark(context.Context, uint64) manifest.Bookmark {
	return manifest.Bookmark{Series: 1, At: 1}
}
