package simulation

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"
)

var (
	rulesFlag = flag.Bool("rules", false, "switch off each of the protocol's rules, and see its scenario fail")
	traceFlag = flag.Uint64("trace", 0, "the product's trace, which -rules gives to the build with switches")
)

// rule is one rule of the protocol. Replacing old by off in file, where OFF is true, switches it off.
type rule struct{ name, scenario, file, old, off string }

func TestEachRuleHasAScenarioThatFailsWithoutIt(t *testing.T) {
	if !*rulesFlag {
		t.Skip("pass -rules")
	}
	dir := t.TempDir()
	build := exec.Command("go", "test", "-c", "-vet=off", "-overlay", overlayOfRules(t, dir), "-o", dir+"/", ".", "..")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	control := exec.Command(filepath.Join(dir, "simulation.test"), "-test.run", "^TestSwitchesChangeNothing", "-trace", fmt.Sprint(controlTrace(t)))
	if output, err := control.CombinedOutput(); err != nil {
		t.Fatalf("an edit changes the protocol while its rule is on, so any scenario may fail for that: %v\n%s", err, output)
	}
	for _, r := range rules {
		t.Run(r.name, func(t *testing.T) {
			t.Parallel()
			for _, program := range []string{"simulation.test", "mesh.test"} {
				run := exec.Command(filepath.Join(dir, program), "-test.failfast", "-test.timeout", "10m", "-test.run", "^Test"+r.scenario)
				run.Env = append(os.Environ(), "RULE_OFF="+r.name)
				if output, err := run.CombinedOutput(); err != nil {
					// A panic or a time-out shows only that the edit broke the code.
					if crash := regexp.MustCompile(`(?m)^(panic|fatal error): .*`).Find(output); crash != nil || !bytes.Contains(output, []byte("--- FAIL")) {
						t.Errorf("Test%s failed by no assertion of its own: %v: %s", r.scenario, err, crash)
					}
					return
				}
			}
			t.Errorf("Test%s passes without it", r.scenario)
		})
	}
}

func TestSwitchesChangeNothingWhileAllAreOn(t *testing.T) {
	if *traceFlag == 0 {
		t.Skip("-rules runs it")
	}
	if trace := controlTrace(t); trace != *traceFlag {
		t.Errorf("the trace is %x, and the product's is %x", trace, *traceFlag)
	}
}

func controlTrace(t *testing.T) uint64 {
	w := running(t, setup{nodes: 21, rate: 20, seed: 1})
	w.randomFaults(time.Minute)
	return w.trace
}

func TestEachRuleMatchesTheSource(t *testing.T) {
	overlayOfRules(t, t.TempDir())
}

// overlayOfRules writes the sources with a switch at every rule, and returns the name of their overlay.
func overlayOfRules(t *testing.T, dir string) string {
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	sources := map[string]string{}
	for _, r := range rules {
		file, err := filepath.Abs(filepath.Join("..", r.file))
		must(err)
		if sources[file] == "" {
			content, err := os.ReadFile(file)
			must(err)
			sources[file] = string(content)
			sources[filepath.Join(filepath.Dir(file), "rule_off.go")] = fmt.Sprintf(
				"package %s\nimport \"os\"\nvar ruleOff = os.Getenv(\"RULE_OFF\")\n", filepath.Base(filepath.Dir(file)))
		}
		if n := strings.Count(sources[file], r.old); n != 1 {
			t.Errorf("%s: %s has %q %d times", r.name, r.file, r.old, n)
			continue
		}
		off := strings.NewReplacer("OFF", "(ruleOff == "+strconv.Quote(r.name)+")", "OLD", r.old).Replace(r.off)
		sources[file] = strings.Replace(sources[file], r.old, off, 1)
	}
	replace := map[string]string{}
	for file, source := range sources {
		replace[file] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		must(os.WriteFile(replace[file], []byte(source), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must(err)
	must(os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
	return filepath.Join(dir, "overlay.json")
}
