package backup

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"sync"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/pack/parcel"
)

const (
	// A spare has its retractions' ancestors up to so many steps away, and about so many for each retraction.
	spareDepth, spareAncestors = 8, 16
	// sampleBytes of plain claims make a dictionary, where the node has none.
	sampleBytes = 2 << 20
)

// A fetcher puts a node's claims in packs. It is safe for concurrent use.
type fetcher struct {
	folder   *Folder
	node     *client.Client
	progress func(fetched int64)
	// repacks is set if claims may have expired. The node's dictionaries can have their text, so all claims are then taken as plain.
	repacks bool

	mu      sync.Mutex
	fetched int64
	saved   []pack.DictionaryID
	// packing is for the claims that come plain: the newest dictionary seen, or one made from a sample of them.
	packing *pack.Dictionary
	packer  *pack.Packer // keeps that one's index in memory
	sample  []claim.Block
	sampled int
	renewed bool // from a full sample
}

// output has spares apart from the claims, so that no one file's loss takes both copies of a retraction.
type output struct{ claims, spares packWriter }

// A fetchedClaim is what a run needs to know of one.
type fetchedClaim struct {
	key      parcel.Key
	retracts bool
	parents  []claim.ID
}

func keysOf(claims []fetchedClaim) []parcel.Key {
	keys := make([]parcel.Key, len(claims))
	for i := range claims {
		keys[i] = claims[i].key
	}
	return keys
}

// fetch adds the claims of some rising keys to a part, and returns how many of them the node still had.
func (f *fetcher) fetch(ctx context.Context, keys []parcel.Key, p *part, out *output) (got int, err error) {
	var retractions []parcel.Key
	err = f.download(ctx, keys, func(frames []pack.Frame, claims []fetchedClaim) error {
		for _, c := range claims {
			if c.retracts {
				retractions = append(retractions, c.key)
			}
		}
		s, err := f.store(frames, claims, &out.claims)
		p.Sections, got = append(p.Sections, s), got+len(claims)
		return err
	})
	if err != nil {
		return got, err
	}
	f.mu.Lock()
	f.fetched += int64(got)
	f.progress(f.fetched)
	f.mu.Unlock()
	slices.SortFunc(retractions, parcel.Key.Compare)
	return got, f.fetchSpare(ctx, retractions, p, out)
}

// fetchSpare gives a part a second copy of some retractions, with the nearest of the claims without which no node takes them.
func (f *fetcher) fetchSpare(ctx context.Context, retractions []parcel.Key, p *part, out *output) error {
	var frames []pack.Frame
	var claims []fetchedClaim
	seen := map[parcel.Key]bool{}
	for wanted, depth := retractions, 0; depth <= spareDepth && len(claims)+len(wanted) <= spareAncestors*len(retractions); depth++ {
		parents := map[parcel.Key]bool{}
		err := f.download(ctx, wanted, func(moreFrames []pack.Frame, more []fetchedClaim) error {
			frames, claims = append(moreFrames, frames...), append(more, claims...)
			for _, c := range more {
				seen[c.key] = true
				for _, parent := range c.parents {
					parents[parcel.KeyOf(parent)] = true
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		maps.DeleteFunc(parents, func(k parcel.Key, _ bool) bool { return seen[k] })
		wanted = slices.SortedFunc(maps.Keys(parents), parcel.Key.Compare)
	}
	if len(claims) == 0 {
		return nil
	}
	s, err := f.store(frames, claims, &out.spares)
	s.Retractions = parcel.AppendKeys(nil, retractions)
	p.Spares = append(p.Spares, s)
	return err
}

// download hands over the claims of some rising keys, a reply at a time. It passes over any that the node has dropped.
func (f *fetcher) download(ctx context.Context, keys []parcel.Key, each func([]pack.Frame, []fetchedClaim) error) error {
	return client.InHalves(keys, func(left []parcel.Key) error {
		for len(left) > 0 {
			reply, err := f.node.ReadFrames(ctx, parcel.AppendKeys(nil, left))
			if err != nil {
				return err
			}
			frames, claims, err := unpack(reply, func(name pack.DictionaryID) (*pack.Dictionary, error) {
				return f.folder.dictionary(name, func() ([]byte, error) { return f.node.Dictionary(ctx, name.String()) })
			})
			if err != nil || len(claims) == 0 {
				return err
			}
			came := make(map[parcel.Key]bool, len(claims))
			for _, c := range claims {
				came[c.key] = true
			}
			asked := len(left)
			left = slices.DeleteFunc(slices.Clone(left), func(k parcel.Key) bool { return came[k] })
			if asked-len(left) != len(claims) {
				return parcel.ErrMalformed
			} else if err := each(frames, claims); err != nil {
				return err
			}
		}
		return nil
	})
}

// unpack reads a reply. Each key comes from its claim's hash, so what is stored is known to unpack to the claims that were listed.
func unpack(reply []byte, dictionary func(pack.DictionaryID) (*pack.Dictionary, error)) (frames []pack.Frame, claims []fetchedClaim, err error) {
	var decoder claim.Decoder
	var room []byte
	var c claim.Claim
	var id claim.ID
	err = parcel.Read(bytes.NewReader(reply), func(item parcel.Item) error {
		name, _ := pack.DictionaryOf(item.Bytes) // UnpackIn tells
		d, err := dictionary(name)
		if err != nil {
			return err
		}
		frame, err := pack.UnpackIn(item.Bytes, d, &room)
		for i := 0; i < len(frame.Blocks) && err == nil; i++ {
			err = decoder.Decode(frame.Blocks[i].Payload, &c, &id)
			claims = append(claims, fetchedClaim{parcel.KeyOf(id), c.Kind == claim.Retract, c.Parents})
		}
		frames = append(frames, frame)
		return err
	})
	return frames, claims, err
}

// store makes a section of some frames.
func (f *fetcher) store(frames []pack.Frame, claims []fetchedClaim, w *packWriter) (section, error) {
	var content []byte
	var needed []pack.DictionaryID
	for _, frame := range f.packed(frames) {
		if id := frame.Dictionary.ID(); !id.IsZero() && !slices.Contains(needed, id) {
			if err := f.save(frame.Dictionary); err != nil {
				return section{}, err
			}
			needed = append(needed, id)
		}
		content = parcel.Item{Bytes: frame.Bytes}.AppendTo(content)
	}
	s, err := w.add(keysOf(claims), parcel.End(content))
	s.Dictionaries = needed
	return s, err
}

// packed returns frames with the same blocks as some, in the same order, as the folder is to hold them.
func (f *fetcher) packed(frames []pack.Frame) (packed []pack.Frame) {
	var packer *pack.Packer
	for _, frame := range frames {
		if frame.Dictionary != nil && !f.repacks {
			packed = append(packed, frame)
			continue
		}
		packer = f.packerFor(frame.Blocks, packer)
		packed = append(packed, packer.Pack(frame.Blocks)...)
	}
	return packed
}

func (f *fetcher) save(d *pack.Dictionary) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if slices.Contains(f.saved, d.ID()) {
		return nil
	} else if d.NewerThan(f.packing) {
		f.packing = d
	}
	f.saved = append(f.saved, d.ID())
	return f.folder.put(dictionaryFile(d.ID()), d.Bytes())
}

// packerFor returns a Packer for some plain blocks: the caller's last, which may be nil, unless the dictionary has changed.
func (f *fetcher) packerFor(blocks []claim.Block, last *pack.Packer) *pack.Packer {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.learn(blocks)
	if last != nil && last.Dictionary() == f.packing {
		return last
	}
	f.packer = pack.NewPacker(f.packing, pack.Thorough)
	return f.packer
}

// learn makes a small dictionary if there is none. A run that repacks gets no new ones from the node, so it also makes one of full size. It needs mu.
func (f *fetcher) learn(blocks []claim.Block) {
	for i := 0; i < len(blocks) && (f.packing == nil || f.repacks && !f.renewed); i++ {
		f.sample, f.sampled = append(f.sample, blocks[i]), f.sampled+len(blocks[i].Payload)
		if f.sampled >= pack.FullSample {
			f.packing, f.sample, f.sampled, f.renewed = pack.Train(f.sample), nil, 0, true
		} else if f.packing == nil && f.sampled >= sampleBytes {
			f.packing, f.sample, f.sampled = pack.Train(f.sample), nil, 0
		}
	}
}
