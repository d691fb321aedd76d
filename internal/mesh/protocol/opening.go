package protocol

import (
	"errors"
	"slices"
	"time"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/mesh/wire"
)

// greet starts the opening exchange. No claim crosses a link before each end has the other's records.
func (m *Machine) greet(l *link) {
	l.connected, l.shared = true, m.roster.view
	m.send(l, &wire.Hello{Purpose: l.purpose, Ready: m.readiness.ready, Records: l.shared.Digest()})
}

// handleOpening deals with Hello, Summary and Records, and reports whether message was one that l's state allows.
func (m *Machine) handleOpening(l *link, message wire.Message) bool {
	switch msg := message.(type) {
	case *wire.Hello:
		return !l.greeted && m.onHello(l, msg)
	case *wire.Summary:
		return l.greeted && !l.summarised && !l.open && m.onSummary(l, msg)
	case *wire.Records:
		return (l.summarised || l.open) && m.onRecords(l, msg)
	}
	return false
}

func (m *Machine) onHello(l *link, hello *wire.Hello) bool {
	if !l.dialled {
		if hello.Purpose < wire.Tree || hello.Purpose > wire.Copy {
			return false
		}
		l.purpose = hello.Purpose
	}
	l.greeted, l.peerReady = true, hello.Ready
	if hello.Records == l.shared.Digest() {
		m.opened(l)
	} else {
		m.send(l, &wire.Summary{Buckets: m.roster.view.Summary()})
	}
	return true
}

func (m *Machine) onSummary(l *link, summary *wire.Summary) bool {
	records, err := m.roster.view.Differing(summary.Buckets)
	if err != nil {
		return false
	}
	l.summarised = true
	m.sendRecords(l, records)
	m.send(l, &wire.Records{Last: true})
	return true
}

// feedRecords sends the records that this node has gained since it last sent any on l.
func (m *Machine) feedRecords(l *link) {
	if l.shared != m.roster.view {
		m.sendRecords(l, m.roster.view.Since(l.shared))
	}
}

func (m *Machine) sendRecords(l *link, records [][]byte) {
	for chunk := range slices.Chunk(records, recordsPerFrame) {
		m.send(l, &wire.Records{Records: chunk})
	}
	l.shared = m.roster.view
}

// onRecords stores records. A link on which that fails is dropped, so any later answer on it shows that they are held.
func (m *Machine) onRecords(l *link, msg *wire.Records) bool {
	var err error
	m.workFor(l, func() { _, err = m.Registry.Add(msg.Records...) }, func() {
		m.followRoster()
		switch {
		case errors.Is(err, identity.ErrBadRecord):
			m.shun(l, err)
		case err != nil:
			if m.now.Sub(m.recordsWarnedAt) > time.Minute {
				m.Log.Warn("cannot store a peer's records", "peer", l.peer.Name, "error", err)
				m.recordsWarnedAt = m.now
			}
			m.drop(l, err.Error())
		case msg.Last && !l.open && !l.closed:
			m.opened(l)
		}
	})
	return len(msg.Records) <= recordsPerFrame
}

func (m *Machine) opened(l *link) {
	l.open = true
	m.feedRecords(l)
	switch {
	case l.purpose == wire.Tree && l.dialled:
		m.join(l)
	case l.forRepair():
		m.repairLinkOpened(l)
	case l.purpose == wire.Copy:
		m.retryConfirmations()
	}
	m.notePeerReady(l, l.peerReady)
}
