package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/pack/parcel"
)

// A pending claim is on two nodes only, so a run reads the pool of each permanent node, through its own.
// A page is one file, so a pool that has not changed takes no more room.

// addPools gives a snapshot the pending claims. It comes before the accepted ones are fixed, so that a claim which is released meanwhile is
// among those. A node that cannot be read keeps the pages that the last snapshot had for it.
func (r *run) addPools(ctx context.Context, s *snapshot) error {
	roster, err := r.asked.RosterHealth(ctx)
	if err != nil {
		return err
	}
	var adding sync.Mutex
	pages, pending := map[string][]hash{}, map[claim.ID]bool{}
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(mostWorkers)
	for _, member := range slices.DeleteFunc(roster.Nodes, func(m client.Member) bool { return m.Ephemeral }) {
		readers.Go(func() error {
			files, ids, err := r.readPool(ctx, member)
			adding.Lock()
			defer adding.Unlock()
			if errors.Is(err, errUnread) {
				files, err, r.unread = s.Pools[member.Name], nil, append(r.unread, member.Name)
			}
			if len(files) > 0 {
				pages[member.Name] = files
			}
			for _, id := range ids {
				pending[id] = true
			}
			return err
		})
	}
	err = readers.Wait()
	s.Pools, r.pending = pages, len(pending)
	slices.Sort(r.unread)
	return err
}

var (
	errUnread    = errors.New("the node's pool cannot be read")
	errRestarted = fmt.Errorf("%w: it has restarted between two pages", errUnread)
)

func (r *run) readPool(ctx context.Context, member client.Member) (files []hash, ids []claim.ID, err error) {
	if member.Health == client.Silent {
		return nil, nil, errUnread
	}
	for range mostTries {
		if files, ids, err = r.readPages(ctx, member.Name); !errors.Is(err, errRestarted) {
			break
		}
	}
	return files, ids, err
}

// readPages goes once through a node's pool.
func (r *run) readPages(ctx context.Context, node string) (files []hash, ids []claim.ID, err error) {
	var process string
	for from, more := uint32(0), true; more; more = from != 0 {
		page, err := r.node.PoolPage(ctx, node, from)
		if page.Unread != "" || client.StatusCode(err) == http.StatusNotFound { // as from release 0.5.0
			return nil, nil, errUnread
		} else if err != nil {
			return nil, nil, err
		} else if from != 0 && page.Process != process {
			return nil, nil, errRestarted
		}
		process = page.Process
		blocks := make([]claim.Block, len(page.Blocks))
		for i, b := range page.Blocks {
			_, id, err := claim.DecodeInPlace(b.Payload)
			if err != nil || len(b.Signature) != len(sig.Signature{}) {
				return nil, nil, parcel.ErrMalformed
			}
			blocks[i], ids = claim.Block{Payload: b.Payload, Signature: sig.Signature(b.Signature)}, append(ids, id)
		}
		if from = page.Next; len(blocks) == 0 {
			continue
		}
		name, err := r.folder.putPage(blocks)
		if err != nil {
			return nil, nil, err
		}
		files = append(files, name)
	}
	return files, ids, nil
}

// putPage writes a parcel that needs no dictionary.
func (f *Folder) putPage(blocks []claim.Block) (hash, error) {
	var content []byte
	for _, frame := range pack.NewPacker(nil, pack.Light).Pack(blocks) {
		content = parcel.Item{Bytes: frame.Bytes}.AppendTo(content)
	}
	content = parcel.End(content)
	name := hash(sha256.Sum256(content))
	return name, f.put(name.file(pools), content)
}

func (f *Folder) readPage(file string) (blocks map[claim.ID]claim.Block, err error) {
	content, err := f.read(file)
	if err != nil {
		return nil, err
	}
	blocks = map[claim.ID]claim.Block{}
	return blocks, parcel.Read(bytes.NewReader(content), func(item parcel.Item) error {
		frame, err := pack.Unpack(bytes.Clone(item.Bytes), nil)
		for i := 0; i < len(frame.Blocks) && err == nil; i++ {
			var id claim.ID
			_, id, err = claim.DecodeInPlace(frame.Blocks[i].Payload)
			blocks[id] = frame.Blocks[i]
		}
		return err
	})
}

// addPending restores the pools, the newest snapshot's first in case the lab has no room for all. Their claims arrive as if they
// were being published, so they need no hold, and one that is lost keeps no lab waiting.
func (r *folderRestore) addPending(ctx context.Context) error {
	sender := &blockSender{uploader: r.uploader, before: func(uint64, uint64) error { return nil }, onRefusal: r.OnRefusal}
	sent := map[parcel.Key]bool{}
	for _, file := range r.pages {
		blocks, damage := r.folder.readPage(file)
		if damage != nil {
			r.result.LostPages++
		}
		for _, id := range slices.SortedFunc(maps.Keys(blocks), claim.ID.Compare) {
			if key := parcel.KeyOf(id); !sent[key] {
				sent[key] = true
				if err := sender.add(ctx, id, blocks[id]); err != nil {
					return err
				}
			}
		}
	}
	err := sender.flush(ctx)
	r.result.Accepted += sender.accepted
	r.result.Pending, r.result.RefusedPending = sender.pending, sender.refused
	return err
}
