package sigtables

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

// host is a lab with one agent, whose nodes are all in this process.
type host struct {
	*identitytest.Lab
	t     *testing.T
	agent *identity.AgentKey
}

func newHost(t *testing.T) *host {
	if !sig.UsesTables() {
		t.Skip("this processor has no vector verifier")
	}
	if socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM, 0); err == nil {
		_, err = unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PEERPIDFD)
		if _ = unix.Close(socket); errors.Is(err, unix.ENOPROTOOPT) {
			t.Skip("sharing tables needs Linux 6.5")
		}
	}
	lab := identitytest.NewLab(t)
	lab.AddNode("node", "")
	return &host{lab, t, lab.AddAgent("first", "node")}
}

func (h *host) must(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

func (h *host) newNode() *sharer {
	s := newSharer(Config{Registry: h.Registry(), Dir: h.t.TempDir(), Budget: sig.TablesBudget})
	h.t.Cleanup(s.close)
	return s
}

// refresh wants the nodes, in turn, to end with one file between them.
func (h *host) refresh(nodes ...*sharer) *image {
	h.t.Helper()
	for i, s := range nodes {
		h.must(s.refresh(h.t.Context()))
		if !s.image.Load().isIn(nodes[0].image.Load().file) {
			h.t.Errorf("node %d has tables of its own", i)
		}
		h.checkVerdicts(s)
	}
	return nodes[len(nodes)-1].image.Load()
}

func (h *host) isMapped(i *image) bool {
	maps, err := os.ReadFile("/proc/self/maps")
	h.must(err)
	return regexp.MustCompile(fmt.Sprintf(` %d +/memfd:`, i.info.Sys().(*syscall.Stat_t).Ino)).Match(maps)
}

func (h *host) checkVerdicts(s *sharer) {
	h.t.Helper()
	var batch sig.Batch
	message := make([]byte, sig.BatchMessageSize)
	batch.Add(s.all[0], message, h.agent.Key.Sign(message))
	batch.Add(s.all[0], message, sig.Signature{})
	if got := batch.Verify(); !slices.Equal(got, []bool{true, false}) {
		h.t.Errorf("a good signature and a bad one get %v", got)
	}
}

func TestNodesShareOneFileAsKeysAndMakersChange(t *testing.T) {
	h := newHost(t)
	nodes := []*sharer{h.newNode(), h.newNode(), h.newNode()}
	learn := func(record []byte) {
		for _, s := range nodes {
			_, err := s.Registry.Add(record)
			h.must(err)
		}
	}
	first := h.refresh(nodes...)
	learn(h.AddNode("other", "").Record())
	if h.refresh(nodes...) != first {
		t.Error("the tables were made or mapped again, with no new agent")
	}
	learn(h.AddAgent("second", "other").Record())
	if h.refresh(nodes...).info.Size() <= first.info.Size() {
		t.Error("a new agent has no table")
	}
	if h.isMapped(first) || !h.isMapped(nodes[0].image.Load()) {
		t.Error("the old tables still take memory, or the new are not mapped")
	}
	nodes[0].close()
	learn(h.Retire("other"))
	if h.refresh(nodes[1], nodes[2], h.newNode()).info.Size() != first.info.Size() {
		t.Error("a retired node's agent still has a table")
	}
	var backlog sig.Batch
	backlog.Add(nodes[1].all[1], make([]byte, sig.BatchMessageSize), sig.Signature{})
	backlog.Verify()
	if h.refresh(nodes[1:]...).info.Size() <= first.info.Size() {
		t.Error("a retired node's agent has no table while its claims come in")
	}
}

func TestNobodyCanChangeSharedTables(t *testing.T) {
	h := newHost(t)
	file := h.refresh(h.newNode(), h.newNode()).file
	_, written := file.WriteAt([]byte{1}, 0)
	_, mapped := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_WRITE, unix.MAP_SHARED)
	punched := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 4096)
	for i, err := range []error{written, mapped, punched, file.Truncate(1)} {
		if !errors.Is(err, unix.EPERM) {
			t.Errorf("change %d gives %v", i, err)
		}
	}
}

func TestANodeThatIsOfferedUnsoundTablesMakesItsOwn(t *testing.T) {
	for _, fault := range []string{"flipped", "cut short", "empty", "unsealed", "out of reach"} {
		t.Run(fault, func(t *testing.T) {
			h := newHost(t)
			s, want := h.newNode(), sig.ErrDamagedTables
			var content bytes.Buffer
			all, _ := s.Registry.View().Verifiers()
			h.must(sig.WriteTables(&content, all, s.Budget))
			switch fault {
			case "flipped":
				content.Bytes()[100] ^= 1
			case "cut short":
				content.Truncate(4096)
			case "empty":
				content.Reset()
			case "out of reach":
				s.Dir, want = filepath.Join(s.Dir, "absent"), errStranger
			}
			write := func(w io.Writer) error {
				_, err := w.Write(content.Bytes())
				return err
			}
			file, err := newSealedFile(write)
			if fault == "unsealed" {
				file, err = os.Create(filepath.Join(t.TempDir(), "tables"))
				h.must(write(file))
			}
			h.must(err)
			go serve(h.takeName(s), func() *image { return &image{file: file} })

			if err := s.refresh(t.Context()); !errors.Is(err, want) || s.madeFor == nil {
				t.Errorf("it made tables for %d keys, with the error %v", len(s.madeFor), err)
			}
			h.checkVerdicts(s)
		})
	}
}

func (h *host) takeName(s *sharer) *net.UnixListener {
	listener, err := net.ListenUnix(s.address.Net, s.address)
	h.must(err)
	h.t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func TestAFrozenMakerHoldsUpNoCheckAndCostsNoMemory(t *testing.T) {
	h := newHost(t)
	s := h.newNode()
	h.takeName(s)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if err := s.refresh(ctx); err == nil || s.image.Load() != nil {
		t.Errorf("it has the image %v, and the error %v", s.image.Load(), err)
	}
	h.checkVerdicts(s)
}

func TestAMakerThatCannotWriteLeavesTheJobToAnother(t *testing.T) {
	for _, madeBefore := range []bool{false, true} {
		h := newHost(t)
		failing, other := h.newNode(), h.newNode()
		if madeBefore {
			h.refresh(failing, other)
		}
		record := h.AddAgent("second", "node").Record()
		for _, s := range []*sharer{failing, other} {
			_, err := s.Registry.Add(record)
			h.must(err)
		}
		failing.write = func(io.Writer, []*sig.Verifier, int) error { return unix.EFBIG }
		err := failing.refresh(t.Context())
		if !errors.Is(err, unix.EFBIG) {
			t.Errorf("it reports %v", err)
		}
		h.refresh(other, failing)
	}
}
