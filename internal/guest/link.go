package guest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
)

const (
	// MaxBody bounds the body of a passed request, and MaxReply that of its reply.
	MaxBody, MaxReply = 16 << 20, 32 << 20
	// maxFrame holds either in base64.
	maxFrame = 48 << 20
	// A peer at work sends an empty frame every beatEvery, so one that is silent for maxSilence is frozen or cut off.
	beatEvery, maxSilence = 500 * time.Millisecond, 3 * time.Second
	chunkBytes            = 64 << 10
)

// A link carries one call at a time. Each frame is a length of 4 bytes, and that much JSON.
type link struct {
	conn    net.Conn
	sending sync.Mutex
	usedAt  time.Time
}

func (l *link) close() { _ = l.conn.Close() }

// send writes a frame, which is empty for a nil value.
func (l *link) send(value any) error {
	frame := bytes.NewBuffer(make([]byte, 4, 1024))
	if value != nil {
		if err := json.MarshalWrite(frame, value); err != nil {
			return err
		}
	}
	binary.BigEndian.PutUint32(frame.Bytes(), uint32(frame.Len()-4))
	l.sending.Lock()
	defer l.sending.Unlock()
	for frame.Len() > 0 {
		_ = l.conn.SetWriteDeadline(time.Now().Add(maxSilence)) // the write reports a closed connection
		if _, err := l.conn.Write(frame.Next(chunkBytes)); err != nil {
			return err
		}
	}
	return nil
}

// receive reads the next frame that is not empty. The first must begin within a time.
func (l *link) receive(value any, within time.Duration) error {
	var size uint32
	for ; size == 0; within = maxSilence {
		_ = l.conn.SetReadDeadline(time.Now().Add(within))
		if err := binary.Read(l.conn, binary.BigEndian, &size); err != nil {
			return err
		}
	}
	if size > maxFrame {
		return fmt.Errorf("a frame of %d bytes", size)
	}
	var frame bytes.Buffer // it grows as bytes come, so a length alone costs nothing
	for frame.Len() < int(size) {
		_ = l.conn.SetReadDeadline(time.Now().Add(maxSilence))
		if _, err := io.CopyN(&frame, l.conn, int64(min(chunkBytes, int(size)-frame.Len()))); err != nil {
			return err
		}
	}
	return json.Unmarshal(frame.Bytes(), value)
}
