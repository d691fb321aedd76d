package follow

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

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

	path  string
	saved string // the EventID that the file has
	lock  *os.File
	// delivered says how far a batch has got. It is never flushed, and so is believed only during the mounting in which it was written.
	delivered *os.File
	mounting  uint64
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
	if err := s.openDelivered(); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

// deliveredLine has the mounting, the saved event id, and the id up to which claims have been delivered since.
const deliveredLine = "%d %s %s\n"

// openDelivered goes on from the middle of a batch, if the last follower was killed there. The claims that it had delivered may have expired since.
func (s *state) openDelivered() (err error) {
	if s.delivered, err = os.OpenFile(s.path+".printed", os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return err
	}
	s.saved = s.EventID
	s.mounting, _ = disk.Mounting(filepath.Dir(s.path))
	var mounting uint64
	var saved, reached string
	if _, err := fmt.Fscanf(s.delivered, deliveredLine, &mounting, &saved, &reached); err == nil && mounting != 0 && mounting == s.mounting && saved == s.EventID {
		s.EventID = reached
	}
	return nil
}

func (s *state) noteDelivered(eventID string) (err error) {
	if s.delivered != nil {
		_, err = s.delivered.WriteAt(fmt.Appendf(nil, deliveredLine, s.mounting, s.saved, eventID), 0)
	}
	return err
}

func (s *state) save() error {
	line, err := json.Marshal(s)
	if err != nil || s.path == "" {
		return err
	}
	if err := disk.WriteAtomic(disk.OS, s.path, append(line, '\n')); err != nil {
		return err
	}
	s.saved = s.EventID
	return s.delivered.Truncate(0)
}

func (s *state) close() {
	_ = s.delivered.Close() // it may be nil
	if s.lock != nil {
		_ = s.lock.Close() // nothing was written to it
	}
}
