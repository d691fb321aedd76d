package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
)

// evidenceFlags holds -e and --attach.
type evidenceFlags struct{ pieces, files []string }

func (f *evidenceFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().StringArrayVarP(&f.pieces, "evidence", "e", nil, "URI, sha256:HEX or URI,sha256:HEX; may be repeated")
	cmd.Flags().StringArrayVar(&f.files, "attach", nil, "a `FILE` of up to 6,000 bytes, such as a crash's input, for others to fetch; may be repeated")
}

func (f *evidenceFlags) read() (evidence []client.Evidence, err error) {
	for _, text := range f.pieces {
		evidence = append(evidence, parseEvidence(text))
	}
	for _, path := range f.files {
		attachment, err := client.AttachFile(path)
		if err != nil {
			return nil, fmt.Errorf("--attach: %w", err)
		}
		evidence = append(evidence, attachment)
	}
	return evidence, nil
}
