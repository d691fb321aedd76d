package api

import (
	"bufio"
	"net/http"
	"strconv"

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
		summary: "Import JSON Lines of blocks in any order, with a line in reply to each",
		slots:   s.limits.transfers,
		takes:   contentOf[client.Block](s, linesType),
		gives:   map[int]content{http.StatusOK: contentOf[client.ImportResult](s, linesType)},
	}, s.importBlocks)
	s.routeBackups()
	s.routeRestores()
}

// startLines starts a reply of so many JSON Lines. A proxy may end a cut reply cleanly, so only their number shows that it is whole.
func (c *call) startLines(lines uint64) {
	c.writer.Header().Set(client.LinesHeader, strconv.FormatUint(lines, 10))
	c.start(http.StatusOK, linesType)
}

// mayExport keeps withheld text from all but the operator.
func (s *server) mayExport(params *OperatorParams) error {
	if !s.Registry.Heard().AnyWithheld() {
		return nil
	}
	return s.requireOperator(params.OperatorToken, "to export a lab in which a claim is withheld")
}

func (s *server) exportBlocks(c *call, params *OperatorParams) error {
	if err := s.mayExport(params); err != nil {
		return err
	}
	if err := s.Store.Err(); err != nil {
		return err
	}
	if c.peers.Lost {
		c.writer.Header().Set(client.LostHeader, "1")
	}
	s.Widen()
	out := bufio.NewWriterSize(c, chunkBytes)
	err := s.Store.ExportCounted(c, c.startLines, func(id claim.ID, b claim.Block) error {
		if err := s.mayExport(params); err != nil { // a claim may be withheld while the export runs
			return err
		}
		return writeLine(out, new(blockOf(id, &b)))
	})
	if err != nil {
		return err
	}
	return out.Flush()
}
