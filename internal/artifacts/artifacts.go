// Package artifacts keeps the attached files that are too large for a claim, under their hashes, in a store that the lab's nodes share.
//
// A store is not trusted: whoever reads a file checks it against the hash in the signed claim.
package artifacts

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/url"
	"path/filepath"
	"strings"
)

// Hash names a file.
type Hash = [sha256.Size]byte

// Store is a folder or an HTTP server. It is safe for concurrent use. A call fails when the store falls silent, and has no other limit.
type Store interface {
	// Put returns nil once the store has given the file back whole. It mends one that was altered, and harms none that is whole.
	Put(ctx context.Context, hash Hash, data []byte) error
	// Get returns ErrMissing if there is no such file.
	Get(ctx context.Context, hash Hash) (io.ReadCloser, error)
}

// ErrMissing says that a store answered, and lacks the file.
var ErrMissing = errors.New("the store has no such file")

// At returns the store at an HTTP address or a path, which may start from dir, or nil for "". It does not touch the store, so a node starts without it.
func At(place, dir string) (Store, error) {
	switch {
	case place == "":
		return nil, nil
	case filepath.IsAbs(place):
		return checked(folder(place)), nil
	case !strings.Contains(place, "://"):
		return checked(folder(filepath.Join(dir, place))), nil
	}
	address, err := url.Parse(place)
	if err != nil || address.Host == "" || address.Scheme != "http" && address.Scheme != "https" {
		return nil, errors.New("artifacts must be a folder's path, or an address such as https://files.example/echomem") // it may hold a password
	}
	return checked(server{address}), nil
}
