// Package node joins a store, a mesh and the HTTP API into one running node,
// and owns the node's folder.
package node

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/store"
)

// The content of a node's folder. All but DataDir must outlive a wipe of the
// store: without its records, a founder would think itself a one-node lab.
const (
	SettingsFile = "settings.toml"
	KeyFile      = "node.key"
	AgentsDir    = "agents"
	RecordsDir   = "records"
	DataDir      = "data"
	// OperatorTokenFile holds the secret that an agent's token cannot stand in
	// for: the one that allows a purge of the pending pool, or a read of a withheld block.
	OperatorTokenFile = "operator.token"
	// lockFile is locked by the process that uses the folder, and holds its pid.
	lockFile = "lock"
)

// folder is a node's folder, locked and read.
type folder struct {
	dir      string
	lock     *os.File
	settings Settings
	tls      *certificate
	key      *identity.NodeKey
	registry *identity.Registry
}

func openFolder(dir string) (*folder, error) {
	f := &folder{dir: dir}
	var err error
	if f.settings, err = readSettings(filepath.Join(dir, SettingsFile)); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a node's folder: it has no %s (`echomem cluster init` and `echomem enrol node` make them)", dir, SettingsFile)
	} else if err != nil {
		return nil, err
	}
	if f.tls, err = openCertificate(f.settings, dir); err != nil {
		return nil, err
	}
	if f.dir, err = becomeOwner(dir); err != nil {
		return nil, err
	}
	dir = f.dir
	if f.key, err = identity.ReadNodeKey(filepath.Join(dir, KeyFile)); err != nil {
		return nil, err
	}
	if f.lock, err = lock(dir); err != nil {
		return nil, err
	}
	if f.registry, err = identity.Open(disk.OS, filepath.Join(dir, RecordsDir)); err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			err = fmt.Errorf("%w; copy the folder %s/ from any other node of the lab", err, RecordsDir)
		}
		return nil, errors.Join(err, f.close())
	}
	if err := f.checkRecords(); err != nil {
		return nil, errors.Join(err, f.close())
	}
	return f, nil
}

// ReadOperatorToken returns the operator's secret for the node in dir.
func ReadOperatorToken(dir string) (string, error) {
	content, err := os.ReadFile(filepath.Join(dir, OperatorTokenFile))
	return string(bytes.TrimSpace(content)), err
}

// lock takes the folder for this process. The kernel frees the lock however the process ends.
func lock(dir string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(dir, lockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			pid, _ := io.ReadAll(file)
			err = fmt.Errorf("%s is in use by process %s; stop that first", dir, bytes.TrimSpace(pid))
		}
		return nil, errors.Join(err, file.Close())
	}
	// The pid is a courtesy: a full disk must not keep the node from serving
	// reads. Its width is fixed so that it overwrites the last one in place.
	_, _ = fmt.Fprintf(file, "%-10d\n", os.Getpid())
	return file, nil
}

func (f *folder) close() error { return f.lock.Close() }

func (f *folder) storeOptions(fsys disk.FS, log *slog.Logger) store.Options {
	return store.Options{
		FS: fsys, Dir: filepath.Join(f.dir, DataDir), Signers: f.registry, Log: log, CompressLog: f.settings.Compress,
		PendingBytes: f.settings.PendingBytes, PendingBytesPerAgent: f.settings.PendingBytesPerAgent,
	}
}
