package backup

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tallowreach.example/echomem/internal/pack"
	"tallowreach.example/echomem/internal/pack/parcel"
)

// A pack is sections, one after another. Each is two chunks: its claims' keys, and a parcel of their frames in the same order.
//
//	chunk: size u32 | xxHash64 of the bytes u64 | bytes
const chunkHeader = 12

// packBytes is the size at which a pack is ended.
const packBytes = 4 << 20

// A section names one in a pack.
type section struct {
	Pack         *hash               `cbor:"1,keyasint"`
	Offset       uint32              `cbor:"2,keyasint,omitempty"`
	Dictionaries []pack.DictionaryID `cbor:"3,keyasint,omitempty"`
	// Gone marks the claims that had expired, and are not in the snapshot. Nor is any outside the part's slice.
	Gone bitmap `cbor:"4,keyasint,omitempty"`
	// Retractions are the keys of those for which a spare was made.
	Retractions []byte `cbor:"5,keyasint,omitempty"`
	// From is at most the lowest clock of its claims.
	From uint64 `cbor:"90,keyasint,omitempty"`
}

func (s *section) file() string {
	if s.Pack == nil {
		return hash{}.file(packs)
	}
	return s.Pack.file(packs)
}

// files returns its pack's, and its dictionaries'.
func (s *section) files() []string {
	files := []string{s.file()}
	for _, id := range s.Dictionaries {
		files = append(files, dictionaryFile(id))
	}
	return files
}

// A bitmap has its lowest bit first. Those past its end are clear.
type bitmap []byte

func (b bitmap) has(i int) bool { return i/8 < len(b) && b[i/8]>>(i%8)&1 != 0 }

func (b *bitmap) set(i int) {
	*b = append(*b, make([]byte, max(i/8+1-len(*b), 0))...)
	(*b)[i/8] |= 1 << (i % 8)
}

func (b bitmap) and(other bitmap) bitmap {
	both := make(bitmap, min(len(b), len(other)))
	for i := range both {
		both[i] = b[i] & other[i]
	}
	return both
}

// A packWriter gathers sections in packs. Their Pack is filled in by the next flush.
type packWriter struct {
	folder  *Folder
	content []byte
	name    *hash
}

func (w *packWriter) add(keys []parcel.Key, frames []byte) (section, error) {
	if w.name == nil {
		w.name = new(hash)
	}
	s := section{Pack: w.name, Offset: uint32(len(w.content))}
	if len(keys) > 0 {
		s.From = slices.MinFunc(keys, parcel.Key.Compare).Clock()
	}
	for _, chunk := range [][]byte{parcel.AppendKeys(nil, keys), frames} {
		w.content = binary.LittleEndian.AppendUint32(w.content, uint32(len(chunk)))
		w.content = append(binary.LittleEndian.AppendUint64(w.content, xxhash.Sum64(chunk)), chunk...)
	}
	if len(w.content) >= packBytes {
		return s, w.flush()
	}
	return s, nil
}

func (w *packWriter) flush() error {
	if w.name == nil {
		return nil
	}
	*w.name = sha256.Sum256(w.content)
	err := w.folder.put(w.name.file(packs), w.content)
	w.content, w.name = w.content[:0], nil
	return err
}

// readChunk returns a chunk of a pack, and the offset of the next.
func (f *Folder) readChunk(file string, offset int64) (chunk []byte, next int64, err error) {
	in, end, err := openPlain(f.path(file), os.O_RDONLY)
	if err != nil {
		return nil, 0, err
	}
	defer func() { _ = in.Close() }()
	if offset+chunkHeader > end {
		return nil, 0, parcel.ErrMalformed
	}
	var header [chunkHeader]byte
	if _, err := in.ReadAt(header[:], offset); err != nil {
		return nil, 0, err
	}
	size := int64(binary.LittleEndian.Uint32(header[:]))
	if next = offset + chunkHeader + size; next > end {
		return nil, 0, parcel.ErrMalformed
	}
	sum := xxhash.New()
	chunk, err = readSound(in, offset+chunkHeader, size, sum, func() bool { return sum.Sum64() == binary.LittleEndian.Uint64(header[4:]) })
	return chunk, next, err
}

// An openSection is one whose keys have been read.
type openSection struct {
	file     string
	keys     []parcel.Key
	framesAt int64
}

func (f *Folder) openSection(file string, offset int64) (s openSection, err error) {
	chunk, next, err := f.readChunk(file, offset)
	if err == nil {
		s.keys, err = parcel.ParseKeys(chunk)
	}
	if err != nil {
		return f.openByFrames(file, offset, f.noteDamage(file, err))
	}
	s.file, s.framesAt = file, next
	return s, nil
}

// openByFrames works a section's keys out from its claims, or else returns the damage. The size of the list may be what is damaged,
// so it takes the next chunk that is sound, if the keys of that would just fill the gap.
func (f *Folder) openByFrames(file string, offset int64, damage error) (openSection, error) {
	s := openSection{file: file, framesAt: offset + nextSoundChunk(f.readFrom(file, offset), chunkHeader)}
	frames, _, err := f.readChunk(file, s.framesAt)
	if err != nil {
		return openSection{}, damage
	}
	_, claims, err := unpack(frames, func(id pack.DictionaryID) (*pack.Dictionary, error) { return f.dictionary(id, nil) })
	s.keys = keysOf(claims)
	if err != nil || offset+chunkHeader+int64(len(parcel.AppendKeys(nil, s.keys))) != s.framesAt {
		return openSection{}, damage
	}
	return s, nil
}

// nextSoundChunk returns the offset of the first within a list's length of another offset, or else the content's end.
func nextSoundChunk(content []byte, from int64) int64 {
	end := int64(len(content))
	for at := from; at <= min(from+parcel.MaxKeysBytes, end-chunkHeader); at++ {
		next := at + chunkHeader + int64(binary.LittleEndian.Uint32(content[at:]))
		if next <= end && xxhash.Sum64(content[at+chunkHeader:next]) == binary.LittleEndian.Uint64(content[at+4:]) {
			return at
		}
	}
	return end
}

// readFrames returns those of a section, with their dictionaries. They have a block for each of its keys.
func (f *Folder) readFrames(s *openSection) (frames []pack.Frame, err error) {
	chunk, _, err := f.readChunk(s.file, s.framesAt)
	blocks := 0
	if err == nil {
		err = parcel.Read(bytes.NewReader(chunk), func(item parcel.Item) error {
			frames, blocks = append(frames, pack.Frame{Bytes: item.Bytes}), blocks+pack.Count(item.Bytes)
			return nil
		})
	}
	if err == nil && blocks != len(s.keys) {
		err = parcel.ErrMalformed
	}
	if err != nil {
		return nil, f.noteDamage(s.file, err)
	}
	for i := range frames {
		id, _ := pack.DictionaryOf(frames[i].Bytes) // a malformed frame has no blocks
		if frames[i].Dictionary, err = f.dictionary(id, nil); err != nil {
			return nil, err
		}
	}
	return frames, nil
}

// within returns a test of whether a key is in a slice.
func within(slice parcel.Slice) func(parcel.Key) bool {
	first, last := slice.Bounds()
	return func(k parcel.Key) bool { return k.Compare(first) >= 0 && k.Compare(last) <= 0 }
}
