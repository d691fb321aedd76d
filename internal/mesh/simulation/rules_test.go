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

	"tallowreach.example/echomem/test/switches"
)

var (
	rulesFlag = flag.Bool("rules", false, "switch off each of the protocol's rules, and see its scenario fail")
	traceFlag = flag.Uint64("trace", 0, "the product's trace, which -rules gives to the build with switches")
)

// rule is one rule of the protocol, a line of its package's testdata/rules.jsonl. Replacing Old by Off in File
// switches it off where OFF is true. In Off, OLD stands for the text that is replaced.
type rule struct{ Name, Scenario, File, Old, Off string }

const moduleRoot = "../../.."

func rules(t *testing.T) (all []rule) {
	switches.Each(t, moduleRoot, "rules", func(dir string, r rule) {
		r.File = filepath.Join(moduleRoot, dir, r.File)
		all = append(all, r)
	})
	if len(all) == 0 {
		t.Fatal("no package lists a rule")
	}
	return all
}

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
	for _, r := range rules(t) {
		t.Run(r.Name, func(t *testing.T) {
			t.Parallel()
			for _, program := range []string{"simulation.test", "mesh.test"} {
				run := exec.Command(filepath.Join(dir, program), "-test.failfast", "-test.timeout", "10m", "-test.run", "^Test"+r.Scenario)
				if program == "simulation.test" {
					run.Args = append(run.Args, "-seed", fmt.Sprint(*seedFlag))
				}
				run.Env = append(os.Environ(), "RULE_OFF="+r.Name)
				if output, err := run.CombinedOutput(); err != nil {
					// A panic or a time-out shows only that the edit broke the code.
					if crash := regexp.MustCompile(`(?m)^(panic|fatal error): .*`).Find(output); crash != nil || !bytes.Contains(output, []byte("--- FAIL")) {
						t.Errorf("Test%s failed by no assertion of its own: %v: %s", r.Scenario, err, crash)
					}
					return
				}
			}
			t.Errorf("Test%s passes without it", r.Scenario)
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
	for _, r := range rules(t) {
		file, err := filepath.Abs(r.File)
		must(err)
		if sources[file] == "" {
			content, err := os.ReadFile(file)
			must(err)
			sources[file] = string(content)
			sources[filepath.Join(filepath.Dir(file), "rule_off.go")] = fmt.Sprintf(
				"package %s\nimport \"os\"\nvar ruleOff = os.Getenv(\"RULE_OFF\")\n", filepath.Base(filepath.Dir(file)))
		}
		if n := strings.Count(sources[file], r.Old); n != 1 {
			t.Errorf("%s: %s has %q %d times", r.Name, r.File, r.Old, n)
			continue
		}
		off := strings.NewReplacer("OFF", "(ruleOff == "+strconv.Quote(r.Name)+")", "OLD", r.Old).Replace(r.Off)
		sources[file] = strings.Replace(sources[file], r.Old, off, 1)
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
