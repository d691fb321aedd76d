package api

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/pack/parcel"
	"tallowreach.example/echomem/internal/store"
)

// mostWindows bounds those of one request that are in hand at once.
const mostWindows = 6

func (s *server) routeRestores() {
	handle(s, route{
		id: "held-keys", method: http.MethodPost, path: "/v1/restore/held", summary: "Tell which of some claims need no restoring",
		slots: s.limits.transfers, takes: binaryContent(), gives: map[int]content{http.StatusOK: binaryContent()},
	}, s.heldKeys)
	handle(s, route{
		id: "restore-frames", method: http.MethodPost, path: "/v1/restore/frames", summary: "Import packed claims, parents first",
		slots: s.limits.restores, takes: binaryContent(), gives: map[int]content{http.StatusOK: jsonOf[client.FramesRestored](s)},
	}, s.restoreFrames)
}

func (s *server) heldKeys(c *call, _ *struct{}) error {
	keys, err := readKeys(c)
	if err != nil {
		return err
	}
	held := make([]byte, (len(keys)+7)/8)
	var positions []uint64
	err = s.Store.FindKeys(keys, func(i int, position uint64) {
		held[i/8] |= 1 << (i % 8)
		positions = append(positions, position)
	})
	if err == nil {
		err = s.readBack(c, positions)
	}
	if err != nil {
		return err
	}
	if err := s.Store.Sync(); err != nil {
		return err
	}
	return c.sendBytes(held)
}

// readBack fails unless the log can give the claims at some positions. The index alone does not show that one is damaged.
func (s *server) readBack(ctx context.Context, positions []uint64) error {
	slices.Sort(positions)
	for positions = slices.Compact(positions); len(positions) > 0 && ctx.Err() == nil; {
		_, n, err := s.Store.ReadFrames(positions, framesBytes)
		if err != nil {
			return err
		}
		positions = positions[n:]
	}
	return ctx.Err()
}

// readDuplicates is readBack for the blocks of an import that the store had already.
func (s *server) readDuplicates(ctx context.Context, results []store.Result) error {
	var positions []uint64
	for i := range results {
		if results[i].Status == store.Duplicate {
			positions = append(positions, results[i].Seq)
		}
	}
	return s.readBack(ctx, positions)
}

func (s *server) restoreFrames(c *call, _ *struct{}) error {
	if err := c.mustBePermanent(); err != nil {
		return err
	}
	s.Widen()
	in := frameImport{server: s, call: c, dictionaries: map[pack.DictionaryID]*pack.Dictionary{}, stream: s.Store.Stream()}
	in.asPacked = s.isOperator(c.request.Header.Get(operatorHeader))
	in.windows, in.failed = errgroup.WithContext(c)
	in.windows.SetLimit(min(runtime.GOMAXPROCS(0), mostWindows))
	err := parcel.Read(bufio.NewReaderSize(c, chunkBytes), in.add)
	if err == nil {
		in.startWindow()
	}
	if failure := in.windows.Wait(); failure != nil {
		err = failure
	}
	if errors.Is(err, parcel.ErrMalformed) || errors.Is(err, pack.ErrMalformed) || errors.Is(err, pack.ErrOtherDictionary) {
		return refuse(client.ProblemMalformed, "the body must be a parcel of frames, each after its dictionary: %v", err)
	} else if err != nil {
		return err
	}
	if err := s.Store.Sync(); err != nil {
		return err
	}
	return c.reply(http.StatusOK, &in.reply)
}

// frameImport cuts a parcel into windows, which are unpacked side by side and accepted in order.
type frameImport struct {
	*server
	call         *call
	stream       *store.Stream
	dictionaries map[pack.DictionaryID]*pack.Dictionary
	windows      *errgroup.Group
	failed       context.Context
	// asPacked has the log keep the caller's dictionaries, with which the lab may then pack. An agent's claims are packed anew.
	asPacked bool

	frames               []wantedFrame // of the next window
	blocks, bytes, total int
	codes                []pack.Code
	submitted            chan struct{} // closed once the last window is in the stream, or never will be

	mu    sync.Mutex
	reply client.FramesRestored
}

type wantedFrame struct {
	parcel.Item
	dictionary *pack.Dictionary
}

func (in *frameImport) add(item parcel.Item) (err error) {
	if item.IsDictionary {
		return in.addDictionary(item.Bytes)
	}
	if in.codes, err = pack.Outline(in.codes, item.Bytes); err != nil {
		return err
	}
	id, _ := pack.DictionaryOf(item.Bytes) // Outline has read its header
	in.frames = append(in.frames, wantedFrame{item, in.dictionaries[id]})
	before := in.total
	for i := range in.codes {
		in.bytes += in.codes[i].PayloadSize() + len(claim.Block{}.Signature)
		if item.Skip>>i&1 == 0 {
			in.blocks++
			in.total++
		}
	}
	if in.total == before { // such frames would count towards no limit
		return refuse(client.ProblemMalformed, "each frame of a parcel must bring a block")
	} else if in.total > parcel.MaxKeys {
		return refuse(client.ProblemTooLarge, "a parcel may bring %d blocks", parcel.MaxKeys)
	} else if in.blocks >= windowLines || in.bytes >= windowBytes {
		in.startWindow()
	}
	return in.failed.Err()
}

func (in *frameImport) addDictionary(stored []byte) error {
	if len(in.dictionaries) == parcel.MaxDictionaries {
		return refuse(client.ProblemTooLarge, "a parcel may bring %d dictionaries", parcel.MaxDictionaries)
	}
	d, err := pack.ParseDictionary(stored)
	if err != nil || in.dictionaries[d.ID()] != nil {
		return pack.ErrMalformed
	}
	in.dictionaries[d.ID()] = d
	return nil
}

var windowRooms = sync.Pool{New: func() any { return new(make([]byte, 0, windowBytes)) }}

func (in *frameImport) startWindow() {
	frames, earlier, own := in.frames, in.submitted, make(chan struct{})
	in.frames, in.blocks, in.bytes, in.submitted = nil, 0, 0, own
	in.windows.Go(func() error {
		submitted := sync.OnceFunc(func() { close(own) })
		defer submitted()
		room := windowRooms.Get().(*[]byte)
		defer windowRooms.Put(room)
		blocks, unpacked, err := in.unpack(frames, (*room)[:0])
		if earlier != nil {
			<-earlier
		}
		if err != nil || len(blocks) == 0 {
			return err
		}
		pass, err := in.admitImport(in.call, len(blocks))
		if err != nil {
			return err
		}
		defer pass.Leave()
		results, err := in.Collector.Restore(in.call.caller(), func() ([]store.Result, error) {
			ticket := in.stream.Submit(blocks, store.IngestOptions{Copy: true, RefuseMissing: true, Frames: unpacked})
			submitted()
			return ticket.Wait()
		})
		if err != nil {
			return err
		}
		in.spreadImport(in.call, results)
		in.count(results)
		return in.readDuplicates(in.call, results)
	})
}

// unpack returns the wanted blocks, less any that the lab's level does not allow.
func (in *frameImport) unpack(frames []wantedFrame, room []byte) (blocks []claim.Block, unpacked []pack.Frame, err error) {
	var decoder claim.Decoder
	var c claim.Claim
	blocks = make([]claim.Block, 0, windowLines+pack.MaxFrameBlocks)
	for _, wanted := range frames {
		frame, err := pack.UnpackIn(wanted.Bytes, wanted.dictionary, &room)
		if err != nil {
			return nil, nil, err
		}
		if in.asPacked {
			unpacked = append(unpacked, frame)
		}
		decoder.Reset()
		for i, block := range frame.Blocks {
			if wanted.Skip>>i&1 != 0 {
				continue
			}
			if decoder.DecodeWithoutID(block.Payload, &c) == nil { // the store refuses any other
				if err := in.publisher.CheckLevel(&c); err != nil {
					in.count([]store.Result{{ID: c.ID(), Status: store.Refused, Err: err}})
					continue
				}
			}
			blocks = append(blocks, block)
		}
	}
	return blocks, unpacked, nil
}

func (in *frameImport) count(results []store.Result) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for i := range results {
		switch result := &results[i]; {
		case result.Status != store.Refused:
			in.reply.Accepted++
		case errors.Is(result.Err, store.ErrMissingParents):
			in.reply.Refused = append(in.reply.Refused, client.RefusedBlock{ID: result.ID.String(), Type: client.ProblemMissingParents})
		default:
			problem := refusalOfResult(*result).problem()
			in.reply.Refused = append(in.reply.Refused, client.RefusedBlock{ID: result.ID.String(), Type: problem.Type, Detail: problem.Detail})
		}
	}
}
