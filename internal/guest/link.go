package guest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
)

const (
	// MaxBody bounds the body of a passed request, and MaxReply that of a reply which the guest must hold whole.
	MaxBody, MaxReply = 16 << 20, 32 << 20
	// maxFrame holds a request in base64, or the claims that are sealed from it.
	maxFrame = 48 << 20
	// A peer sends an empty frame every beatEvery from when a request begins to arrive, so one that is silent for maxSilence is frozen or cut off.
	beatEvery, maxSilence = 500 * time.Millisecond, 3 * time.Second
	// patience bounds each wait that beats do not cover. What has been written may lie in buffers for long, on a narrow line.
	patience = 30 * time.Second
	// PartBytes is how much of a reply's body one frame carries.
	PartBytes = 64 << 10
)

// A link carries one call at a time. Each frame is a length of 4 bytes, and that much JSON.
type link struct {
	conn net.Conn
	// silence is how long one read may take.
	silence time.Duration
	sending sync.Mutex
	usedAt  time.Time
}

func (l *link) close() { _ = l.conn.Close() }

func (l *link) Read(p []byte) (int, error) {
	_ = l.conn.SetReadDeadline(time.Now().Add(l.silence)) // the read reports a closed connection
	return l.conn.Read(p)
}

func frameOf(value any) ([]byte, error) {
	frame := bytes.NewBuffer(make([]byte, 4, 1024))
	err := json.MarshalWrite(frame, value)
	binary.BigEndian.PutUint32(frame.Bytes(), uint32(frame.Len()-4))
	return frame.Bytes(), err
}

func (l *link) send(value any) error {
	frame, err := frameOf(value)
	if err != nil {
		return err
	}
	l.sending.Lock()
	defer l.sending.Unlock()
	return l.write(frame)
}

// beat sends an empty frame, unless another is being sent.
func (l *link) beat() error {
	if !l.sending.TryLock() {
		return nil
	}
	defer l.sending.Unlock()
	return l.write(make([]byte, 4))
}

func (l *link) write(frame []byte) error {
	for chunk := range slices.Chunk(frame, PartBytes) {
		_ = l.conn.SetWriteDeadline(time.Now().Add(patience))
		if _, err := l.conn.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

// receive reads the next frame that is not empty.
func (l *link) receive(value any) error {
	size, err := l.awaitFrame()
	if err != nil {
		return err
	}
	return l.readFrame(size, value)
}

func (l *link) awaitFrame() (size uint32, err error) {
	for size == 0 && err == nil {
		err = binary.Read(l, binary.BigEndian, &size)
	}
	return size, err
}

func (l *link) readFrame(size uint32, value any) error {
	if size > maxFrame {
		return fmt.Errorf("a frame of %d bytes", size)
	}
	var frame bytes.Buffer // it grows as bytes come, so a length alone costs nothing
	if _, err := io.CopyN(&frame, l, int64(size)); err != nil {
		return err
	}
	return json.Unmarshal(frame.Bytes(), value)
}
