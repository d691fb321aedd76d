package api

import (
	"context"

	"tallowreach.example/echomem/internal/manifest"
)

func (*fakeMesh) Bookmarks() []manifest.Bookmark { return nil }

func (*fakeMesh) PlaceBookmark(context.Context) manifest.Bookmark {
	return manifest.Bookmark{Series: 1, At: 1}
}
