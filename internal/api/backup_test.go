package api

import (
	"context"

	"tallowreach.example/echomem/internal/manifest"
)

func (*fakeMesh) PlaceHold(context.Context, string, manifest.Clocks) bool { return true }
func (*fakeMesh) EndHold(context.Context, string) bool                    { return true }

func (*fakeMesh) ServeBackup(context.Context, manifest.BackupRun) {}

func (*fakeMesh) TakeBookmarks([]manifest.Bookmark) {}

func (*fakeMesh) Bookmarks() []manifest.Bookmark { return nil }

func (*fakeMesh) PlaceBookmark(context.Context, uint64) manifest.Bookmark {
	return manifest.Bookmark{Series: 1, At: 1}
}
