package main

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"tallowreach.example/echomem/internal/cluster"
)

func TestMCPLeadsFromABorrowedConclusionToAbout(t *testing.T) {
	t.Parallel()
	node := startMCPLab(t, 1)[0]
	ann, bob := connectAgent(t, node, 0), connectAgent(t, node, 1)
	report := object{"subject": "CVE-1", "verdict": "crashes", "run": "job-1", "evidence": []object{{"uri": "ann/log"}}}
	bug := ann.call("observe", report, "Count 1")
	test := bob.call("observe", object{"subject": "patch", "verdict": "passes", "about": []any{bug["id"]}, "evidence": []object{{"uri": "bob/log"}}}, "Count 1")["id"]
	conclusion := object{"subject": "patch", "verdict": "fixes-it", "parents": []any{test, bug["id"]}}
	if borrowed := bob.call("derive", conclusion, "Count 0", "does not stand", "borrowed", "in `about`"); borrowed["stands"] != false {
		t.Errorf("derive gave %v", borrowed)
	}
	conclusion["parents"], conclusion["about"] = []any{test}, []any{"the bug"}
	bob.refused("derive", conclusion, "about: ", "not a whole id")
	conclusion["about"] = []any{bug["id"]}
	own := bob.call("derive", conclusion, "Count 1")["id"]
	if why := ann.call("explain", object{"id": own}, "Count 1"); dig(why, "claim", "about", 0) != bug["id"] || dig(why, "claim", "stands") != true {
		t.Errorf("explain gave %v", why)
	}
	bob.call("retract", object{"parent": test}, "Count 0")
	ann.call("explain", object{"id": own}, "Count 0", "claims that it rests on were withdrawn")
	if again := bob.call("derive", conclusion, "Count 0", "does not stand")["id"]; again != own {
		t.Errorf("a retry made %v beside %v", again, own)
	}

	report["evidence"] = []object{{"uri": "bob/copy"}}
	both := []any{bug["id"], bob.call("observe", report, "Count 1", "copy")["id"]}
	summary := ann.call("derive", object{"subject": "release", "verdict": "hold", "parents": both}, "Count 0")["id"]
	ann.call("explain", object{"id": summary}, "Count 0", "rests on 2 observers. Some of them reported the same run")

	listed, err := ann.session.ListTools(t.Context(), nil)
	must(t, err)
	if i := slices.IndexFunc(listed.Tools, func(tool *mcp.Tool) bool { return tool.Name == "retract" }); !*listed.Tools[i].Annotations.DestructiveHint {
		t.Error("retract says that it only adds")
	}
}

func TestMCPPassesOnTheNodesWarnings(t *testing.T) {
	t.Parallel()
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"connected": 1, "roster": 1, "warnings": ["its clock is slow"]}`, http.StatusOK)
	}))
	t.Cleanup(node.Close)
	agent := connectAgent(t, &cluster.Process{Node: cluster.Node{API: node.URL, Agents: []cluster.Agent{{Token: "token"}}}}, 0)
	for tool, arguments := range map[string]object{"search": {}, "relay": {"parent": "0000000000000001-0000000000000000000000000000000000000000000000000000000000000000"}} {
		if answer := agent.call(tool, arguments, "", "Warning, for the node's operator: its clock is slow."); dig(answer, "lab", "warnings", 0) == nil {
			t.Errorf("%s gave %v", tool, answer)
		}
	}
}
