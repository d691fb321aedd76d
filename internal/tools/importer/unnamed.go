package importer

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pause"
)

// A claim that was signed below feature level 4 records no place unless that is its key. It is known by all that it says, among the agent's claims
// since the file changed. That is a guess, and the order of lines has a meaning. So once a line is new, so are the later ones in its finding.

// fileTick is how far behind a file's date may be, since systems date files by a coarse clock.
const fileTick = 10 * time.Millisecond

// unnamed is what it takes to match a file's lines with such claims.
type unnamed struct {
	since time.Time
	// placed counts the lines that are keyed by their places, and so would have shown an earlier import at any level.
	placed int
	// anew has the findings of the lines that are new.
	anew findingSet
}

// guessIfImported looks for the first lines of a file that has no better evidence.
func (e *earlier) guessIfImported(ctx context.Context, node *client.Client, lines []*parsed) error {
	for i := 0; i < min(len(lines), probes/2) && !e.imported && e.placed == 0; i++ {
		held, err := e.made.find(ctx, node, &lines[i].line, likenessOfLine(lines[i].item), e.since)
		if err != nil {
			return err
		}
		e.imported = held != nil
	}
	return nil
}

// takeLike returns a claim that says all that a line does, or nil. sent says that the line is known to have been sent before.
func (e *earlier) takeLike(ctx context.Context, node *client.Client, l *parsed, sent bool) (*madeClaim, error) {
	if l.isKeyedByPlace() || !e.imported && l.Kind != client.Resolve {
		return nil, nil
	}
	held, err := e.made.find(ctx, node, &l.line, likenessOfLine(l.item), e.since)
	if held == nil {
		return nil, err
	}
	isNew := !e.imported
	if e.imported && !sent {
		isNew, err = e.anew.mayHave(ctx, node, func() []claim.FindingID { return append(l.findings(), held.finding) })
	}
	// A retracted resolve outlasts the lines around it, and stays out even if those have expired and are new.
	if err != nil || isNew && (l.Kind != client.Resolve || !held.withdrawn) {
		return nil, err
	}
	held.taken = true
	return held, nil
}

// awaitChange returns a time by which a file had surely changed. It waits for that if it is near, so that this import is dated later.
func awaitChange(ctx context.Context, changed time.Time) (_ time.Time, err error) {
	if changed.Nanosecond() == 0 { // its file system keeps whole seconds
		changed = changed.Add(time.Second)
	}
	if changed = changed.Add(fileTick); time.Until(changed) < sameMoment {
		err = pause.For(ctx, time.Until(changed))
	}
	return changed, err
}

// likenessOfLine returns a digest of what a line says.
func likenessOfLine(item *Item) claim.Digest {
	var r client.Request
	if json.Unmarshal(item.Request, &r) != nil {
		return claim.Digest{}
	}
	for i := range r.Evidence {
		r.Evidence[i].SHA256 = strings.ToLower(r.Evidence[i].SHA256)
	}
	return likeness(client.Claim{
		Kind: r.Kind, Parents: r.Parents, About: r.About, Body: r.Body, Evidence: r.Evidence, Confidence: r.Confidence, BuiltAt: r.BuiltAt,
		Run: r.Run, Report: claim.DigestOf(r.Report).String(), Key: claim.DigestOf(r.Key).String(), Method: claim.NormalVerdict(r.Method),
	})
}

// likenessesOf returns those of the lines that could have made a claim.
func likenessesOf(c client.Claim) []claim.Digest {
	names := []claim.Digest{likeness(c)}
	if c.Kind == client.Resolve { // whose parent the node may have chosen
		c.Parents = nil
		names = append(names, likeness(c))
	}
	return names
}

func likeness(c client.Claim) claim.Digest {
	ids := func(list []string) []string {
		return slices.Compact(slices.Sorted(strings.FieldsSeq(strings.ToLower(strings.Join(list, " ")))))
	}
	confidence := -1.0
	if c.Confidence != nil {
		confidence = math.Round(*c.Confidence * claim.MaxConfidence)
	}
	key := cmp.Or(c.Key, claim.DigestOf(c.Run).String()) // which the import may have added
	return claim.DigestOf(fmt.Sprintf("%q %q %q %q %v %v", []string{string(c.Kind), c.Body, c.Run, c.Report, key, c.Method},
		ids(c.Parents), ids(c.About), c.Evidence, confidence, c.BuiltAt.UnixMicro()))
}
