package backup

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/pack/parcel"
)

// uploadBytes bounds the unpacked size of the claims in one request.
const uploadBytes = 48 << 20

// An uploader sends claims to a node.
type uploader struct {
	node *client.Client
	// limit starts at uploadBytes, and falls if a proxy refuses so much.
	limit atomic.Int64
}

func newUploader(node *client.Client) *uploader {
	u := &uploader{node: node}
	u.limit.Store(uploadBytes)
	return u
}

// held asks the node which of n rising keys it has.
func (u *uploader) held(ctx context.Context, n int, key func(int) parcel.Key) (held bitmap, err error) {
	keys, asked := make([]parcel.Key, n), 0
	for i := range keys {
		keys[i] = key(i)
	}
	for asked < n && err == nil {
		most := min(parcel.MaxKeys, int(u.limit.Load())/len(parcel.Key{}))
		err = client.InHalves(keys[asked:min(asked+most, n)], func(part []parcel.Key) error {
			reply, err := u.node.HeldKeys(ctx, parcel.AppendKeys(nil, part))
			for i := 0; i < len(part) && err == nil; i, asked = i+1, asked+1 {
				if bitmap(reply).has(i) {
					held.set(asked)
				}
			}
			return err
		})
	}
	return held, err
}

// An upload is some claims in order of key, and their parcel.
type upload struct {
	entries []entry
	parcel  []byte
}

// send restores an upload, and returns the blocks that the node refused.
func (u *uploader) send(ctx context.Context, up upload) ([]client.RefusedBlock, error) {
	refused, err := u.sendAs(ctx, up.entries, func(part []entry) ([]byte, error) {
		if len(part) == len(up.entries) {
			return up.parcel, nil
		}
		return asStored(part)
	})
	// Stored frames nearly always have parents first. Keys always do.
	orphans := map[parcel.Key]bool{}
	refused = slices.DeleteFunc(refused, func(r client.RefusedBlock) bool {
		id, _ := claim.ParseID(r.ID) // a bad one matches no entry
		_, ours := slices.BinarySearchFunc(up.entries, parcel.KeyOf(id), func(e entry, k parcel.Key) int { return e.key.Compare(k) })
		if ours && r.Type == client.ProblemMissingParents {
			orphans[parcel.KeyOf(id)] = true
		}
		return orphans[parcel.KeyOf(id)]
	})
	if err != nil || len(orphans) == 0 {
		return refused, err
	}
	again, err := u.sendAs(ctx, slices.DeleteFunc(slices.Clone(up.entries), func(e entry) bool { return !orphans[e.key] }), inOrder)
	return append(refused, again...), err
}

func (u *uploader) sendAs(ctx context.Context, entries []entry, encode func([]entry) ([]byte, error)) (refused []client.RefusedBlock, err error) {
	for n := 0; len(entries) > 0 && err == nil; entries = entries[n:] {
		n, _ = fitting(entries, u.limit.Load())
		err = client.InHalves(entries[:n], func(part []entry) error {
			body, err := encode(part)
			if err != nil {
				return err
			}
			reply, err := u.node.RestoreFrames(ctx, body)
			if client.StatusCode(err) == http.StatusRequestEntityTooLarge {
				_, size := fitting(part, u.limit.Load())
				u.limit.Store(max(size/2, leastUploadBytes))
			}
			refused = append(refused, reply.Refused...)
			if err == nil && int(reply.Accepted)+len(reply.Refused) != len(part) {
				return parcel.ErrMalformed
			}
			return err
		})
	}
	return refused, err
}

const leastUploadBytes = 8 << 10

// fitting counts the first of some entries, up to the one that reaches a size.
func fitting(entries []entry, limit int64) (n int, size int64) {
	for ; n < len(entries) && size < limit; n++ {
		size += int64(entries[n].block().size)
	}
	return n, size
}

// asStored returns a parcel with the frames of some entries as they are. It unpacks only those that are too few to be worth their dictionary.
func asStored(entries []entry) (body []byte, err error) {
	wanted, unpacked := map[*storedFrame]uint64{}, map[pack.DictionaryID]int{}
	for i := range entries {
		block := entries[i].block()
		wanted[block.frame] |= 1 << block.index
		unpacked[block.frame.Dictionary.ID()] += int(block.size)
	}
	size := pack.MaxDictionaryBytes
	for frame := range wanted {
		size += len(frame.Bytes)
	}
	body = make([]byte, 0, size)
	var sent []pack.DictionaryID
	for _, frame := range slices.SortedFunc(maps.Keys(wanted), func(a, b *storedFrame) int { return slices.Compare(a.order[:], b.order[:]) }) {
		item, d := parcel.Item{Bytes: frame.Bytes, Skip: ^wanted[frame]}, frame.Dictionary
		switch {
		case d == nil || slices.Contains(sent, d.ID()):
		case unpacked[d.ID()] > 2*len(d.Bytes()) && len(sent) < parcel.MaxDictionaries:
			body, sent = parcel.Item{Bytes: d.Bytes(), IsDictionary: true}.AppendTo(body), append(sent, d.ID())
		default:
			plain, err := pack.Unpack(frame.Bytes, d)
			if err != nil {
				return nil, err
			}
			item.Bytes = pack.NewPacker(nil, pack.Light).Pack(plain.Blocks)[0].Bytes // they fit one frame, as they did
		}
		body = item.AppendTo(body)
	}
	return parcel.End(body), nil
}

// inOrder returns a parcel with the blocks of some entries in their order, unpacked.
func inOrder(entries []entry) (body []byte, err error) {
	unpacked, blocks := map[*storedFrame]pack.Frame{}, make([]claim.Block, len(entries))
	for i := range entries {
		block := entries[i].block()
		if _, done := unpacked[block.frame]; !done {
			if unpacked[block.frame], err = pack.Unpack(block.frame.Bytes, block.frame.Dictionary); err != nil {
				return nil, err
			}
		}
		blocks[i] = unpacked[block.frame].Blocks[block.index]
	}
	for _, frame := range pack.NewPacker(nil, pack.Light).Pack(blocks) {
		body = parcel.Item{Bytes: frame.Bytes}.AppendTo(body)
	}
	return parcel.End(body), nil
}
