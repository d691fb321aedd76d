package backup

import (
	"context"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pack/parcel"
)

// A blockSender gives a node those of some blocks that it has not accepted, a piece at a time. Unlike a parcel, they may lack their parents.
type blockSender struct {
	*uploader
	// before comes before each piece, with the span of its clocks.
	before    func(earliest, latest uint64) error
	onRefusal func(id, cause string)

	send  func(ctx context.Context, lines []byte) ([]client.ImportResult, error)
	piece []keyedLine
	bytes int
	// held counts those that the node had accepted already.
	held, accepted, pending, refused int64
}

type keyedLine struct {
	key  parcel.Key
	line []byte
}

func (s *blockSender) add(ctx context.Context, id claim.ID, b claim.Block) error {
	line, err := json.Marshal(client.Block{ID: id.String(), Payload: b.Payload, Signature: b.Signature[:]})
	if err != nil {
		return err
	}
	s.piece, s.bytes = append(s.piece, keyedLine{parcel.KeyOf(id), append(line, '\n')}), s.bytes+len(line)
	if s.bytes < pieceBytes {
		return nil
	}
	return s.flush(ctx)
}

func (s *blockSender) flush(ctx context.Context) error {
	piece := s.piece
	s.piece, s.bytes = nil, 0
	slices.SortFunc(piece, func(a, b keyedLine) int { return a.key.Compare(b.key) })
	held, err := s.uploader.held(ctx, len(piece), func(i int) parcel.Key { return piece[i].key })
	if err != nil {
		return err
	}
	var lacking []parcel.Key
	var lines []byte
	for i, block := range piece {
		if !held.has(i) {
			lacking, lines = append(lacking, block.key), append(lines, block.line...)
		}
	}
	if s.held += int64(len(piece) - len(lacking)); len(lacking) == 0 {
		return nil
	}
	if err := s.before(lacking[0].Clock(), lacking[len(lacking)-1].Clock()); err != nil {
		return err
	}
	if err := s.chooseImport(ctx); err != nil {
		return err
	}
	results, err := s.send(ctx, lines)
	if err != nil {
		return fmt.Errorf("stopped after %d claims (sending them again is safe): %w", s.answered(), err)
	}
	for _, result := range results {
		switch result.Status {
		case client.Accepted:
			s.accepted++
		case client.Pending:
			s.pending++
		default:
			s.refused++
			s.onRefusal(result.ID, result.Error.Detail)
		}
	}
	return nil
}

// chooseImport has the sender use the pools of other nodes too, unless it lacks the operator's token or the node is of release 0.6.0.
func (s *blockSender) chooseImport(ctx context.Context) error {
	if s.send != nil {
		return nil
	}
	_, err := s.node.ImportToAnyPool(ctx, []byte("\n"))
	if kind := client.TypeOf(err); kind == client.ProblemInvalid || kind == client.ProblemNotOperator {
		s.send, err = s.node.ImportPiece, nil
	} else if err == nil {
		s.send = s.node.ImportToAnyPool
	}
	return err
}

func (s *blockSender) answered() int64 { return s.held + s.accepted + s.pending + s.refused }
