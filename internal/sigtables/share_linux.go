package sigtables

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/pause"
)

// Run gives tables to the keys of a lab's agents, until ctx ends.
func Run(ctx context.Context, c Config) {
	if !sig.UsesTables() {
		return
	}
	s := newSharer(c)
	defer s.close()
	for reported := false; ctx.Err() == nil; _ = pause.For(ctx, refreshEvery) {
		err := s.refresh(ctx)
		if err != nil && !reported && ctx.Err() == nil {
			c.Log.Info("not sharing this host's signature tables for now, which only costs some CPU or memory", "cause", err)
		}
		reported = err != nil
	}
}

type sharer struct {
	Config
	address  *net.UnixAddr
	listener *net.UnixListener // nil unless this node is the maker
	serving  sync.WaitGroup
	write    func(io.Writer, []*sig.Verifier, int) error

	view    *identity.View
	all     []*sig.Verifier // of the view
	active  int             // as its Verifiers gives
	image   atomic.Pointer[image]
	madeFor []*sig.Verifier // nil if the image is another node's
}

func newSharer(c Config) *sharer {
	lab := c.Registry.Lab()
	name := fmt.Sprintf("@echomem-tables-%d-%d-%x", sig.TablesFormat, os.Geteuid(), lab[:])
	return &sharer{Config: c, address: &net.UnixAddr{Net: "unix", Name: name}, write: sig.WriteTables}
}

func (s *sharer) refresh(ctx context.Context) error {
	view, before := s.Registry.View(), s.image.Load()
	changed := view != s.view
	if changed {
		s.view = view
		s.all, s.active = view.Verifiers()
	}
	err := s.findImage(ctx)
	if err != nil {
		s.resign()
	}
	now := s.image.Load()
	if now != nil && (changed || now != before) {
		now.tables.Give(s.all)
	}
	if now != before {
		before.close()
	}
	return err
}

// findImage makes the tables or takes the maker's. It makes none just because the maker is slow
// or frozen, since every node of a crowded host would then do so at once.
func (s *sharer) findImage(ctx context.Context) error {
	if s.listener != nil {
		return s.makeImage()
	}
	listener, err := net.ListenUnix(s.address.Net, s.address)
	if err == nil {
		s.listener = listener
		defer s.serving.Go(func() { serve(listener, s.image.Load) })
		return s.makeImage()
	}
	if errors.Is(err, unix.EADDRINUSE) {
		err = s.takeImage(ctx)
		if !errors.Is(err, errStranger) && !errors.Is(err, sig.ErrDamagedTables) {
			return err
		}
	}
	return errors.Join(err, s.makeImage())
}

func (s *sharer) makeImage() error {
	wanted := s.wanted()
	if slices.Equal(s.madeFor, wanted) {
		return nil
	}
	file, err := newSealedFile(func(w io.Writer) error { return s.write(w, wanted, s.Budget) })
	if err != nil {
		return err
	}
	return s.use(file, wanted)
}

// wanted leaves out the keys that can sign no more, unless their claims are coming in, as in a refill or a restore.
func (s *sharer) wanted() []*sig.Verifier {
	wanted := slices.Clone(s.all[:s.active])
	for _, v := range s.all[s.active:] {
		if v.WasUsed() {
			wanted = append(wanted, v)
		}
	}
	return wanted
}

func (s *sharer) takeImage(ctx context.Context) error {
	file, err := fetch(ctx, s.address, s.Dir)
	if err != nil {
		return err
	}
	if s.image.Load().isIn(file) {
		return file.Close()
	}
	return s.use(file, nil)
}

func (s *sharer) use(file *os.File, madeFor []*sig.Verifier) error {
	opened, err := openImage(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	s.image.Store(opened)
	s.madeFor = madeFor
	return nil
}

// resign lets another node be the maker, if this one is.
func (s *sharer) resign() {
	if s.listener != nil {
		_ = s.listener.Close()
		s.listener = nil
	}
	s.serving.Wait()
}

func (s *sharer) close() {
	s.resign()
	s.image.Swap(nil).close()
}
