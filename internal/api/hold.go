package api

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"strconv"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/manifest"
)

type holdParams struct {
	Name     string `query:"name" required:"true" maxLength:"64" doc:"The same each time that one backup is restored."`
	Earliest uint64 `query:"earliest" doc:"The earliest clock of the claims that are about to be brought."`
	Latest   uint64 `query:"latest" doc:"Their latest. It defaults to the lab's time."`
	OperatorParams
}

type releaseParams struct {
	Name      string `query:"name" maxLength:"64" doc:"That of the hold. With none, every unfinished restore is given up."`
	Challenge string `query:"challenge" doc:"From GET /v1/founding, before the restore began. The hold stays if the node has restarted since."`
	OperatorParams
}

type restoredSnapshotParams struct {
	Series    string `query:"series" required:"true" pattern:"^[0-9a-f]{16}$" doc:"The start of the snapshot's hash."`
	Challenge string `query:"challenge" required:"true" doc:"From GET /v1/founding, before the restore began."`
	OperatorParams
}

// routeHolds serves what the operator says around a restore's claims.
func (s *server) routeHolds(challenge string) {
	answer(s, route{id: "hold-reads", method: http.MethodPost, path: "/v1/restore/hold", summary: "Have the lab answer no reads until a restore is whole"}, s.holdReads)
	answer(s, route{id: "release-reads", method: http.MethodDelete, path: "/v1/restore/hold", summary: "End the hold of a restore"},
		func(c *call, params *releaseParams) (client.Hold, error) {
			if params.Challenge != "" && params.Challenge != challenge {
				return client.Hold{}, refuseChallenge()
			}
			return s.releaseReads(c, params)
		})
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

// holdReads refuses a caller whose import would be refused, since the hold would outlast that.
func (s *server) holdReads(c *call, params *holdParams) (client.Hold, error) {
	if err := c.mustBePermanent(); err != nil {
		return client.Hold{}, err
	}
	ctx, cancel := context.WithTimeout(c, spreadWait)
	defer cancel()
	return s.holdReply(s.Mesh.PlaceHold(ctx, params.Name, manifest.Clocks{Earliest: params.Earliest, Latest: cmp.Or(params.Latest, math.MaxUint64)}))
}

func (s *server) releaseReads(c *call, params *releaseParams) (client.Hold, error) {
	ctx, cancel := context.WithTimeout(c, spreadWait)
	defer cancel()
	return s.holdReply(s.Mesh.EndHold(ctx, params.Name))
}

func (s *server) holdReply(saved bool) (client.Hold, error) {
	if !saved {
		return client.Hold{}, cmp.Or[error](s.Store.Writable(), refuse(client.ProblemUnavailable, "this node's disk has yet to take the restore's hold"))
	}
	status := s.Mesh.Status()
	return client.Hold{Held: status.Held, Unfinished: namesOf(status.Restored, false)}, nil
}

// namesOf returns those of the restores that have ended, or else of those that have not.
func namesOf(holds []manifest.Hold, ended bool) (names []string) {
	for _, h := range holds {
		if h.Ended == ended {
			names = append(names, fmt.Sprintf("%016x", h.Name))
		}
	}
	return names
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
