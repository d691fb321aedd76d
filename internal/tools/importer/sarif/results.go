package sarif

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/severity"
)

// Options are what a user adds to a report. Each wins over what the report says.
type Options struct {
	Project    string   // spelt by ProjectName
	Roots      []string // the project's root, in each form in which the report may have it
	Rebases    []Rebase
	Sites      []string // the hosts whose paths are published, spelt by SiteName
	Body       Body
	Suppressed bool // take suppressed results too

	unmasked bool // leave logical names as stored findings may have them
}

// Body says what is published as a result's.
type Body int

const (
	// Description is its rule's, or else the rule's id. It is the default, since a message may quote a secret that reads as any word.
	Description Body = iota
	// Message is the result's own.
	Message
	// RuleID is its rule's id alone.
	RuleID
)

// A Result is one result of a report. With Skip or Err set, only Where counts.
type Result struct {
	Where    string // such as runs[0].results[3]
	Subject  string // the project, tool, rule and place
	Body     string // with secrets masked
	Tool     string
	Severity severity.Level
	Run      string
	Places   []Place
	Skip     Skip
	Err      error
	// FormerSubject is another under which a lab may hold the result, if there is one. It may show a secret.
	FormerSubject string

	suppressed bool // and readable, whether or not it is taken
	rule       resolvedRule
}

// A Place is a location of a result that lies in a file.
type Place struct {
	URI    string // with the position
	SHA256 string // of the file, in hex, if the report gives it
}

// Results returns every result in order, and warnings about the whole. A fault in
// one result is that result's Err. It is an error for all of them if a project or a
// root is unknown, since a guess would join different bugs or split one.
func (r *Report) Results(options Options) (results []Result, warnings []string, err error) {
	results, warnings, err = r.results(options)
	if err == nil && slices.ContainsFunc(results, func(r Result) bool { return strings.Contains(r.Subject, masked) }) {
		r.noteUnmasked(results, options)
	}
	return results, warnings, err
}

// noteUnmasked gives each result the FormerSubject that it has with no mask in its name.
func (r *Report) noteUnmasked(results []Result, options Options) {
	options.unmasked = true
	former, _, _ := r.results(options) // a report that was refused has no former subject
	for i, result := range former {
		if subject := cmp.Or(result.FormerSubject, result.Subject); subject != results[i].Subject {
			results[i].FormerSubject = subject
		}
	}
}

func (r *Report) results(options Options) (results []Result, warnings []string, err error) {
	rules, left, total := newRules(options), roomForText(r.size), 0
	for i := range r.runs {
		total += len(r.runs[i].Results)
	}
	results = make([]Result, total)
	ids, byTool, done := make([]identity, total), map[string][]*identity{}, 0
	for i := range r.runs {
		run := &r.runs[i]
		reader := runReader{
			run: run, files: newFiles(run, options.Project, rules), options: options, room: &left,
			tool: toolName(run.Tool.Driver.Name), secretRules: map[resolvedRule]bool{}, quoting: map[*rule]bool{},
		}
		present, err := reader.results(fmt.Sprintf("runs[%d]", i), results[done:][:len(run.Results)], ids[done:])
		if err != nil {
			return nil, nil, err
		}
		byTool[reader.tool], done = append(byTool[reader.tool], present...), done+len(run.Results)
		if run.failed() {
			warnings = append(warnings, fmt.Sprintf("runs[%d]: the tool did not finish, so results may be missing", i))
		}
	}
	for _, present := range byTool {
		separate(present)
	}
	for i := range results {
		results[i].Subject = ids[i].subject
	}
	if len(r.runs) > 1 {
		shareRuns(results)
	}
	for i := range results {
		results[i].hideHosts(options.Sites)
	}
	// A clean report has no locations to match, and must not fail a script.
	if unused := slices.Index(rules.rebased, false); unused >= 0 && len(results) > 0 {
		rule := options.Rebases[unused]
		return nil, nil, fmt.Errorf("--rebase %s=%s matches no location in the report", rule.From, rule.To)
	}
	if len(options.Roots) > 0 && !rules.rooted && rules.unrooted {
		warnings = append(warnings, "no location lies below --root, so the report's own root was used")
	}
	if rules.doubled != "" {
		warnings = append(warnings, fmt.Sprintf("locations that start with %s/ were taken to lie in a folder of that name inside the root; "+
			"if the tool ran in the folder above the root, give --rebase %[1]s= in place of --root", rules.doubled))
	}
	return results, warnings, nil
}

// shareRuns gives a finding that several runs report the first of their names, in order of
// name. With a name for each, importers of one file could each be the first with another.
// Runs that suppress it come last, so that taking those changes no name.
func shareRuns(results []Result) {
	first := map[string]*Result{}
	for i := range results {
		result := &results[i]
		if result.Skip != "" || result.Err != nil {
			continue
		}
		if best := first[result.Subject]; best == nil || best.suppressed && !result.suppressed || best.suppressed == result.suppressed && result.Run < best.Run {
			first[result.Subject] = result
		}
	}
	for i := range results {
		if best := first[results[i].Subject]; best != nil {
			results[i].Run = best.Run
		}
	}
}

var errNoProject = errors.New("the report does not say which repository or image was scanned; name it with --project NAME")

// A runReader reads the results of one run.
type runReader struct {
	run         *run
	files       *files
	options     Options
	tool        string
	secretRules map[resolvedRule]bool
	// quoting has the rules whose description is some result's message, as Cppcheck and gosec write them.
	quoting map[*rule]bool
	namer   runNamer
	room    *room
}

// results fills in results but for their subjects, and ids. It returns the ids that take part in ties.
func (r *runReader) results(where string, results []Result, ids []identity) (present []*identity, err error) {
	for i := range results {
		out := &results[i]
		out.Where = where + ".results[" + strconv.Itoa(i) + "]"
		res, err := r.run.result(i)
		if err != nil {
			out.Err = err
			continue
		}
		skip, skipErr := res.skip()
		first, err := r.read(res, out, &ids[i])
		if errors.Is(err, errRepeating) {
			return nil, err
		}
		// Suppressed results take part in ties, so that taking them renames no other.
		if err == nil && (skip == "" || skip == Suppressed) {
			present, out.suppressed = append(present, &ids[i]), skip == Suppressed
		}
		if skip != "" && (skip != Suppressed || !r.options.Suppressed) {
			out.Skip = skip
			continue
		}
		switch out.Err = cmp.Or(skipErr, err); {
		case out.Err != nil:
		case first.project == "":
			return nil, fmt.Errorf("%s: %w", out.Where, errors.Join(errNoProject, checkRoot(first)))
		case absolute(first.path):
			return nil, fmt.Errorf("%s: %w", out.Where, checkRoot(first))
		}
	}
	name := r.namer.name(r.run, r.tool)
	for i := range results {
		results[i].Run = name
		if rule := results[i].rule; r.quoting[rule.descriptor] {
			results[i].Body = rule.id
		}
	}
	return present, nil
}

func checkRoot(first spot) error {
	if !absolute(first.path) {
		return nil
	}
	return fmt.Errorf("%s lies below no known root; give the project's folder with --root DIR, or name a folder outside it with --rebase DIR=NAME", first.path)
}

// read fills in out's body and places, and id. It returns the location that the subject names.
func (r *runReader) read(res *result, out *Result, id *identity) (first spot, err error) {
	spots, spotsErr := r.files.spots(res.Locations, r.room)
	target, targetErr := r.files.find(res.AnalysisTarget)
	request, reportedRequest, requestErr := r.files.request(res.WebRequest)
	rule, ruleErr := r.run.ruleOf(res)
	if err := cmp.Or(spotsErr, targetErr, requestErr, ruleErr); err != nil {
		return first, err
	}
	message, err := res.Message.resolve(rule)
	if !r.room.take(len(message) + len(r.tool) + len(rule.id) + target.size() + len(r.files.project) + len(reportedRequest)) {
		return first, errRepeating
	}
	aboutSecret := r.findsSecrets(rule) || namesSecret(message)
	for i := range spots {
		spots[i].logical = r.files.rules.sites.logical(spots[i].logical, func(name string) string {
			if r.options.unmasked {
				return name
			}
			return publicName(name, aboutSecret)
		})
	}
	*id, first = identify(r.tool, rule.id, res, spots, target, request)
	for _, s := range spots {
		if place := (Place{s.path + s.position, s.sha256}); s.path != "" && len(out.Places) < claim.MaxEvidence && !slices.Contains(out.Places, place) {
			out.Places = append(out.Places, place)
		}
	}
	if res.BaselineState != "absent" { // which an earlier run found
		r.namer.add(rule.id, message, reportedRequest, spots, target)
	}
	if r.options.Body == Description {
		if own := strings.TrimSpace(res.Message.Text); own != "" && strings.Contains(rule.description(), own) {
			r.quoting[rule.descriptor] = true
		}
		out.rule, message = rule, cmp.Or(rule.description(), rule.id)
		if !r.room.take(len(message)) {
			return first, errRepeating
		}
	}
	out.Tool, out.Severity = r.tool, r.run.severityOf(res, rule)
	out.Body = r.body(message, res, rule, first.path, aboutSecret)
	return first, err
}

// body is what is published of a result's message, or of its rule's description.
func (r *runReader) body(message string, res *result, rule resolvedRule, path string, aboutSecret bool) string {
	if r.options.Body == RuleID || message == rule.id {
		return rule.id
	}
	text := redaction{text: message, public: []string{rule.id, sites(r.options.Sites).withoutDrawnLabels(path)}}
	text.hideAddresses(r.options.Sites)
	text.hideUnnamed()
	if !aboutSecret {
		return text.String()
	}
	text.hideValues(res)
	return maskOddWords(text.String(), text.public)
}

func (r *runReader) findsSecrets(rule resolvedRule) bool {
	finds, known := r.secretRules[rule]
	if !known {
		finds = findsSecrets(r.run.Tool.Driver.Name, rule)
		r.secretRules[rule] = finds
	}
	return finds
}
