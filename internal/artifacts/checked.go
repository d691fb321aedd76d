package artifacts

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"time"
)

// A medium is a folder or a server as it is: it may write in place, claim what it has not done, or never return.
type medium interface {
	// write calls moved whenever the medium has taken some of the data.
	write(ctx context.Context, name string, data []byte, moved func()) error
	open(ctx context.Context, name string) (io.ReadCloser, error)
	// mayReplace says whether a file that could not be read, for that reason, may be written.
	mayReplace(unread error) bool
}

// ErrBrokenOff is the error of a download that the store did not finish.
var ErrBrokenOff = errors.New("its download broke off")

var errOther = errors.New("it gives other bytes for the file")

// store keeps a Store's promises on a medium.
type store struct {
	medium
	watch watch
	// missMemory is how long a cache may go on saying that a file is missing, once it has said so.
	missMemory time.Duration
}

func checked(m medium) Store { return &store{medium: m, missMemory: silenceLimit} }

// Put writes only over a file that is known to be bad, since an upload that breaks off may leave a part in its place.
func (s *store) Put(ctx context.Context, hash Hash, data []byte) error {
	err := s.verify(ctx, hash, len(data))
	if bad := errors.Is(err, ErrMissing) || errors.Is(err, errOther) || s.mayReplace(err); !bad {
		return err
	}
	writing, cancel := context.WithCancel(ctx)
	defer cancel()
	name := hex.EncodeToString(hash[:])
	if err := s.watch.await(ctx, hash, func(moved func()) error { return s.write(writing, name, data, moved) }); err != nil {
		return err
	}
	if err := s.readBack(ctx, hash, len(data)); err != nil {
		return fmt.Errorf("it took the file, and does not give it back: %w", err)
	}
	return nil
}

// readBack is verify for a file that has just been written. It outlasts a cache's memory of the read before that.
func (s *store) readBack(ctx context.Context, hash Hash, size int) error {
	for began := time.Now(); ; {
		err := s.verify(ctx, hash, size)
		if !errors.Is(err, ErrMissing) || time.Since(began) >= s.missMemory {
			return err
		}
		time.Sleep(time.Second) // the next read fails if ctx has ended
	}
}

// verify returns nil if the store gives the file whole.
func (s *store) verify(ctx context.Context, hash Hash, size int) error {
	file, err := s.Get(ctx, hash)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	sum := sha256.New()
	if _, err := io.Copy(sum, io.LimitReader(file, int64(size)+1)); err != nil {
		return err
	} else if Hash(sum.Sum(nil)) != hash {
		return errOther
	}
	return nil
}

func (s *store) Get(ctx context.Context, hash Hash) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancel(ctx)
	d := &download{ctx: ctx, cancel: cancel, watch: &s.watch, hash: hash, buffer: make([]byte, 64<<10)}
	err := s.watch.await(ctx, hash, func(func()) (err error) {
		if d.file, err = s.open(ctx, hex.EncodeToString(hash[:])); err == nil {
			context.AfterFunc(ctx, func() { _ = d.file.Close() }) // also if it opens too late, and apart, since closing may hang
		}
		return err
	})
	if err != nil {
		cancel()
		return nil, err
	}
	return d, nil
}

// A download reads into a buffer of its own, since a read that was given up may still end.
type download struct {
	ctx    context.Context
	cancel func()
	watch  *watch
	hash   Hash
	file   io.ReadCloser
	buffer []byte
}

func (d *download) Read(p []byte) (int, error) {
	part := d.buffer[:min(len(p), len(d.buffer))]
	var n int
	err := d.watch.await(d.ctx, d.hash, func(func()) (err error) {
		n, err = d.file.Read(part)
		return err
	})
	if err != nil && !errors.Is(err, io.EOF) {
		d.cancel()
		return 0, fmt.Errorf("%w: %w", ErrBrokenOff, err)
	}
	return copy(p, part[:n]), err
}

func (d *download) Close() error {
	d.cancel()
	return nil
}
