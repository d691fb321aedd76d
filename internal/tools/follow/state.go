package follow

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	json "github.com/go-json-experiment/json/v1"

	"tallowreach.example/echomem/internal/disk"
)

const format = "echomem-follow 1"

// state says how far a follower has got.
type state struct {
	Format  string `json:"format"`
	EventID string `json:"event_id"`
	After   string `json:"after,omitempty"` // the list's cursor, until Listed
	Listed  bool   `json:"listed"`

	path string
	lock *os.File
}

// openState reads the file at path, if there is one, and keeps other followers from it.
func openState(path string) (s *state, err error) {
	s = &state{path: path}
	if path == "" {
		return s, nil
	}
	if s.path, err = disk.FollowLinks(path); err != nil {
		return nil, err
	}
	if s.lock, err = disk.LockBeside(s.path, "follower"); err != nil {
		return nil, err
	}
	saved, err := os.ReadFile(path)
	if err == nil && (json.Unmarshal(saved, s) != nil || s.Format != format || s.EventID == "") {
		err = fmt.Errorf("%s is not a state file of claims --follow", path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.close()
		return nil, err
	}
	s.Format = format
	return s, nil
}

func (s *state) save() error {
	line, err := json.Marshal(s)
	if err != nil || s.path == "" {
		return err
	}
	return disk.WriteAtomic(disk.OS, s.path, append(line, '\n'))
}

func (s *state) close() {
	if s.lock != nil {
		_ = s.lock.Close() // nothing was written to it
	}
}
