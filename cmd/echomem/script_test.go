package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"tallowreach.example/echomem/internal/cluster"
)

// scriptWait bounds each wait for real nodes, on a machine that may be busy.
const scriptWait = time.Minute

// TestMain puts this program on PATH as echomem, for scripts and for nodes.
func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){"echomem": func() { os.Exit(run()) }})
}

// TestScripts runs testdata/script. Beside testscript's own commands there are:
//
//	lab DIR NODES [INIT FLAGS]  make a lab, start it unless -stopped comes first, and act as n0000-a0
//	as AGENT                    set ECHOMEM_API and ECHOMEM_TOKEN
//	other AGENT                 set OTHER_API and ECHOMEM_OTHER_TOKEN
//	down NODE...                stop nodes
//	up [-nowait] NODE...        start nodes, and wait until they are ready
//	pick VARIABLE FIELD         take a field from the JSON on stdout
//	await PATTERN ARGS...       run echomem until its stdout matches
func TestScripts(t *testing.T) {
	testscript.Run(t, testscript.Params{
		Dir:                 "testdata/script",
		RequireExplicitExec: true,
		Setup: func(env *testscript.Env) error {
			env.Setenv("ECHOMEM_IMPORT_AS", "mine") // import-author.txtar goes without
			env.Values["lab"] = &scriptLab{running: map[string]*cluster.Process{}}
			return nil
		},
		Cmds: map[string]func(*testscript.TestScript, bool, []string){
			"lab":   labCommand((*scriptLab).found),
			"as":    labCommand((*scriptLab).actAs),
			"other": labCommand((*scriptLab).other),
			"down":  labCommand((*scriptLab).down),
			"up":    labCommand((*scriptLab).up),
			"pick":  pickField,
			"await": awaitOutput,
		},
	})
}

type scriptLab struct {
	cluster *cluster.Cluster
	running map[string]*cluster.Process
}

func labCommand(do func(*scriptLab, *testscript.TestScript, []string)) func(*testscript.TestScript, bool, []string) {
	return func(ts *testscript.TestScript, _ bool, args []string) {
		do(ts.Value("lab").(*scriptLab), ts, args)
	}
}

func (l *scriptLab) found(ts *testscript.TestScript, args []string) {
	start := args[0] != "-stopped"
	if !start {
		args = args[1:]
	}
	nodes, err := strconv.Atoi(args[1])
	ts.Check(err)
	port, release, err := cluster.ReservePorts(2 * nodes)
	ts.Check(err)
	ts.Defer(func() {
		if err := cluster.StopAll(slices.Collect(maps.Values(l.running))); err != nil {
			ts.Logf("%v", err)
		}
		release()
	})
	ts.Check(ts.Exec("echomem", append([]string{"cluster", "init", "--dir", args[0], "--nodes", args[1], "--port", strconv.Itoa(port)}, args[2:]...)...))
	l.cluster, err = cluster.Load(ts.MkAbs(args[0]))
	ts.Check(err)
	l.actAs(ts, []string{"n0000-a0"})
	if !start {
		return
	}
	var names []string
	for _, node := range l.cluster.Nodes {
		names = append(names, node.Name)
	}
	if i := slices.Index(args, "--authority"); i < 0 {
		l.up(ts, names)
	} else { // a lab that is made again would wait for a restore
		l.up(ts, append([]string{"-nowait"}, names...))
		awaitOutput(ts, false, []string{"catching_up", "status", "--json"})
		ts.Check(ts.Exec("echomem", "found", "--again", "--authority", args[i+1]))
	}
	for _, name := range slices.Backward(names) {
		l.actAs(ts, []string{name + "-a0"})
		awaitOutput(ts, false, []string{fmt.Sprintf(`"connected":%d,`, nodes), "status", "--json"})
		awaitOutput(ts, false, []string{`"state":"ready"`, "status", "--json"})
	}
}

func (l *scriptLab) find(ts *testscript.TestScript, name string) (node cluster.Node, token string) {
	for _, node := range l.cluster.Nodes {
		for _, agent := range node.Agents {
			if agent.Name == name || node.Name == name {
				return node, agent.Token
			}
		}
	}
	ts.Fatalf("the lab has no %s", name)
	return node, ""
}

func (l *scriptLab) actAs(ts *testscript.TestScript, args []string) {
	node, token := l.find(ts, args[0])
	ts.Setenv("ECHOMEM_API", node.API)
	ts.Setenv("ECHOMEM_TOKEN", token)
}

func (l *scriptLab) other(ts *testscript.TestScript, args []string) {
	node, token := l.find(ts, args[0])
	ts.Setenv("OTHER_API", node.API)
	ts.Setenv("ECHOMEM_OTHER_TOKEN", token)
}

func (l *scriptLab) down(ts *testscript.TestScript, names []string) {
	for _, name := range names {
		ts.Check(l.running[l.cluster.Dir+name].Stop())
		delete(l.running, l.cluster.Dir+name)
	}
}

func (l *scriptLab) up(ts *testscript.TestScript, args []string) {
	binary, err := exec.LookPath("echomem")
	ts.Check(err)
	var started []*cluster.Process
	for _, name := range args {
		if name != "-nowait" {
			node, _ := l.find(ts, name)
			l.running[l.cluster.Dir+name], err = l.cluster.Start(node, cluster.Launch{Binary: binary})
			ts.Check(err)
			started = append(started, l.running[l.cluster.Dir+name])
		}
	}
	if args[0] != "-nowait" {
		ctx, cancel := context.WithTimeout(context.Background(), scriptWait)
		defer cancel()
		ts.Check(cluster.WaitReady(ctx, started...))
	}
}

func pickField(ts *testscript.TestScript, _ bool, args []string) {
	var fields map[string]any
	ts.Check(json.NewDecoder(strings.NewReader(ts.ReadFile("stdout"))).Decode(&fields))
	if fields[args[1]] == nil {
		ts.Fatalf("stdout has no %q", args[1])
	}
	ts.Setenv(args[0], fmt.Sprint(fields[args[1]]))
}

func awaitOutput(ts *testscript.TestScript, _ bool, args []string) {
	pattern := regexp.MustCompile("(?m)" + args[0])
	for deadline := time.Now().Add(scriptWait); ; time.Sleep(100 * time.Millisecond) {
		err := ts.Exec("echomem", args[1:]...)
		if pattern.MatchString(ts.ReadFile("stdout")) {
			return
		}
		if time.Now().After(deadline) {
			ts.Fatalf("stdout never matched %s (last error: %v)", args[0], err)
		}
	}
}
