package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/base64"
	"errors"
	"fmt"
	"math/big"
	"net/url"
	"time"
)

// enrolmentScheme marks the URI by which a certificate carries its node's enrolment.
const enrolmentScheme = "echomem-enrolment"

// ErrNotAdmitted means that a peer is not an enrolled, unrevoked node of this lab.
var ErrNotAdmitted = errors.New("peer not admitted")

// TLS makes the settings for mutual TLS 1.3 between nodes.
//
// A certificate is only an envelope for a node's key and enrolment. The
// handshake proves that the peer holds the key, and the authority's signature
// on the enrolment says whose it is. So there is no chain, and no expiry for a
// wrong clock to trip over.
type TLS struct {
	registry    *Registry
	certificate tls.Certificate
}

// NewTLS returns the settings of the node whose key is self.
func NewTLS(registry *Registry, self *NodeKey) (*TLS, error) {
	seed := self.Key.Seed()
	key := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: self.Name()},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		URIs:         []*url.URL{{Scheme: enrolmentScheme, Opaque: base64.RawURLEncoding.EncodeToString(self.Record())}},
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	return &TLS{registry, tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}}, nil
}

// Server returns settings that admit any enrolled, unrevoked node.
func (t *TLS) Server() *tls.Config {
	config := t.config(func(Node) error { return nil })
	config.ClientAuth = tls.RequireAnyClientCert
	return config
}

// Client returns settings that admit the named node alone.
func (t *TLS) Client(name string) *tls.Config {
	config := t.config(func(peer Node) error {
		if peer.Name != name {
			return fmt.Errorf("%w: %s answered in place of %s", ErrNotAdmitted, peer.Name, name)
		}
		return nil
	})
	config.InsecureSkipVerify = true // VerifyConnection takes the place of a chain
	return config
}

func (t *TLS) config(check func(Node) error) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{t.certificate},
		SessionTicketsDisabled: true,
		// Whole batches are read before use, so small first records only cost time.
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			peer, err := t.Peer(state)
			if err != nil {
				return err
			}
			return check(peer)
		},
	}
}

// Peer says which node is at the other end of a connection. It adds a
// newcomer's enrolment to the registry.
func (t *TLS) Peer(state tls.ConnectionState) (Node, error) {
	enrolment, err := enrolmentIn(state.PeerCertificates)
	if err == nil && t.registry.View().byID[enrolment.id] == nil {
		_, err = t.registry.Add(enrolment.encoded)
	}
	if err != nil {
		return Node{}, fmt.Errorf("%w: %w", ErrNotAdmitted, err)
	}
	view := t.registry.View()
	if !view.Admits(enrolment.id) {
		return Node{}, fmt.Errorf("%w: this key of %s is revoked or superseded", ErrNotAdmitted, enrolment.Name)
	}
	return view.node(enrolment), nil
}

// enrolmentIn returns the unverified node enrolment of a certificate's own key.
func enrolmentIn(chain []*x509.Certificate) (*record, error) {
	if len(chain) == 0 || len(chain[0].URIs) != 1 || chain[0].URIs[0].Scheme != enrolmentScheme {
		return nil, errors.New("its certificate carries no enrolment")
	}
	encoded, err := base64.RawURLEncoding.DecodeString(chain[0].URIs[0].Opaque)
	if err != nil {
		return nil, err
	}
	enrolment, err := decodeRecord(encoded)
	if err != nil {
		return nil, err
	}
	if enrolment.Kind != nodeEnrolment || !ed25519.PublicKey(enrolment.Key[:]).Equal(chain[0].PublicKey) {
		return nil, errors.New("the enrolment in its certificate is not that of its key as a node")
	}
	return enrolment, nil
}
