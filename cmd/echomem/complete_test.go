package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"tallowreach.example/echomem/client"
)

func TestOnlyPlainWordsAreOffered(t *testing.T) {
	plain := []string{"CVE-2031-0042", "git.example/org/png@v1.2+x:a_b", "漏洞"}
	texts := slices.Concat(plain, []string{"--api=x", "=ls", "~root", "%self", "a\u3164b", ""})
	for _, mark := range " \t\n;|&()<>$`'\"\\*?[]{}!#^,=“" {
		texts = append(texts, "a"+string(mark)+"b")
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		var findings []client.Finding
		for _, text := range texts {
			findings = append(findings, client.Finding{Subject: text, Verdict: text})
		}
		_ = json.NewEncoder(w).Encode(object{"findings": findings})
	}))
	defer node.Close()
	t.Setenv("ECHOMEM_API", node.URL)
	t.Setenv("ECHOMEM_TOKEN", "token")
	root := newRootCommand()
	root.SetContext(t.Context())
	for _, args := range [][]string{nil, {"CVE-2031-0042"}} {
		var offers []string
		for try := 0; offers == nil && try < 30; try++ { // completion gives a slow node up
			offers, _ = completeStatement(root, args, "")
		}
		if !slices.Equal(offers, plain) {
			t.Errorf("after %q, got %q, want %q", args, offers, plain)
		}
	}
}

func TestFishDoesNotEvaluateTheWordsOnTheLine(t *testing.T) {
	var script strings.Builder
	root := newRootCommand()
	root.SetOut(&script)
	root.SetArgs([]string{"completion", "fish"})
	must(t, root.Execute())
	// The program is a function, which offers the subject that it was given.
	fish := exec.CommandContext(t.Context(), "fish", "--no-config", "-c", `
		function echomem; printf '%s\n:4\n' "got $argv[3]"; end
		eval $argv[1]
		complete --do-complete "echomem findings 'a;echo ran (echo too)' "`, script.String())
	fish.Env = append(fish.Environ(), "HOME="+t.TempDir())
	if out, err := fish.CombinedOutput(); err != nil || string(out) != "got a;echo ran (echo too)\n" {
		t.Errorf("got %q, %v", out, err)
	}
}
