package importer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// A line with no run is given one from its content. Release 0.5.0 gave it none, and 0.6.0 hashed its times as they were spelt.
// Under today's run such a line would be a new sighting, so the import first looks for the claim that it may have become then.

// RespeltLevel is the feature level from which a line's run is the same however it is spelt. Below it, 0.6.0 may yet import the same bytes.
const RespeltLevel = 6

// runsOfLine names a line by its content, however that was saved. spelt is the name that 0.6.0 gave it, unless that is the same.
func runsOfLine(request RawRequest) (run, spelt string, err error) {
	content := jsontext.Value(slices.Clone(request))
	if err := content.Canonicalize(); err != nil {
		return "", "", err
	}
	var members map[string]jsontext.Value
	if err := json.Unmarshal(content, &members); err != nil {
		return "", "", err
	}
	dropEmpty(members)
	if spelt, err = runOfMembers(members); err != nil || !respell(members) {
		return spelt, "", err
	}
	run, err = runOfMembers(members)
	return run, spelt, err
}

func runOfMembers(members map[string]jsontext.Value) (string, error) {
	text, err := json.Marshal(members, json.Deterministic(true))
	return runName(sha256.Sum256(text)), err
}

// dropEmpty takes a member that is empty, such as "body":null, for one that is left out. It reports whether there was any.
func dropEmpty(members map[string]jsontext.Value) bool {
	before := len(members)
	maps.DeleteFunc(members, func(_ string, value jsontext.Value) bool { return isAbsentText(value) || string(value) == "[]" })
	return len(members) < before
}

// respell gives one spelling to the values that programs save in several, and reports whether any had another.
// What it cannot read is left for the node to refuse.
func respell(members map[string]jsontext.Value) (changed bool) {
	set := func(name string, value any) {
		if text, err := json.Marshal(value, json.Deterministic(true)); err == nil && string(text) != string(members[name]) {
			members[name], changed = text, true
		}
	}
	for _, name := range []string{"at", "default_at", "built_at"} {
		var text string
		if members[name] != nil && json.Unmarshal(members[name], &text) == nil {
			if at := timeOf(text); !at.IsZero() {
				set(name, at.UTC().Format(time.RFC3339Nano))
			}
		}
	}
	var evidence []map[string]jsontext.Value
	if members["evidence"] != nil && json.Unmarshal(members["evidence"], &evidence) == nil {
		for _, piece := range evidence {
			dropEmpty(piece)
		}
		set("evidence", evidence)
	}
	if members["copy"].Kind() == 'f' {
		delete(members, "copy")
		changed = true
	}
	return changed
}

// timeOf reads a line's time as the node does. It is zero for one that the node refuses.
func timeOf(text string) time.Time {
	at, err := client.ParseTime(text)
	if err != nil {
		return time.Time{}
	}
	return at.Truncate(time.Microsecond)
}

// ownTime returns the time that a line gives itself, or zero.
func (l *line) ownTime() time.Time {
	return timeOf(*cmp.Or(l.At, l.DefaultAt, new("")))
}

// recallRuns finds the lines of a round that an earlier release has imported.
func (k *keyer) recallRuns(ctx context.Context, node *client.Client, lines []*parsed) error {
	byFinding := map[claim.FindingID][]*parsed{}
	for _, l := range lines {
		if l.item.speltRun != "" || l.mayBeHeldBare() {
			for _, finding := range l.findings() {
				byFinding[finding] = append(byFinding[finding], l)
			}
		}
	}
	if len(byFinding) == 0 {
		return nil
	} else if err := k.awaitRefillIfOlder(ctx, node, lines[0].item.changed, always); err != nil {
		return err
	}
	findings := slices.Collect(maps.Keys(byFinding))
	held := make([]formerLines, len(findings))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(lookupsAtOnce)
	for i, finding := range findings {
		lookups.Go(func() error { return held[i].read(ctx, node, k.agent, queryFor(finding, byFinding[finding])) })
	}
	if err := lookups.Wait(); err != nil {
		return err
	}
	for i, finding := range findings {
		for _, l := range byFinding[finding] {
			held[i].recall(l, k.level)
		}
	}
	return nil
}

// mayBeHeldBare is false of an undated line, which is known by its place, and of one whose run the user has named.
func (l *parsed) mayBeHeldBare() bool {
	return l.item.added.run != "" && !l.item.named && !l.ownTime().IsZero()
}

// queryFor selects the claims of a finding that some lines could have become.
func queryFor(finding claim.FindingID, lines []*parsed) client.ClaimQuery {
	first, last := int64(claim.MaxAt), int64(0)
	for _, l := range lines {
		if at := l.ownTime(); at.IsZero() {
			first, last = min(first, timeOf(l.BuiltAt).UnixMicro()), claim.MaxAt
		} else {
			first, last = min(first, at.UnixMicro()), max(last, at.UnixMicro())
		}
	}
	query := client.ClaimQuery{Finding: finding.String(), Limit: client.MaxLimit}
	if first > 0 && first < claim.MaxAt {
		query.Since = time.UnixMicro(first)
	}
	if last+1 < claim.MaxAt {
		query.Until = time.UnixMicro(last + 1)
	}
	return query
}

// formerLines is what a finding holds that lines may have become.
type formerLines struct {
	// runs has the digests of all agents' runs and reports.
	runs map[string]bool
	// bare has the agent's own observations with no run, and whether each is withdrawn.
	bare map[bareLine]bool
}

// A bareLine has no likeness if its text is withheld.
type bareLine struct {
	at       int64
	likeness claim.Digest
}

func (f *formerLines) read(ctx context.Context, node *client.Client, agent string, query client.ClaimQuery) error {
	f.runs, f.bare = map[string]bool{}, map[bareLine]bool{}
	for c, err := range node.AllClaims(ctx, query) {
		switch {
		case isAbsent(err):
		case err != nil:
			return err
		case c.Kind != client.Observe:
		case c.Run != "":
			f.runs[claim.DigestOf(c.Run).String()], f.runs[c.Report] = true, true
		case c.Agent != agent, c.Copy, c.Revoked: // a new key may say again what a revoked one said
		case c.Withheld:
			f.bare[bareLine{at: c.At.UnixMicro()}] = c.Retracted
		default:
			f.bare[bareLine{c.At.UnixMicro(), likeness(c)}] = c.Retracted
		}
	}
	return nil
}

func (f *formerLines) has(run string) bool { return f.runs[claim.DigestOf(run).String()] }

// recall gives a line the run that it has in the finding, or skips it if the agent has it there with none.
func (f *formerLines) recall(l *parsed, level int) {
	item, name := l.item, &l.item.added.run
	if item.named {
		name = &item.added.report
	}
	keepsSpelling := level < RespeltLevel && !f.has(*name)
	if item.speltRun != "" && (keepsSpelling || f.has(item.speltRun)) {
		*name = item.speltRun
	}
	if len(f.bare) == 0 || !l.mayBeHeldBare() || f.has(item.added.run) {
		return
	}
	for _, like := range []claim.Digest{likenessOfLine(item), {}} {
		if withdrawn, held := f.bare[bareLine{l.ownTime().UnixMicro(), like}]; held {
			item.Request, item.Skip = nil, Repeated
			if withdrawn {
				item.Skip = Withdrawn
			}
		}
	}
}
