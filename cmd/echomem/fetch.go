package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/client"
)

func init() { commands = append(commands, newFetchCommand) }

type fetchedFile struct {
	Path   string `json:"path"`
	Name   string `json:"name"`
	Size   int    `json:"size"`
	SHA256 string `json:"sha256"`
	Claim  string `json:"claim"`
}

func newFetchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fetch CLAIM|FINDING --out DIR",
		Short: "Write the files that are attached to a claim or a finding",
		Long: "Write the files that are attached to a claim, or to those claims of a finding that are\n" +
			"not withdrawn, and print their paths. It checks their hashes, makes their names safe,\n" +
			"replaces no file and follows no URI. One that is missing or altered is named,\n" +
			"and the exit code is then 1.",
		Example: "  ./fuzz $(echomem fetch $finding --out inputs)",
		Args:    arguments(1, 1),
	}
	out := cmd.Flags().StringP("out", "o", "", "the `DIR` to write to, which is made if need be")
	return withReadSession(cmd, func(s *session, args []string) error {
		if *out == "" {
			return errors.New("--out: name the folder to write to")
		}
		id, _, err := s.anyID(args[0])
		if err != nil {
			return err
		}
		return s.fetch(id, *out)
	})
}

// fetch goes on past a bad attachment, so that one agent's cannot hide the others'.
func (s *session) fetch(id, dir string) (bad error) {
	files := []fetchedFile{}
	for a, err := range s.node.Attachments(s.ctx, id) {
		if errors.Is(err, client.ErrBadAttachment) {
			s.note("%v", err)
			bad = errors.New("what is named above was not written")
			continue
		} else if err != nil {
			return err
		}
		path, err := save(a, dir)
		if err != nil {
			return fmt.Errorf("--out: %w", err)
		}
		files = append(files, fetchedFile{path, a.Name, len(a.Data), a.SHA256, a.Claim})
	}
	view := s.view()
	return errors.Join(bad, s.answer(struct {
		Files []fetchedFile `json:"files"`
		client.View
	}{files, view}, view, func() {
		for _, file := range files {
			s.print("%s", file.Path)
		}
		if len(files) == 0 && bad == nil {
			s.note("It has no attachment that is not withheld or withdrawn. `echomem explain` shows any other evidence.")
		}
	}))
}

func save(a client.Attachment, dir string) (path string, err error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return "", err
	}
	name, err := a.Save(root)
	return filepath.Join(dir, name), errors.Join(err, root.Close())
}
