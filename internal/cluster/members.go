package cluster

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tallowreach.example/echomem/internal/identity"
)

// The defaults of a Plan.
const (
	DefaultAgentsPerNode = 5
	DefaultHost          = "127.0.0.1"
	DefaultPort          = 7400
)

const (
	maxPort   = 65535
	maxAgents = 100_000 // in one plan; each node holds every enrolment in memory
)

// Member is a node that is to be enrolled, with its agents.
type Member struct {
	Name string
	// API and Peer are HOST:PORT.
	API, Peer string
	Agents    []string
	// Zone is its site, if it has one.
	Zone string
	// Ephemeral is set for a node that may vanish. It may have no Peer until it runs.
	Ephemeral bool
}

// NoPeer stands for the address of an ephemeral node that is to be given one at each start.
const NoPeer = "-"

// NewMember places a node at HOST or HOST:PORT. Its API is on loopback, one port below.
func NewMember(name, peer string, agents []string) (Member, error) {
	if peer == NoPeer {
		m, err := NewMember(name, DefaultHost, agents)
		m.Peer = ""
		return m, err
	}
	host, port, err := net.SplitHostPort(peer)
	if err != nil {
		host, port = strings.Trim(peer, "[]"), strconv.Itoa(DefaultPort+1)
	}
	m := Member{Name: name, Peer: net.JoinHostPort(host, port), Agents: agents}
	if strings.Contains(host, ":") && net.ParseIP(host) == nil {
		return m, fmt.Errorf("address %q must be HOST or HOST:PORT", peer)
	}
	if err := identity.CheckAddress(m.Peer); err != nil {
		return m, err
	}
	for _, name := range append([]string{name}, agents...) {
		if err := identity.CheckName(name); err != nil {
			return m, err
		}
	}
	number, _ := strconv.Atoi(port) // CheckAddress has read it
	m.API = net.JoinHostPort(DefaultHost, strconv.Itoa(number-1))
	return m, nil
}

// Plan describes a lab of numbered nodes. A zero field other than Nodes takes its default.
type Plan struct {
	// Nodes are permanent. So many Ephemeral ones follow them.
	Nodes, Ephemeral int
	AgentsPerNode    int
	// Hosts get the nodes in turn.
	Hosts []string
	// Zones get the hosts in turn or, on one host, the nodes.
	Zones []string
	// Port is the first of 2*Nodes ports: each node's API, then its peer port.
	Port int
	// APIOnHosts puts each API on its node's host, in place of loopback.
	APIOnHosts bool
}

// Members names and places the plan's nodes.
func (p Plan) Members() ([]Member, error) {
	if p.AgentsPerNode == 0 {
		p.AgentsPerNode = DefaultAgentsPerNode
	}
	if len(p.Hosts) == 0 {
		p.Hosts = []string{DefaultHost}
	}
	if p.Port == 0 {
		p.Port = DefaultPort
	}
	permanent := p.Nodes
	p.Nodes += min(p.Ephemeral, maxPort)
	switch {
	case permanent < 1 || p.Ephemeral < 0 || p.AgentsPerNode < 1:
		return nil, errors.New("a lab needs at least one node, and a node at least one agent")
	case p.Port < 1 || max(permanent, p.Nodes) > (maxPort+1-p.Port)/2:
		return nil, fmt.Errorf("%d nodes need two ports each, which do not fit between %d and %d", p.Nodes, p.Port, maxPort)
	case len(p.Hosts) > 1 && len(p.Zones) > len(p.Hosts):
		return nil, fmt.Errorf("%d hosts cannot be in %d zones", len(p.Hosts), len(p.Zones))
	case p.AgentsPerNode > maxAgents/p.Nodes:
		return nil, fmt.Errorf("a plan can have at most %d agents", maxAgents)
	}
	members := make([]Member, p.Nodes)
	for i := range members {
		name := fmt.Sprintf("n%04d", i)
		agents := make([]string, p.AgentsPerNode)
		for j := range agents {
			agents[j] = fmt.Sprintf("%s-a%d", name, j)
		}
		host := strings.Trim(p.Hosts[i%len(p.Hosts)], " []")
		var err error
		if members[i], err = NewMember(name, net.JoinHostPort(host, strconv.Itoa(p.Port+2*i+1)), agents); err != nil {
			return nil, err
		}
		members[i].Zone, members[i].Ephemeral = p.zoneOf(i), i >= permanent
		if p.APIOnHosts {
			members[i].API = net.JoinHostPort(host, strconv.Itoa(p.Port+2*i))
		}
	}
	return members, nil
}

func (p Plan) zoneOf(node int) string {
	if len(p.Zones) == 0 {
		return ""
	}
	if len(p.Hosts) > 1 {
		node %= len(p.Hosts)
	}
	return strings.TrimSpace(p.Zones[node%len(p.Zones)])
}

// cutZone takes the first "zone=NAME" out of a line's fields.
func cutZone(fields []string) (zone string, rest []string) {
	for i, field := range fields {
		if zone, found := strings.CutPrefix(field, "zone="); found && zone != "" {
			return zone, slices.Delete(fields, i, i+1)
		}
	}
	return "", fields
}

// ParseMembers reads lines of the form "NAME HOST[:PORT] [zone=ZONE] AGENT...". A # starts a comment.
func ParseMembers(text io.Reader) ([]Member, error) {
	var members []Member
	lines := bufio.NewScanner(transform.NewReader(text, unicode.BOMOverride(transform.Nop)))
	var hosts []string // as written
	number, firstLine := 1, 0
	for ; lines.Scan(); number++ {
		if strings.Contains(strings.TrimSpace(lines.Text()), "\r") {
			return nil, fmt.Errorf("line %d: lines must end with LF or CRLF, not CR alone", number)
		}
		line, _, _ := strings.Cut(lines.Text(), "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		zone, fields := cutZone(fields)
		if len(fields) < 3 {
			return nil, fmt.Errorf("line %d: want a node's name, its HOST[:PORT] and at least one agent, with spaces between", number)
		}
		if hostHeading().MatchString(fields[1]) {
			return nil, headerError(number, fields[1])
		}
		member, err := NewMember(fields[0], fields[1], fields[2:])
		member.Zone = zone
		if err := cmp.Or(err, identity.CheckZone(zone)); err != nil {
			return nil, fmt.Errorf("line %d: %w", number, err)
		}
		members, hosts, firstLine = append(members, member), append(hosts, fields[1]), cmp.Or(firstLine, number)
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("line %d: %w", number, err)
	}
	if len(members) == 0 {
		return nil, errors.New("it lists no node")
	}
	if len(hosts) > 1 && isPlainWord(hosts[0]) && !slices.ContainsFunc(hosts[1:], isPlainWord) {
		return nil, headerError(firstLine, hosts[0])
	}
	return members, nil
}

// A header row would pass for a node. It shows by its second word, which is a
// usual heading, or the file's only host that has no dot, port or digit.
var hostHeading = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)^\W*(host|name|addr|address|ip|peer|machine|server|dns|fqdn|endpoint)([-_]?(name|addr|address))?(\W+port)?\W*$`)
})

func isPlainWord(host string) bool {
	return !strings.ContainsAny(host, ".:0123456789") && !isLoopback(host)
}

func headerError(line int, host string) error {
	return fmt.Errorf("line %d looks like a header row: delete it, or put # before it (if %q is a host, add its port, such as :%d)", line, host, DefaultPort+1)
}

// checkDistinct refuses a list in which a later entry would supersede an earlier one, or two nodes could not both start.
func checkDistinct(members []Member) error {
	seen := map[string]bool{}
	for _, m := range members {
		uses := []string{"node " + m.Name}
		if m.Peer != "" {
			uses = append(uses, "address "+normalAddress(m.Peer))
		}
		for _, agent := range m.Agents {
			uses = append(uses, "agent "+agent)
		}
		for _, use := range uses {
			if seen[use] {
				return fmt.Errorf("%s is listed twice", use)
			}
			seen[use] = true
		}
	}
	for _, m := range members {
		host, _, _ := net.SplitHostPort(m.Peer)
		apiHost, port, _ := net.SplitHostPort(m.API)
		// A node with a DNS name listens on every interface, and one with an IP address on that alone.
		if taken := normalAddress(net.JoinHostPort(host, port)); seen["address "+taken] &&
			(net.ParseIP(host) == nil || identity.NormalHost(host) == identity.NormalHost(apiHost)) {
			return fmt.Errorf("the API of node %s would be on port %s, where another node on %s listens for peers; put their ports two apart", m.Name, port, host)
		}
	}
	return nil
}
