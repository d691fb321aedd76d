package api

import (
	"bufio"
	"net/http"
	"reflect"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/go-json-experiment/json/jsontext"

	"tallowreach.example/echomem/client"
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

// refusedItem is the result for an item of a batch that was refused.
type refusedItem struct {
	Status client.ClaimStatus `json:"status" enum:"refused"`
	Error  *client.Problem    `json:"error"`
}

// batchItems seals the items of a batch as they arrive, so that only their blocks stay in memory.
type batchItems struct {
	seal  func(request []byte, position int) publication
	items []*publication // nil until the list has been seen
}

func (b *batchItems) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	if b.items != nil {
		return invalid("claims", "is given more than once")
	}
	if open, err := d.ReadToken(); err != nil {
		return err
	} else if open.Kind() != '[' {
		return invalid("claims", "must be a list")
	}
	for b.items = []*publication{}; d.PeekKind() != ']'; {
		request, err := d.ReadValue()
		if err != nil {
			return err
		}
		if len(b.items) == client.MaxBatch {
			return invalid("claims", "has over %d items", client.MaxBatch)
		}
		b.items = append(b.items, new(b.seal(request, len(b.items))))
	}
	_, err := d.ReadToken()
	return err
}

func (s *server) publishBatch(c *call, params *publishParams) error {
	body, err := s.openClaims(c, maxBatchBytes)
	if err != nil {
		return err
	}
	defer body.release()
	var batch struct {
		Claims batchItems `json:"claims"`
	}
	// Items that give no time are a microsecond apart, so equal ones are distinct claims, as they would be if sent singly.
	now := time.Now()
	batch.Claims.seal = func(request []byte, position int) publication {
		return s.seal(c, request, now.Add(time.Duration(position)*time.Microsecond))
	}
	if err := decodeStream(body, &batch); err != nil {
		return err
	}
	if batch.Claims.items == nil {
		return invalid("claims", "is required")
	}
	if err := s.publish(c, params, batch.Claims.items); err != nil {
		return err
	}
	return s.writeResults(c, batch.Claims.items)
}

// writeResults resolves one claim at a time: a batch of small relays can inherit a great deal of text.
func (s *server) writeResults(c *call, batch []*publication) error {
	c.start(http.StatusOK, jsonType)
	out := bufio.NewWriterSize(c, min(chunkBytes, (len(batch)+1)<<10))
	_, _ = out.WriteString(`{"results":[`) // a failed write fails every later one too
	ready := s.Mesh.Status().Ready
	for i, p := range batch {
		if i > 0 {
			_ = out.WriteByte(',')
		}
		reply, err := s.replyTo(p, ready)
		var result any = &reply
		if err != nil {
			r := refusalOf(err)
			s.metrics.refused(r)
			result = refusedItem{client.Refused, r.problem()}
		}
		if err := writeJSON(out, result); err != nil {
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
