package cluster

import (
	"reflect"
	"strings"
	"testing"

	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/node"
)

const membersFile = "# name host agents\nrack1 rack1.lab.example fuzz-1 triage-1\n\nrack2\t[fd00::2]:9001\tfuzz-2 # new\nrack3 fd00::3 fuzz-3\n"

func TestMembersFileAsPeopleSaveIt(t *testing.T) {
	want := []Member{
		{Name: "rack1", API: "127.0.0.1:7400", Peer: "rack1.lab.example:7401", Agents: []string{"fuzz-1", "triage-1"}},
		{Name: "rack2", API: "127.0.0.1:9000", Peer: "[fd00::2]:9001", Agents: []string{"fuzz-2"}},
		{Name: "rack3", API: "127.0.0.1:7400", Peer: "[fd00::3]:7401", Agents: []string{"fuzz-3"}},
	}
	for _, text := range []string{membersFile, "\ufeff" + membersFile, strings.ReplaceAll(membersFile, "\n", " \r\n"), strings.TrimSpace(membersFile)} {
		if got, err := ParseMembers(strings.NewReader(text)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%q gave %+v, %v", text, got, err)
		}
	}
}

func TestBadMembersAreRefusedByCause(t *testing.T) {
	for text, cause := range map[string]string{
		"# nothing":                     "lists no node",
		"a h x\nb,h2,y":                 "line 2: want a node's name",
		"a h x\rb i y":                  "not CR alone",
		"a h x,y":                       `line 1: name "x,y"`,
		"../a h x":                      `line 1: name "../a"`,
		"a h:99999 x":                   "line 1: address",
		"NAME HOST AGENTS\na h x":       "line 1 looks like a header row",
		"a h x\nnode Host[:Port] agent": "line 2 looks like a header row",
		"\nknoten rechner agenten\na h.example x": "line 2 looks like a header row",
		"a LOCALHOST x\nb localhost y":            "address 127.0.0.1:7401 is listed twice",
		"a fd00::1 x\nb fd00:0::01 y":             "address [fd00::1]:7401 is listed twice",
		"a h x\nb h y":                            "address h:7401 is listed twice",
		"a h:7401 x\nb h:7402 y":                  "API of node b would be on port 7401",
		"a 127.0.0.1:7402 x\nb localhost y":       "API of node a would be on port 7401",
		"a h x\na i y":                            "node a is listed twice",
		"a h x\nb i x":                            "agent x is listed twice",
		"\n" + strings.Repeat("a", 1<<20):         "line 2: bufio.Scanner: token too long",
	} {
		members, err := ParseMembers(strings.NewReader(text))
		if err == nil {
			_, err = Found(t.TempDir(), members, identity.NewAuthority(), OneSite)
		}
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.20q gave %v, want %q", text, err, cause)
		}
	}
}

// FuzzMembers checks that whatever is read can be made into settings and records.
func FuzzMembers(f *testing.F) {
	f.Add(membersFile)
	f.Add("slot - agent")
	authority := identity.NewAuthority()
	f.Fuzz(func(t *testing.T, text string) {
		members, _ := ParseMembers(strings.NewReader(text))
		for _, m := range members {
			must(node.Settings{API: m.API, Peer: m.Peer}.File())
			if m.Peer != "" {
				must(must(authority.EnrolNode(m.Name)).Address(m.Peer, Node{Peer: m.Peer}.Host()))
			}
		}
	})
}
