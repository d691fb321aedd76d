package main

import (
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
)

// evidenceFlags holds -e and --attach.
type evidenceFlags struct {
	pieces, files []string
	streams       map[string]func() (client.Evidence, error) // by path
}

func (f *evidenceFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringArrayVarP(&f.pieces, "evidence", "e", nil, "URI, sha256:HEX or URI,sha256:HEX; may be repeated")
	cmd.Flags().StringArrayVar(&f.files, "attach", nil, "a `FILE` of up to 6,000 bytes, such as a crash's input, for others to fetch; may be repeated")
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
			return client.AttachFile(path)
		}
		if f.streams == nil {
			f.streams = map[string]func() (client.Evidence, error){}
		}
		f.streams[path] = sync.OnceValues(func() (client.Evidence, error) { return client.AttachFile(path) })
	}
	return f.streams[path]()
}
