package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
)

// evidenceFlags holds -e and --attach.
type evidenceFlags struct {
	pieces, files []string
	streams       map[string]func() (client.Evidence, error) // by path
	// session is nil in a dry run, which stores nothing. stored has the hashes of the large files that it has been given.
	session *session
	stored  map[[sha256.Size]byte]bool
}

func (f *evidenceFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringArrayVarP(&f.pieces, "evidence", "e", nil, "URI, sha256:HEX or URI,sha256:HEX; may be repeated")
	cmd.Flags().StringArrayVar(&f.files, "attach", nil, "a `FILE`, such as a crash's input, for others to fetch: up to 6,000 bytes, or 32 MiB if the node has a store of artifacts; may be repeated")
}

func (f *evidenceFlags) read() (evidence []client.Evidence, err error) {
	for _, text := range f.pieces {
		evidence = append(evidence, parseEvidence(text))
	}
	for _, path := range f.files {
		attachment, err := f.attach(path)
		if err != nil {
			return nil, fmt.Errorf("--attach: %w", err)
		}
		evidence = append(evidence, attachment)
	}
	return evidence, nil
}

// attach reads a plain file as it is now. A pipe or an open descriptor gives its bytes only once, so its first answer is kept.
func (f *evidenceFlags) attach(path string) (client.Evidence, error) {
	if f.streams[path] == nil {
		info, err := os.Stat(path)
		if err != nil || info.Mode().IsRegular() && path != "/dev/stdin" && !strings.HasPrefix(path, "/dev/fd/") {
			return f.attachNow(path)
		}
		if f.streams == nil {
			f.streams = map[string]func() (client.Evidence, error){}
		}
		f.streams[path] = sync.OnceValues(func() (client.Evidence, error) { return f.attachNow(path) })
	}
	return f.streams[path]()
}

func (f *evidenceFlags) attachNow(path string) (client.Evidence, error) {
	file, err := os.Open(path)
	if err != nil {
		return client.Evidence{}, err
	}
	defer func() { _ = file.Close() }()
	return client.AttachWith(filepath.Base(path), file, f.store)
}

// store sends a large file once, however many logs it is attached to.
func (f *evidenceFlags) store(data []byte) error {
	hash := sha256.Sum256(data)
	if f.session == nil || f.stored[hash] {
		return nil
	} else if f.stored == nil {
		f.stored = map[[sha256.Size]byte]bool{}
	}
	_, err := f.session.node.PutArtifact(f.session.ctx, data)
	f.stored[hash] = err == nil
	return err
}
