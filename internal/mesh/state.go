package mesh

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"hash/fnv"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/protocol"
	"tallowreach.example/echomem/internal/mesh/roster"
	"tallowreach.example/echomem/internal/mesh/volume"
	"tallowreach.example/echomem/internal/store"
)

// StateFile is the name of the mesh's file in a store's folder, and of its copy in the node's. A store whose file is
// behind that copy has been put back from an older one.
const StateFile = "mesh.state"

// saved is the first line of a StateFile. The second is its CRC-32 in hex.
type saved struct {
	Version int               `json:"version"`
	Node    uint64            `json:"node"`
	Records int               `json:"records"` // how many of the authority's the node held
	Trusted bool              `json:"trusted"`
	Epochs  map[uint64]uint64 `json:"epochs"`
	Lone    uint64            `json:"one_copy"`
	// The log was flushed up to Position, where its history had this Stamp.
	Position   uint64      `json:"position"`
	Stamp      uint64      `json:"stamp"`
	Past       volume.Past `json:"past"`
	Reclaiming []string    `json:"reclaiming,omitempty"`
	// Mounting is that of the node's folder. Earlier releases noted none.
	Mounting uint64 `json:"mounting,omitempty"`
	Unproven bool   `json:"unproven,omitempty"`
	// Holders is read from the node's folder alone. Earlier releases noted none.
	Holders lockHolders `json:"lock_holders,omitzero"`
	// Blank counts only while the store is Lost.
	Blank bool `json:"blank,omitempty"`
	// Copied is the node's own epoch, if the disk is untrusted only as the copy of one that had stopped. A later epoch ends that.
	Copied uint64 `json:"copied,omitempty"`
}

const stateVersion = 1

var errStateDamaged = errors.New("it is damaged, or of an unknown version")

func checksumLine(line []byte) string { return fmt.Sprintf("\n%08x\n", crc32.ChecksumIEEE(line)) }

func decodeState(content []byte) (s saved, err error) {
	line, _, _ := bytes.Cut(content, []byte("\n"))
	if string(content[len(line):]) != checksumLine(line) || json.Unmarshal(line, &s) != nil || s.Version != stateVersion || s.Epochs == nil {
		return s, errStateDamaged
	}
	return s, nil
}

func readState(fsys disk.FS, dir string) (saved, error) {
	content, err := disk.ReadFile(fsys, filepath.Join(dir, StateFile))
	if err != nil {
		return saved{}, err
	}
	return decodeState(content)
}

// VerifyState checks the StateFile in a store's folder, if there is one, and the store against that and the node's copy.
func VerifyState(fsys disk.FS, dir, dataDir string, s Store) error {
	inner, err := readState(fsys, dataDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w; the next start writes it again", StateFile, err)
	}
	outer, _ := readState(fsys, dir)
	for _, state := range []saved{inner, outer} {
		if !s.Holds(state.Position, state.Stamp) {
			return fmt.Errorf("the log no longer has the %d claims that %s says it had", state.Position, StateFile)
		}
	}
	return nil
}

// CheckRecords returns an error if a node has fewer of the authority's records than it had. The store's folder is on fsys.
func CheckRecords(fsys disk.FS, dir, dataDir string, view *identity.View, name string) error {
	self, _ := view.Node(name)
	f := &stateFiles{key: roster.Key(self)}
	inner, _ := f.read(fsys, dataDir)
	outer, _ := f.read(disk.ReadOnly, dir)
	if had := max(inner.Records, outer.Records); view.Issued() < had {
		return fmt.Errorf("this node has lost some of the lab's records: it had %d, and has %d", had, view.Issued())
	}
	return nil
}

// recordsFreshFor is how long records are taken for all that there are, so that a lab which is started as it is made need not wait.
const recordsFreshFor = 10 * time.Minute

// oldRecords reports whether the authority's newest record is older than that. A clock that is far behind it proves nothing.
func oldRecords(view *identity.View, now time.Time) bool {
	return now.Sub(view.LastIssued()).Abs() > recordsFreshFor
}

// NoteRecords writes down how many records the node holds, if that has changed. What the disk refuses waits for the next save.
func (m *Mesh) NoteRecords() {
	f := m.state
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.records != f.Registry.View().Issued() {
		_ = f.saveLocked(f.last)
	}
}

type stateFiles struct {
	Config
	key, mounting uint64
	holders       lockHolders
	// ranBefore is set if the folder shows that the node has been admitted, on any store.
	ranBefore bool
	copied    uint64 // as in saved

	mu      sync.Mutex     // held for a save
	last    protocol.State // that was saved, or else as at the start
	records int            // as last saved
	marked  bool           // the DrainedFile has been written
}

// openState judges the disk, and writes down the result before any claim can arrive.
func openState(c Config) (*stateFiles, protocol.State) {
	self, _ := c.Registry.View().Node(c.Self.Name())
	f := &stateFiles{Config: c, key: roster.Key(self), mounting: disk.Mounting(c.Dir)}
	inner, innerErr := f.read(c.FS, c.DataDir)
	outer, outerErr := f.read(disk.OS, c.Dir)
	f.holders = outer.Holders.succeed(c.Dir, outer.Mounting == f.mounting, place(c))
	if len(outer.Holders.Places) == 0 && outer.Mounting == f.mounting && c.Store.Doubt() == nil && ranHere(c, outer.Past) {
		f.holders.Places = slices.Insert(f.holders.Places, 0, outer.Past.Place)
	}
	if errors.Is(innerErr, errStateDamaged) {
		inner, innerErr = outer, outerErr
	}
	f.readDrained(errors.Is(innerErr, fs.ErrInvalid))
	if now, found := c.Store.Renumbered(inner.Position, inner.Stamp); found {
		if outer.Position == inner.Position && outer.Stamp == inner.Stamp {
			outer.Position = now
		}
		inner.Position = now
	}
	head := c.Store.Head()
	state := protocol.State{Epochs: inner.Epochs, Lone: inner.Lone + head - min(head, inner.Position), Past: outer.Past}
	wasCopied := inner.Copied != 0 && inner.Copied == inner.Epochs[f.key]
	switch {
	case errors.Is(innerErr, fs.ErrNotExist) && errors.Is(outerErr, fs.ErrNotExist):
		state.Trusted = head > 0 // the first release kept no such file
	case innerErr == nil && (inner.Trusted || wasCopied):
		if state.Trusted = inner.Epochs[f.key] >= outer.Epochs[f.key] && f.holds(inner) && f.holds(outer); !state.Trusted {
			c.Log.Warn("this node's disk is older than it was")
		}
	}
	// The operator's word that the node has moved stands for a copy of one that had stopped, and for no other doubt.
	doubt, stopped := c.Store.Doubt(), outerErr == nil && outer.Past.Place == 0
	copied := stopped && errors.Is(doubt, store.ErrCopied) || wasCopied && doubt == nil
	moved := c.Moved && (stopped || copied)
	recordsErr := CheckRecords(c.FS, c.Dir, c.DataDir, c.Registry.View(), c.Self.Name())
	if copied && moved {
		doubt = nil
	} else if copied {
		doubt = store.ErrCopied
		if state.Trusted && !inner.Unproven && recordsErr == nil {
			f.copied = inner.Epochs[f.key]
		}
	}
	if doubt := errors.Join(doubt, recordsErr); doubt != nil {
		state.Trusted = false
		c.Log.Warn("this node's disk may be older than it was, so it counts for nothing until it has caught up", "cause", doubt)
	}
	state.Unproven = state.Trusted && (inner.Unproven || !moved && inner.Mounting != 0 && inner.Mounting != f.mounting)
	neverRan := errors.Is(outerErr, fs.ErrNotExist) && !c.Store.Lost()
	if empty := head == 0 && (errors.Is(innerErr, fs.ErrNotExist) || inner.Blank); empty && (!neverRan || !foundsItself(c.Dir, c.Registry.View(), self, time.Now())) {
		c.Store.SetLost(true)
	}
	state.Lost = c.Store.Lost()
	state.Blank = state.Lost && !state.Trusted && (head == 0 || inner.Blank)
	for key, epoch := range outer.Epochs {
		state.Epochs[key] = max(state.Epochs[key], epoch)
	}
	f.ranBefore = state.Epochs[f.key] > 0
	if state.Lone > 0 || innerErr != nil {
		state.Lone = min(state.Lone, head) + c.Store.Stats().Pending
	}
	state.Reclaiming = inner.Reclaiming
	running := state
	running.Lone = max(1, state.Lone)
	f.last = running
	if err := f.save(running); err != nil {
		c.Log.Warn("cannot write the mesh's state", "cause", err)
	}
	return f, state
}

// place names the machine, the folder and the address. Two processes cannot run at once with all three the same.
func place(c Config) uint64 {
	self, _ := c.Registry.View().Node(c.Self.Name())
	return placeAt(c, self.Address)
}

func placeAt(c Config, address string) uint64 {
	// Whatever cannot be read is left out, and is so at the next start too.
	host, _ := os.Hostname()
	dir, _ := filepath.Abs(c.Dir)
	cards, _ := net.Interfaces()
	hash := fnv.New64a()
	hash.Write([]byte(host + "\n" + dir + "\n" + address))
	if i := slices.IndexFunc(cards, func(c net.Interface) bool { return len(c.HardwareAddr) > 0 }); i >= 0 {
		hash.Write(cards[i].HardwareAddr)
	}
	return hash.Sum64()
}

// read returns an empty state with its error, if the file is missing, damaged or another node's.
func (f *stateFiles) read(fsys disk.FS, dir string) (saved, error) {
	empty := saved{Epochs: map[uint64]uint64{}}
	s, err := readState(fsys, dir)
	if err == nil && s.Node != f.key {
		err = fs.ErrInvalid
	}
	if err != nil {
		return empty, err
	}
	return s, nil
}

// holds reports whether the log still has all that it had when s was saved.
func (f *stateFiles) holds(s saved) bool { return f.Store.Holds(s.Position, s.Stamp) }

func (f *stateFiles) save(state protocol.State) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.saveLocked(state)
}

func (f *stateFiles) saveLocked(state protocol.State) error {
	if err := errors.Join(f.markDrained(), f.Store.Sync()); err != nil {
		return err
	}
	s := saved{Version: stateVersion, Node: f.key, Trusted: state.Trusted, Epochs: state.Epochs, Lone: state.Lone, Past: state.Past, Reclaiming: state.Reclaiming, Position: f.Store.Flushed()}
	var err error
	if s.Stamp, err = f.Store.Stamp(s.Position); err != nil {
		return err
	}
	s.Records, s.Mounting, s.Unproven = f.Registry.View().Issued(), f.mounting, state.Unproven
	state.Lost, state.Blank = state.Lost && f.last.Lost, state.Blank && f.last.Blank // a state from before Found may come after it
	s.Blank = state.Blank
	s.Holders, s.Copied = f.holders, f.copied
	content, err := json.Marshal(s)
	if err != nil {
		return err
	}
	content = append(content, checksumLine(content)...)
	if err := disk.WriteAtomic(f.FS, filepath.Join(f.DataDir, StateFile), content); err != nil {
		return err
	}
	_ = disk.WriteAtomic(disk.OS, filepath.Join(f.Dir, StateFile), content) // a copy that is behind accuses nobody
	f.last, f.records = state, s.Records
	f.Store.DoubtRecorded()
	f.Store.SetLost(state.Lost)
	return nil
}
