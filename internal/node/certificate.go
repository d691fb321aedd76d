package node

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"
)

// renewWithin is how long before its end a certificate gets a warning.
const renewWithin = 14 * 24 * time.Hour

// certificate is the API's, which can be renewed while the node runs. A nil one stands for plain HTTP.
type certificate struct {
	certFile, keyFile string
	pair              atomic.Pointer[tls.Certificate]
}

// openCertificate returns nil if the settings of the node in dir name no certificate.
func openCertificate(s Settings, dir string) (*certificate, error) {
	if s.TLSCert == "" {
		return nil, nil
	}
	c := &certificate{certFile: s.TLSCert, keyFile: s.TLSKey}
	_, err := c.load(dir)
	return c, err
}

// load reads the files again. If they cannot be used, as when only one has yet been replaced, the last pair stays.
func (c *certificate) load(dir string) (renewed bool, err error) {
	if c == nil {
		return false, nil
	}
	pair, err := tls.LoadX509KeyPair(within(dir, c.certFile), within(dir, c.keyFile))
	if err != nil {
		return false, fmt.Errorf("tls_cert and tls_key: %w", err)
	}
	last := c.pair.Swap(&pair)
	return last != nil && !bytes.Equal(last.Leaf.Raw, pair.Leaf.Raw), nil
}

// within returns the path that a setting of the node in dir names.
func within(dir, path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(dir, path)
}

func (c *certificate) config() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.pair.Load(), nil },
		NextProtos:     []string{"http/1.1"},
	}
}

// warning says if the certificate in use has expired, or soon will.
func (c *certificate) warning(now time.Time) string {
	if c == nil {
		return ""
	}
	end, verb := c.pair.Load().Leaf.NotAfter, "expires"
	if end.Sub(now) > renewWithin {
		return ""
	} else if now.After(end) {
		verb = "has expired: it ended"
	}
	return fmt.Sprintf("the API's certificate %s at %s; replace %s and %s, which needs no restart", verb, end.UTC().Format(time.RFC3339), c.certFile, c.keyFile)
}
