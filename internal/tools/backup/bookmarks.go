package backup

import (
	"context"
	"slices"
	"strings"

	"tallowreach.example/echomem/client"
)

// A claim that the lab has lost looks like one that has expired, once the horizon has passed it. So a snapshot leaves out a claim
// of the last only if the node proves that it has lost nothing of that one. Package mesh/bookmarks says how it comes by the proof.

// provenBy reports whether a node with some bookmarks has held each of a snapshot's claims, and has lost none but by expiry.
func (s *snapshot) provenBy(held []client.Bookmark) bool {
	restored := slices.ContainsFunc(held, func(b client.Bookmark) bool { return b.Series == s.series })
	return restored || len(s.Bookmarks) > 0 && len(notAmong(held, s.Bookmarks)) == 0
}

func notAmong(held, wanted []client.Bookmark) []client.Bookmark {
	return slices.DeleteFunc(slices.Clone(wanted), func(w client.Bookmark) bool {
		return slices.ContainsFunc(held, func(b client.Bookmark) bool { return b.Series == w.Series && b.At >= w.At })
	})
}

// seriesOf returns that of the bookmark which a node gets when all of a snapshot has been restored to it.
func seriesOf(file string) string { return file[strings.LastIndexByte(file, '-')+1:][:16] }

// leaveBookmark does that, with those that it Includes, if the token allows.
// Otherwise the next run needs to come before the next drop.
func leaveBookmark(ctx context.Context, node *client.Client, began client.Challenge, s *snapshot) error {
	_, err := node.RestoredSnapshot(ctx, began, s.series, s.Includes)
	if client.TypeOf(err) == client.ProblemNotOperator {
		return nil
	}
	return err
}

// bookmark ends a pass. The node refuses if it has restarted since that began, when it had the bookmarks that are held.
func (r *run) bookmark(ctx context.Context, s *snapshot, held []client.Bookmark) error {
	placed, err := r.node.PlaceBookmark(ctx, r.asOf)
	unproven := notAmong(held, s.Bookmarks)
	s.Bookmarks, s.series = nil, ""
	switch {
	case err != nil:
		return err
	case s.Root.Lacking == 0, r.proven && r.behind:
		s.Bookmarks = []client.Bookmark{placed}
	case len(unproven) > 0: // or no bookmark stands for what the node lacks
		s.Bookmarks = append(unproven, placed)
	}
	return nil
}
