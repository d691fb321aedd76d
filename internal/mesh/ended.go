package mesh

import (
	"context"
	"crypto/tls"
	"io"
	"time"

	"tallowreach.example/echomem/internal/mesh/wire"
)

// tellingTakes bounds what a caller whose key is superseded can cost.
const tellingTakes = time.Second

// tellSuperseded sends such a caller the record that ends its key, and heeds nothing that it sends. The machine never hears of it.
func (m *Mesh) tellSuperseded(secure *tls.Conn, proof []byte) {
	ctx, cancel := context.WithTimeout(m.ctx, tellingTakes)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = secure.NetConn().Close() })
	frame, _ := wire.Append(nil, &wire.Superseded{Record: proof}, nil) // only a fill can fail
	if _, err := secure.Write(frame); err == nil {
		_, _ = io.Copy(io.Discard, secure) // closing with its Hello unread would reset the connection, and could lose the frame
	}
}

// ended says why no peer will talk to this node, if that is so.
func (m *Mesh) ended() string {
	switch view := m.registry.View(); {
	case view.Admits(m.self.Enrolment()):
		return ""
	case view.NodeOf(m.self.Enrolment()).Revoked:
		return "its key has been revoked"
	}
	return "its key has been replaced; copy its new bundle over its folder, keep data/, and restart it"
}
