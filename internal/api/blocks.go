package api

import (
	"bufio"
	"net/http"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

func (s *server) routeBlocks() {
	handle(s, route{
		id: "export-blocks", method: http.MethodGet, path: "/v1/blocks",
		summary: "Export every accepted block as JSON Lines, parents first",
		current: true, slots: s.limits.transfers,
		gives: map[int]content{http.StatusOK: contentOf[client.Block](s, linesType)},
	}, s.exportBlocks)
	handle(s, route{
		id: "import-blocks", method: http.MethodPost, path: "/v1/blocks",
		summary:   "Import JSON Lines of blocks in any order, with a line in reply to each",
		publishes: true, slots: s.limits.transfers,
		takes: contentOf[client.Block](s, linesType),
		gives: map[int]content{http.StatusOK: contentOf[client.ImportResult](s, linesType)},
	}, s.importBlocks)
}

func (s *server) exportBlocks(c *call, _ *struct{}) error {
	if err := s.Store.Err(); err != nil {
		return err
	}
	c.start(http.StatusOK, linesType)
	out := bufio.NewWriterSize(c, chunkBytes)
	err := s.Store.Export(c, func(id claim.ID, b claim.Block) error { return writeLine(out, new(blockOf(id, &b))) })
	if err != nil {
		return err
	}
	return out.Flush()
}
