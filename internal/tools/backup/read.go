package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	gohash "hash"
	"io"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// mostFileBytes bounds each of a folder's files.
	mostFileBytes = 1<<32 - 1
	// A size may be what is damaged, so more than trustedBytes are taken into memory only once they are known to be sound.
	trustedBytes = 32 << 20
)

var (
	errChanged  = errors.New("its content has changed")
	errNotPlain = errors.New("it is not a plain file")
	errTooLarge = errors.New("it has 4 GiB or more, which no file of a backup may")
)

// openPlain opens a plain file, and returns its size. It does not wait for a pipe's writer.
func openPlain(path string, mode int) (*os.File, int64, error) {
	file, err := os.OpenFile(path, mode|unix.O_NONBLOCK, 0o600)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	switch {
	case err != nil:
	case !info.Mode().IsRegular():
		err = errNotPlain
	case info.Size() > mostFileBytes:
		err = errTooLarge
	default:
		return file, info.Size(), nil
	}
	_ = file.Close()
	return nil, 0, err
}

// readSound returns some bytes of a file if their sum is the right one.
func readSound(in io.ReaderAt, offset, size int64, sum gohash.Hash, isRight func() bool) ([]byte, error) {
	if size > trustedBytes {
		if _, err := io.Copy(sum, io.NewSectionReader(in, offset, size)); err != nil {
			return nil, err
		} else if !isRight() {
			return nil, errChanged
		}
		sum.Reset()
	}
	content := make([]byte, size)
	if _, err := in.ReadAt(content, offset); err != nil {
		return nil, err
	}
	if sum.Write(content); !isRight() {
		return nil, errChanged
	}
	return content, nil
}

// readOne reads a file or its copy, and checks it against its name.
func (f *Folder) readOne(place string) ([]byte, error) {
	file, size, err := openPlain(f.path(place), os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	sum, name := sha256.New(), place[strings.LastIndexAny(place, "/-")+1:]
	return readSound(file, 0, size, sum, func() bool { return strings.HasPrefix(hex.EncodeToString(sum.Sum(nil)), name) })
}

// read returns a file's content, from its copy if need be.
func (f *Folder) read(file string) (content []byte, err error) {
	for _, place := range placesOf(file) {
		if content, err = f.readOne(place); err == nil {
			return content, nil
		}
		err = f.noteDamage(place, err)
	}
	return nil, err
}

// readFrom returns as much as it can of a damaged file, up to trustedBytes.
func (f *Folder) readFrom(file string, offset int64) []byte {
	in, _, err := openPlain(f.path(file), os.O_RDONLY)
	if err != nil {
		return nil
	}
	defer func() { _ = in.Close() }()
	content, _ := io.ReadAll(io.NewSectionReader(in, offset, trustedBytes))
	return content
}
