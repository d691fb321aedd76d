package identity

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"tallowreach.example/echomem/claim"
)

// KeySuffix ends the name of each file that a Keyring reads.
const KeySuffix = ".key"

var (
	// ErrUnknownToken means that no agent on this node has the token, or that a
	// later enrolment has superseded it.
	ErrUnknownToken = errors.New("no agent on this node has this token")
	// ErrRevoked means that the token's enrolment is revoked.
	ErrRevoked = errors.New("this agent's enrolment is revoked")
)

// Keyring holds the keys of the agents on one node: a folder with a file for
// each. A file copied into the folder works at once. It is safe for concurrent use.
type Keyring struct {
	dir      string
	registry *Registry
	node     string
	// nodeKey, if set, is that node's.
	nodeKey atomic.Pointer[NodeKey]
	// byToken is keyed by a hash, so that a lookup's timing tells nothing of a token.
	byToken atomic.Pointer[map[[sha256.Size]byte]*AgentKey]
	guarded atomic.Pointer[guarded]

	mu            sync.Mutex // serialises Reload
	files         map[string]loadedKey
	operatorToken string
}

type loadedKey struct {
	info fs.FileInfo
	key  *AgentKey
}

// OpenKeyring reads the keys in dir that are enrolled for the named node. A file
// that it cannot use locks out no other agent, and Reload reports it.
func OpenKeyring(dir string, registry *Registry, node string) *Keyring {
	k := &Keyring{dir: dir, registry: registry, node: node}
	k.byToken.Store(&map[[sha256.Size]byte]*AgentKey{})
	k.guarded.Store(&guarded{})
	_ = k.Reload()
	return k
}

// EndWith makes every token end when the node's own key does.
func (k *Keyring) EndWith(self *NodeKey) { k.nodeKey.Store(self) }

// Lookup returns the key of the agent that has token, or ErrUnknownToken, ErrRevoked or ErrNodeReplaced.
func (k *Keyring) Lookup(token string) (*AgentKey, error) {
	hash := sha256.Sum256([]byte(token))
	key := (*k.byToken.Load())[hash]
	if key == nil {
		_ = k.Reload() // a bad file is not this caller's business: the node's own reloads log it
		if key = (*k.byToken.Load())[hash]; key == nil {
			return nil, ErrUnknownToken
		}
	}
	return k.current(key)
}

// Visitor is Lookup for an agent of another node, which has checked its token. The result has no private key.
func (k *Keyring) Visitor(id claim.EnrolmentID, node string) (*AgentKey, error) {
	enrolment := k.registry.View().byID[id]
	if enrolment == nil || enrolment.Kind != agentEnrolment || enrolment.Node != node {
		return nil, ErrUnknownToken
	}
	return k.current(&AgentKey{enrolledKey: enrolledKey{enrolment: enrolment}})
}

// current returns a key with the rights that it has now.
func (k *Keyring) current(key *AgentKey) (*AgentKey, error) {
	view := k.registry.Heard()
	revoked, readOnly := view.rights(key.enrolment)
	if revoked {
		return nil, ErrRevoked
	}
	if self := k.nodeKey.Load(); self != nil && !view.Admits(self.Enrolment()) {
		return nil, ErrNodeReplaced
	}
	if view.agents[key.Name()].id != key.Enrolment() {
		return nil, fmt.Errorf("%w: %s has been enrolled again", ErrUnknownToken, key.Name())
	}
	if readOnly && !key.ReadOnly() {
		return &AgentKey{enrolledKey: key.enrolledKey, Token: key.Token, inheritsReadOnly: true}, nil
	}
	return key, nil
}

// Reload makes the keyring match its folder, and adds new keys' enrolments to
// the registry. It leaves out, and reports, each file that it cannot use.
func (k *Keyring) Reload() error {
	k.mu.Lock()
	defer k.mu.Unlock()
	entries, err := os.ReadDir(k.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	files := make(map[string]loadedKey, len(entries))
	byToken := make(map[[sha256.Size]byte]*AgentKey, len(entries))
	var faults []error
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != KeySuffix {
			continue
		}
		path := filepath.Join(k.dir, entry.Name())
		loaded, err := k.load(path)
		if err != nil {
			faults = append(faults, err)
			continue
		}
		files[path] = loaded
		byToken[sha256.Sum256([]byte(loaded.key.Token))] = loaded.key
	}
	k.files = files
	k.guardTokens()
	k.byToken.Store(&byToken)
	return errors.Join(faults...)
}

// load reads a key file, unless it is unchanged since the last Reload.
func (k *Keyring) load(path string) (loadedKey, error) {
	const remedy = "if that file is damaged, `echomem enrol agent NAME --node NODE --replace` makes another"
	info, err := os.Stat(path)
	if err != nil {
		return loadedKey{}, err
	}
	if old, ok := k.files[path]; ok && os.SameFile(old.info, info) &&
		old.info.ModTime().Equal(info.ModTime()) && old.info.Size() == info.Size() {
		return old, nil
	}
	key, err := ReadAgentKey(path)
	if err != nil {
		return loadedKey{}, fmt.Errorf("%w; %s", err, remedy)
	}
	if key.enrolment.Node != k.node {
		return loadedKey{}, fmt.Errorf("%s: agent %q is enrolled on node %q, and this is %q", path, key.Name(), key.enrolment.Node, k.node)
	}
	if _, err := k.registry.Add(key.Record()); errors.Is(err, ErrBadRecord) {
		return loadedKey{}, fmt.Errorf("%s: %w; %s", path, err, remedy)
	} else if err != nil {
		return loadedKey{}, fmt.Errorf("%s: %w", path, err)
	}
	return loadedKey{info, key}, nil
}
