package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cache"
	"tallowreach.example/echomem/internal/tools/importer/crashlog"
)

// A panic that comes back after its fix may print the same numbers, and so have the run of a report from before. It is a rerun if its
// code is newer than such a report, and its setting shows that it is none of them. It then has a second run, named by that setting.
// So it reopens the finding, whether or not the resolve has come yet, and its copies count once.

// settingScheme starts the URI of the evidence that has a log's hash. The run and the lines follow.
const settingScheme = "setting:"

func settingURI(fault *crashlog.Fault) string {
	if fault.Setting == nil {
		return ""
	}
	return fmt.Sprintf("%s%x/%s", settingScheme, fault.LastRun, strings.Join(fault.Setting.Lines, ","))
}

// settingIn returns the run and the setting that some evidence gives, and the hash of their log. The run is "" if it gives none.
func settingIn(evidence []client.Evidence) (run string, setting crashlog.Setting, log string) {
	for _, e := range evidence {
		text, found := strings.CutPrefix(e.URI, settingScheme)
		if parts := strings.Split(text, "/"); found && len(parts) == 2 {
			lines := strings.FieldsFunc(parts[1], func(r rune) bool { return r == ',' })
			return "sha256:" + parts[0], crashlog.Setting{Lines: lines}, e.SHA256
		}
	}
	return "", setting, ""
}

// reruns finds those of an import.
type reruns struct {
	agent  string
	claims cache.Map[claim.FindingID, []client.Claim]
}

// find gives each rerun in a round its second run. The node must take stale answers.
func (r *reruns) find(ctx context.Context, node *client.Client, round []Item) error {
	for i := range round {
		item := &round[i]
		if item.Request == nil || item.observed == nil || item.observed.BuiltAt.IsZero() && !item.named {
			continue
		}
		if run, _, _ := settingIn(item.observed.Evidence); slices.Contains(item.fileRuns, run) {
			if err := r.judge(ctx, node, item, run); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *reruns) judge(ctx context.Context, node *client.Client, item *Item, run string) error {
	request := *item.observed
	request.Subject = cmp.Or(item.heldUnder[run], request.Subject)
	for _, id := range findingsOf(&request) {
		f, err := node.FindingNumbers(ctx, id.String())
		if isAbsent(err) {
			continue
		} else if err != nil {
			return err
		}
		claims, err := r.claimsOf(ctx, node, id)
		if err != nil {
			return err
		}
		if second := r.secondRun(&request, item.named, f.Joined().ResolvedAt, claims); second != "" {
			item.fileRuns = append(item.fileRuns, second)
			if item.heldUnder[run] != "" {
				item.heldUnder[second] = item.heldUnder[run]
			}
			break
		}
	}
	return nil
}

// secondRun returns a request's, or "". It has one if some claims have that already, or have its run from older code and none can be of its report.
// Under a run that the user has named, it only ties copies to that, so any code will do.
func (r *reruns) secondRun(request *client.Request, named bool, resolved time.Time, claims []client.Claim) string {
	run, setting, log := settingIn(request.Evidence)
	second := runName(sha256.Sum256(fmt.Appendln(nil, run, "at", setting.Lines)))
	if slices.ContainsFunc(claims, naming(second)) {
		return second
	}
	names, anyOlder := naming(run), false
	for _, c := range claims {
		isOwnTry := c.Agent == r.agent && c.Run == run && c.BuiltAt.UnixMicro() == request.BuiltAt.UnixMicro() && !c.Retracted && !c.Revoked
		theirs := settingsOf(c, run)
		if isOwnTry || theirs == nil && !names(c) {
			continue
		}
		if theirs == nil || slices.ContainsFunc(theirs, func(s crashlog.Setting) bool { return !setting.Differs(s) }) ||
			slices.ContainsFunc(c.Evidence, func(e client.Evidence) bool { return e.SHA256 == log }) {
			return ""
		}
		anyOlder = anyOlder || named || isNewer(request.BuiltAt, c, resolved)
	}
	if !anyOlder {
		return ""
	}
	return second
}

// naming returns a test of whether a claim has a name as its run or its report.
func naming(name string) func(client.Claim) bool {
	asReport := claim.DigestOf(name).String()
	return func(c client.Claim) bool { return c.Run == name || c.Report == asReport }
}

// settingsOf returns those that a claim shows for a run: of its log's last report, and of its first.
func settingsOf(c client.Claim, run string) (settings []crashlog.Setting) {
	if recorded, setting, _ := settingIn(c.Evidence); recorded == run {
		settings = append(settings, setting)
	}
	if len(c.Evidence) > 0 && c.Evidence[0].URI == logScheme+run && c.Body != "" {
		settings = append(settings, crashlog.SettingIn(c.Body))
	}
	return settings
}

// isNewer reports whether code was built after a claim was made, or a resolve lies between them. Another built_at alone
// would not do: agents that race through one folder each give their own, and would each be first with some run.
func isNewer(built time.Time, c client.Claim, resolved time.Time) bool {
	return built.After(c.At) || cmp.Or(c.BuiltAt, c.At).Before(resolved) && !built.Before(resolved)
}

// claimsOf returns a finding's first observations.
func (r *reruns) claimsOf(ctx context.Context, node *client.Client, finding claim.FindingID) ([]client.Claim, error) {
	const mostClaims, mostFindings = 20_000, 8
	claims, known := r.claims[finding]
	if known {
		return claims, nil
	}
	status, err := node.Status(ctx)
	if err != nil {
		return nil, err
	}
	r.agent = status.Agent
	for c, err := range node.AllClaims(ctx, client.ClaimQuery{Finding: finding.String(), Limit: client.MaxLimit}) {
		if err != nil {
			return nil, err
		} else if len(claims) == mostClaims {
			break
		} else if c.Kind == client.Observe {
			claims = append(claims, c)
		}
	}
	r.claims.Put(finding, claims, mostFindings)
	return claims, nil
}
