package api

import (
	"context"
	"net/http"
	"strconv"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/manifest"
)

type holdParams struct {
	Name string `query:"name" required:"true" maxLength:"64" doc:"The same each time that one backup is restored."`
	OperatorParams
}

type restoredSnapshotParams struct {
	Series    string `query:"series" required:"true" pattern:"^[0-9a-f]{16}$" doc:"The start of the snapshot's hash."`
	Challenge string `query:"challenge" required:"true" doc:"From GET /v1/founding, before the restore began."`
	OperatorParams
}

// routeHolds serves what the operator says around a restore's claims.
func (s *server) routeHolds(challenge string) {
	setHold := func(held bool) func(*call, *holdParams) (client.Hold, error) {
		return func(c *call, params *holdParams) (client.Hold, error) {
			ctx, cancel := context.WithTimeout(c, spreadWait)
			defer cancel()
			s.Mesh.SetHold(ctx, params.Name, held)
			return client.Hold{Held: s.Mesh.Status().Held}, nil
		}
	}
	answer(s, route{id: "hold-reads", method: http.MethodPost, path: "/v1/restore/hold", summary: "Have the lab answer no reads for 30 s more"}, setHold(true))
	answer(s, route{id: "release-reads", method: http.MethodDelete, path: "/v1/restore/hold", summary: "End that early"}, setHold(false))
	answer(s, route{
		id: "restored-snapshot", method: http.MethodPost, path: "/v1/restore/bookmarks", summary: "Say that all of a snapshot has been restored",
		takes: jsonOf[client.Included](s),
	}, func(c *call, params *restoredSnapshotParams) (client.Bookmark, error) {
		if params.Challenge != challenge {
			return client.Bookmark{}, refuseChallenge()
		}
		series, _ := strconv.ParseUint(params.Series, 16, 64) // its pattern has been checked
		return withJSON(s, c, maxIncludedBytes, func(c *call, included client.Included) (client.Bookmark, error) {
			return s.restoredSnapshot(c, series, included.Bookmarks)
		})
	})
}

const maxIncludedBytes = 16 << 10

func (s *server) restoredSnapshot(c *call, series uint64, included []client.Bookmark) (_ client.Bookmark, err error) {
	bookmarks := make([]manifest.Bookmark, len(included))
	for i, b := range included {
		bookmarks[i].At = b.At
		if bookmarks[i].Series, err = strconv.ParseUint(b.Series, 16, 64); err != nil {
			return client.Bookmark{}, invalid("bookmarks", "each series must be 16 hex digits")
		}
	}
	s.Mesh.TakeBookmarks(bookmarks)
	return s.placeBookmark(c, series)
}
