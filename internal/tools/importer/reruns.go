package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/cache"
	"tallowreach.example/echomem/internal/tools/importer/crashlog"
)

// A panic that comes back after its fix may print the same numbers, and so have the run of a report from before. It is a rerun if its
// code is no older than the resolve, and its setting shows that it is none of the lab's reports of that run. It then has a second run,
// which all such reruns share until the next resolve. So they reopen the finding, and count once.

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
	claims cache.Map[resolvedFinding, []client.Claim]
}

type resolvedFinding struct {
	id string
	at int64
}

// find gives each rerun in a round its second run. The node must take stale answers.
func (r *reruns) find(ctx context.Context, node *client.Client, round []Item) error {
	for i := range round {
		item := &round[i]
		if item.Request == nil || item.observed == nil || item.named || item.observed.BuiltAt.IsZero() {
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
		if status := client.StatusCode(err); err != nil && status != http.StatusNotFound && status != http.StatusGone {
			return err
		}
		resolved := f.Joined().ResolvedAt
		if resolved.IsZero() || request.BuiltAt.Before(resolved) {
			continue
		}
		claims, err := r.claimsOf(ctx, node, resolvedFinding{id.String(), resolved.UnixMicro()})
		if err != nil {
			return err
		}
		second := runName(sha256.Sum256(fmt.Appendln(nil, run, "since", resolved.UnixMicro())))
		if r.isRerun(&request, second, resolved, claims) {
			item.fileRuns = append(item.fileRuns, second)
			if item.heldUnder[run] != "" {
				item.heldUnder[second] = item.heldUnder[run]
			}
			break
		}
	}
	return nil
}

// isRerun reports whether some claims have a request's run from before a resolve, and none of them can be of its report.
func (r *reruns) isRerun(request *client.Request, second string, resolved time.Time, claims []client.Claim) (anyOld bool) {
	run, setting, log := settingIn(request.Evidence)
	asReport := claim.DigestOf(run).String()
	for _, c := range claims {
		recorded, theirs, _ := settingIn(c.Evidence)
		old := cmp.Or(c.BuiltAt, c.At).Before(resolved)
		isOwnTry := !old && !c.Retracted && !c.Revoked && c.Agent == r.agent && (c.Run == run || c.Run == second)
		if isOwnTry || recorded != run && c.Run != run && c.Report != asReport {
			continue
		}
		if recorded != run {
			theirs = crashlog.Setting{}
			if len(c.Evidence) > 0 && c.Evidence[0].URI == logScheme+run { // so its body is of this report
				theirs = crashlog.SettingIn(c.Body)
			}
		}
		if !setting.Differs(theirs) || slices.ContainsFunc(c.Evidence, func(e client.Evidence) bool { return e.SHA256 == log }) {
			return false
		}
		anyOld = anyOld || old
	}
	return anyOld
}

// claimsOf returns a finding's first observations.
func (r *reruns) claimsOf(ctx context.Context, node *client.Client, finding resolvedFinding) ([]client.Claim, error) {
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
	for c, err := range node.AllClaims(ctx, client.ClaimQuery{Finding: finding.id, Limit: client.MaxLimit}) {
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
