package identity

import (
	"errors"
	"fmt"
	"os"

	json "github.com/go-json-experiment/json/v1"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/claim/sig"
	"tallowreach.example/echomem/internal/release"
)

// enrolledKey is a private key with the record that enrols it.
type enrolledKey struct {
	Key       *sig.PrivateKey
	enrolment *record
}

// Name returns the enrolled name.
func (k enrolledKey) Name() string { return k.enrolment.Name }

// Enrolment returns the enrolment's id.
func (k enrolledKey) Enrolment() claim.EnrolmentID { return k.enrolment.id }

// Record returns the enrolment, for Registry.Add.
func (k enrolledKey) Record() []byte { return k.enrolment.encoded }

// NodeKey is what a node proves itself to peers with.
type NodeKey struct {
	enrolledKey
	// Zone goes with each address that the key signs. It is a setting, and no part of the key's file.
	Zone string
}

// AgentKey is what a node signs an agent's claims with, when shown Token.
type AgentKey struct {
	enrolledKey
	Token string
	// inheritsReadOnly is set by a Keyring, for a founder whose name was read-only in the lab before.
	inheritsReadOnly bool
}

// Curator reports whether a link holds on the agent's word alone.
func (k *AgentKey) Curator() bool { return k.enrolment.Curator }

// Node names the node on which the agent is enrolled.
func (k *AgentKey) Node() string { return k.enrolment.Node }

// ReadOnly reports whether the agent may only read.
func (k *AgentKey) ReadOnly() bool { return k.enrolment.ReadOnly || k.inheritsReadOnly }

// Address returns a record that announces where a founder listens. A running
// node uses Registry.Announce, which also follows its earlier announcements.
func (k *NodeKey) Address(hostPort, host string) ([]byte, error) {
	return k.address(statement{Address: hostPort, Host: host})
}

// AddressAfter is Address for a key that takes over from a node, and has yet to run. Its machine still has that node's release.
func (k *NodeKey) AddressAfter(before Node, hostPort, host string, joining bool) ([]byte, error) {
	return k.addressAs(statement{Address: hostPort, Host: host, Joining: joining, Release: before.Release, Level: uint16(before.Level)})
}

// address signs s as an address that is issued after s.Issued.
func (k *NodeKey) address(s statement) ([]byte, error) {
	s.Release, s.Level = release.Version(), release.Level
	return k.addressAs(s)
}

func (k *NodeKey) addressAs(s statement) ([]byte, error) {
	s.Lab, s.Kind, s.Issued, s.Enrolment = k.enrolment.Lab, address, issueAfter(s.Issued), k.Enrolment()
	s.Zone = k.Zone
	return seal(s, k.Key)
}

// keyFile is the JSON form of all three kinds of key.
type keyFile struct {
	Version   int    `json:"version"`
	Role      string `json:"role"`
	Token     string `json:"token,omitempty"`
	Seed      []byte `json:"seed"`
	Enrolment []byte `json:"enrolment,omitempty"`
}

const (
	authorityRole = "authority"
	nodeRole      = "node"
	agentRole     = "agent"
)

// File returns the content of the authority's key file.
func (a *Authority) File() []byte { return keyFile{Role: authorityRole}.encode(a.key) }

// File returns the content of the node's key file.
func (k *NodeKey) File() []byte { return keyFile{Role: nodeRole, Enrolment: k.Record()}.encode(k.Key) }

// File returns the content of the agent's key file.
func (k *AgentKey) File() []byte {
	return keyFile{Role: agentRole, Token: k.Token, Enrolment: k.Record()}.encode(k.Key)
}

func (f keyFile) encode(key *sig.PrivateKey) []byte {
	seed := key.Seed()
	f.Version, f.Seed = formatVersion, seed[:]
	content, _ := json.MarshalIndent(f, "", "  ") // numbers, strings and bytes always encode
	return append(content, '\n')
}

// ReadAuthority reads the authority's key file.
func ReadAuthority(path string) (*Authority, error) { return readKey(path, parseAuthority) }

// ReadNodeKey reads a node's key file.
func ReadNodeKey(path string) (*NodeKey, error) { return readKey(path, parseNodeKey) }

// ReadAgentKey reads an agent's key file.
func ReadAgentKey(path string) (*AgentKey, error) { return readKey(path, parseAgentKey) }

func readKey[K any](path string, parse func([]byte) (*K, error)) (*K, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	key, err := parse(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return key, nil
}

func parseAuthority(content []byte) (*Authority, error) {
	_, key, err := parseKeyFile(content, authorityRole)
	return &Authority{key: key}, err
}

func parseNodeKey(content []byte) (*NodeKey, error) {
	_, key, err := parseEnrolledKey(content, nodeRole, nodeEnrolment)
	return &NodeKey{enrolledKey: key}, err
}

func parseAgentKey(content []byte) (*AgentKey, error) {
	file, key, err := parseEnrolledKey(content, agentRole, agentEnrolment)
	if err == nil && file.Token == "" {
		err = errors.New("it has no token")
	}
	return &AgentKey{enrolledKey: key, Token: file.Token}, err
}

func parseEnrolledKey(content []byte, role string, k kind) (keyFile, enrolledKey, error) {
	file, key, err := parseKeyFile(content, role)
	if err != nil {
		return file, enrolledKey{}, err
	}
	enrolment, err := decodeRecord(file.Enrolment)
	if err == nil && (enrolment.Kind != k || enrolment.Key != key.Public()) {
		err = errors.New("its enrolment is for another key")
	}
	return file, enrolledKey{Key: key, enrolment: enrolment}, err
}

func parseKeyFile(content []byte, role string) (keyFile, *sig.PrivateKey, error) {
	var file keyFile
	switch err := json.Unmarshal(content, &file); {
	case err != nil:
		return file, nil, fmt.Errorf("not a key file: %w", err)
	case file.Role == "":
		return file, nil, errors.New("not a key file: it names no role")
	case file.Version != formatVersion:
		return file, nil, fmt.Errorf("key file version %d is unknown", file.Version)
	case file.Role != role:
		return file, nil, fmt.Errorf("this key's role is %q, and %q is needed", file.Role, role)
	case len(file.Seed) != 32:
		return file, nil, errors.New("its seed is not 32 bytes")
	}
	return file, sig.NewPrivateKey([32]byte(file.Seed)), nil
}
