package identity

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"io"
	"net"
	"testing"
)

// handshake connects two ends over loopback, and returns what each made of it.
func handshake(t *testing.T, client, server *tls.Config) (atServer tls.ConnectionState, clientErr, serverErr error) {
	t.Helper()
	listener := must(tls.Listen("tcp", "127.0.0.1:0", server))
	defer func() { _ = listener.Close() }()
	dialled := make(chan error)
	go func() {
		conn := tls.Client(must(net.Dial("tcp", listener.Addr().String())), client)
		_, err := io.ReadAll(conn)
		_ = conn.Close()
		dialled <- err
	}()
	conn := must(listener.Accept()).(*tls.Conn)
	serverErr = conn.Handshake()
	atServer = conn.ConnectionState()
	_ = conn.Close()
	return atServer, <-dialled, serverErr
}

func TestWhoGetsThroughTheHandshake(t *testing.T) {
	authority := NewAuthority()
	host, member := must(authority.EnrolNode("host")), must(authority.EnrolNode("member"))
	revoked, replaced := must(authority.EnrolNode("revoked")), must(authority.EnrolNode("replaced"))
	unseenButRevoked, agent := must(authority.EnrolNode("unseen")), must(authority.EnrolAgent("agent", "host"))
	records := [][]byte{
		host.Record(), member.Record(), revoked.Record(), replaced.Record(), agent.Record(),
		must(authority.RevokeNode("revoked")), must(authority.RevokeNode("unseen")), must(authority.EnrolNode("replaced")).Record(),
	}
	as := func(key *NodeKey) *TLS {
		registry := NewRegistry(authority.Public())
		must(registry.Add(records...))
		return must(NewTLS(registry, key))
	}

	for _, key := range []*NodeKey{member, must(authority.EnrolNode("newcomer"))} {
		server := as(host)
		state, clientErr, serverErr := handshake(t, as(key).Client("host"), server.Server())
		peer, err := server.Peer(state)
		if err := errors.Join(clientErr, serverErr, err); err != nil || peer.Name != key.Name() || state.Version != tls.VersionTLS13 {
			t.Errorf("%s was seen as %q: %v", key.Name(), peer.Name, err)
		}
	}

	borrowed := as(member)
	borrowed.certificate.PrivateKey = as(revoked).certificate.PrivateKey
	borrowed.sealed.PrivateKey = borrowed.certificate.PrivateKey
	for name, outsider := range map[string]*TLS{
		"revoked":                   as(revoked),
		"superseded":                as(replaced),
		"revoked before first seen": as(unseenButRevoked),
		"from another lab":          as(must(NewAuthority().EnrolNode("member"))),
		"an agent":                  as(&NodeKey{enrolledKey: agent.enrolledKey}),
		"another's enrolment":       as(&NodeKey{enrolledKey: enrolledKey{revoked.Key, member.enrolment}}),
		"another's certificate":     borrowed,
	} {
		heedless := outsider.Client("host")
		heedless.VerifyConnection = nil
		if _, _, err := handshake(t, heedless, as(host).Server()); err == nil {
			t.Errorf("%s: admitted as a client", name)
		}
		lenient := outsider.Server()
		lenient.VerifyConnection = nil
		uri := must(x509.ParseCertificate(outsider.certificate.Certificate[0])).URIs[0]
		claimed := must(decodeRecord(must(base64.RawURLEncoding.DecodeString(uri.Opaque)))).Name
		if _, clientErr, _ := handshake(t, as(host).Client(claimed), lenient); clientErr == nil {
			t.Errorf("%s: admitted as a server", name)
		}
	}

	if _, _, serverErr := handshake(t, &tls.Config{InsecureSkipVerify: true}, as(host).Server()); serverErr == nil {
		t.Error("a client with no certificate was admitted")
	}
	if _, clientErr, _ := handshake(t, as(member).Client("replaced"), as(host).Server()); !errors.Is(clientErr, ErrNotAdmitted) {
		t.Errorf("another node answering gave %v", clientErr)
	}
}

func TestACallerWithNoKeyIsShownNoRecord(t *testing.T) {
	authority := NewAuthority()
	host := must(authority.EnrolNode("the-host"))
	var shown []byte
	outsider := &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		shown = state.PeerCertificates[0].Raw
		return nil
	}}
	_, _, _ = handshake(t, outsider, must(NewTLS(NewRegistry(authority.Public()), host)).Server())
	for _, secret := range []string{host.Name(), string(host.Record()), base64.RawURLEncoding.EncodeToString(host.Record())} {
		if shown == nil || bytes.Contains(shown, []byte(secret)) {
			t.Errorf("the certificate is missing, or holds %.20q", secret)
		}
	}
}

func TestANodeWhoseKeyHasEndedIsToldThatAndNothingElse(t *testing.T) {
	authority := NewAuthority()
	host, revoked, replaced := must(authority.EnrolNode("host")), must(authority.EnrolNode("revoked")), must(authority.EnrolNode("replaced"))
	unseen, member := must(authority.EnrolNode("unseen")), must(authority.EnrolNode("member"))
	ends := map[*NodeKey][]byte{
		revoked: must(authority.RevokeNode("revoked")), unseen: must(authority.RevokeNode("unseen")), replaced: must(authority.EnrolNode("replaced")).Record(),
	}
	with := func(key *NodeKey, records ...[]byte) *TLS {
		registry := NewRegistry(authority.Public())
		must(registry.Add(append(records, key.Record())...))
		return must(NewTLS(registry, key))
	}
	server := with(host, revoked.Record(), replaced.Record(), ends[revoked], ends[unseen], ends[replaced], must(authority.EnrolNode("revoked")).Record())
	for key, end := range ends {
		caller := with(key, host.Record())
		for range 2 { // the first call may be the first that the listener hears of the key
			if _, clientErr, serverErr := handshake(t, caller.Client("host"), server.Server()); clientErr == nil || serverErr == nil {
				t.Errorf("%s got through: %v, %v", key.Name(), clientErr, serverErr)
			}
		}
		if view := caller.registry.View(); view.Admits(key.Enrolment()) || view.byID[idOf(end)] == nil || len(view.Records()) != 3 {
			t.Errorf("%s holds %d records, and takes itself for admitted: %v", key.Name(), len(view.Records()), view.Admits(key.Enrolment()))
		}
	}

	curious := with(member, host.Record())
	other := revoked.Enrolment()
	copy(curious.card, other[:])
	_, _, _ = handshake(t, curious.Client("host"), server.Server())
	if curious.registry.View().byID[idOf(ends[revoked])] != nil {
		t.Error("a caller was told of another's revocation")
	}
}
