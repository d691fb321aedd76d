package api

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"net/http"
	"reflect"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/publish"
)

// batchRequest and batchReply document the batch call, which is read and written an item at a time.
type (
	batchRequest struct {
		Claims []client.Request `json:"claims" maxItems:"1000"`
	}
	batchReply struct {
		Results []batchResult `json:"results"`
	}
)

var errLongBatch = invalid("claims", "has over %d items", client.MaxBatch)

// refusedItem is the result for an item of a batch that was refused.
type refusedItem struct {
	Status client.ClaimStatus `json:"status" enum:"refused"`
	Error  *client.Problem    `json:"error"`
}

func (s *server) publishBatch(c *call, params *publishParams) error {
	body, err := s.openClaims(c, maxBatchBytes)
	if err != nil {
		return err
	}
	defer body.release()
	if length := c.request.ContentLength; length < 0 || length > chunkBytes {
		s.Widen()
	}
	batch, err := s.publish(c, body, params, true, func(seal func(publish.Draft) error) error {
		defer c.endTurn()
		err := sealItems(c, &turnReader{body: body, turns: s.limits.signing}, s.Mesh.Now(), seal)
		c.cover(s.Mesh.Status()) // the upload may have been long
		return err
	})
	if err != nil {
		return err
	}
	s.coverAgain(c, batch)
	return s.writeResults(c, batch)
}

// roomFor returns a batch's publish.Request.Room. A batch that has been let in is never refused for load, however long
// its pieces take. Clients give up on a node that is silent for 45 s, so its reply then begins, with spaces.
func (s *server) roomFor(c *call, pass mesh.Pass) func(left int) (int, error) {
	var spokeAt time.Time
	return func(left int) (int, error) {
		if spokeAt.IsZero() {
			spokeAt = time.Now()
		}
		if time.Since(spokeAt) >= progressEvery {
			spokeAt = time.Now()
			if err := s.keepAlive(c); err != nil {
				return 0, err
			}
		}
		room, err := pass.Piece(c, left)
		return room, cmp.Or(err, c.checkInput())
	}
}

func (s *server) keepAlive(c *call) error {
	if !c.started {
		c.cover(s.Mesh.Status())
		c.start(http.StatusOK, jsonType)
	}
	if _, err := io.WriteString(c, " "); err != nil {
		return err
	}
	return c.control.Flush()
}

// sealItems seals a batch as it is read. Items that give no time are a microsecond apart,
// so equal ones are distinct claims, as they would be if sent singly.
func sealItems(c *call, body io.Reader, now time.Time, seal func(publish.Draft) error) error {
	item := -1
	return eachItem(body, "claims", func(request []byte) error {
		item++
		if item == client.MaxBatch {
			return errLongBatch
		}
		err := seal(draftOf(request, now.Add(time.Duration(item)*time.Microsecond)))
		if err != nil && !errors.Is(err, publish.ErrNoSuchFinding) { // which is the item's alone, even where it gets 503
			switch r := refusalOf(c.refusalOfDraft(err)); {
			case r.Status == http.StatusBadRequest:
				return refuseField(r.Type, "claims", "item %d: %s", item, r.Detail)
			case r.Status >= http.StatusInternalServerError, r.Status == http.StatusTooManyRequests: // no fault of the item's
				return r
			}
		}
		return nil
	})
}

// writeResults resolves one claim at a time: a batch of small relays can inherit a great deal of text.
func (s *server) writeResults(c *call, batch []*publish.Outcome) error {
	ids := make([]claim.ID, len(batch))
	for i, p := range batch {
		ids[i] = p.ID
	}
	read := s.Queries.ReaderOf(ids)
	if !c.started {
		c.start(http.StatusOK, jsonType)
	}
	out := bufio.NewWriterSize(c, min(chunkBytes, (len(batch)+1)<<10))
	_, _ = out.WriteString(`{"results":[`) // a failed write fails every later one too
	for i, p := range batch {
		if i > 0 {
			_ = out.WriteByte(',')
		}
		if err := c.awaitRoomFor(p); err != nil {
			return err
		}
		reply, err := s.replyTo(c, p, read)
		if err == nil {
			if _, err = c.out.Write(appendClaim(c.out.spare(), &reply)); err == nil {
				err = c.out.sendTo(out)
			}
		} else {
			r := refusalOf(err)
			s.metrics.refused(r)
			c.out.empty()
			err = writeJSON(out, refusedItem{client.Refused, r.problem()})
		}
		if err != nil {
			return err
		}
	}
	_, _ = out.WriteString("]}\n")
	return out.Flush()
}

// batchResult documents one result of a batch.
type batchResult struct{}

func (batchResult) Schema(r huma.Registry) *huma.Schema {
	return &huma.Schema{OneOf: []*huma.Schema{
		r.Schema(reflect.TypeFor[client.Claim](), true, ""),
		r.Schema(reflect.TypeFor[refusedItem](), true, ""),
	}}
}
