package importer

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
)

// An Author is who ran the tool that made a file. A file and its copy have the same bytes, so only the importing agent can say.
type Author uint8

// The authors.
const (
	Unsaid Author = iota // no observation is published
	Mine                 // the importing agent, or one whose only reporter it is
	Copy                 // anybody else
)

// ErrUnsaid refuses an observation whose Author is Unsaid.
var ErrUnsaid = errors.New("nobody said who ran the tool")

var errNoCopy = errors.New("only an observation or a relay can be a copy: a conclusion, a retraction or a resolve would be signed as your own; if it is yours, import that line with --mine")

// SetAuthor takes what a user has said. ECHOMEM_IMPORT_AS and ECHOMEM_RUN stand in for what they have not.
// saidMine is nil unless the user has said whether they ran the tool.
func (o *Options) SetAuthor(saidMine *bool, copied bool) error {
	as, run := strings.TrimSpace(os.Getenv("ECHOMEM_IMPORT_AS")), strings.TrimSpace(os.Getenv("ECHOMEM_RUN"))
	mine := saidMine != nil && *saidMine || o.Run != ""
	switch {
	case mine && copied:
		return errors.New("copy says that somebody else ran the tool, so it goes with neither mine nor run")
	case mine:
		o.Author = Mine
	case copied, as == "copy":
		o.Author = Copy
	case as != "" && as != "mine":
		return fmt.Errorf("ECHOMEM_IMPORT_AS must be mine or copy, not %q", as)
	case saidMine != nil: // that they did not
	case as == "mine", run != "":
		o.Author, o.Run = Mine, run
	}
	return nil
}

// attributed gives the observations among some lines their author. It takes nil for no lines.
func attributed(lines iter.Seq2[Item, error], options *Options) iter.Seq2[Item, error] {
	if lines == nil {
		return nil
	}
	return func(yield func(Item, error) bool) {
		for item, err := range lines {
			if item.Request != nil {
				if item.Err = item.attribute(options); item.Err != nil {
					item.Request = nil
				}
			}
			if !yield(item, err) {
				return
			}
		}
	}
}

func (item *Item) attribute(options *Options) (err error) {
	var l struct {
		Kind client.Kind    `json:"kind"`
		Copy jsontext.Value `json:"copy"`
		Run  jsontext.Value `json:"run"`
	}
	switch {
	case json.Unmarshal(item.Request, &l) != nil: // the node refuses it
		return nil
	case options.Author == Copy && slices.Contains([]client.Kind{client.Derive, client.Retract, client.Resolve}, l.Kind):
		return errNoCopy
	case l.Kind != client.Observe, l.Copy.Kind() == 't':
		item.ends = l.Kind == client.Retract || l.Kind == client.Resolve
		return nil
	}
	item.testifies, item.named = options.Author != Copy, options.Run != ""
	// What a line meant under another author or run is another claim, though its file has not changed.
	if !item.place.IsZero() && (options.Author == Copy || item.named) {
		item.place = claim.DigestOf(item.place.String() + options.Run)
	}
	switch {
	case options.Author == Copy:
		item.Request, err = withMember(item.Request, "copy", true)
	case options.Author == Mine && isAbsentText(l.Run):
		item.added.run, item.speltRun, err = runsOfLine(item.Request)
		if item.named {
			item.added = label{run: options.Run, report: item.added.run}
		}
	}
	return err
}

// lineWithRun returns a line's request, with the run that the import gives one that has none.
func (item *Item) lineWithRun() (request RawRequest, err error) {
	if item.added.run == "" {
		return item.Request, nil
	}
	var l struct {
		Run    jsontext.Value `json:"run"`
		Report jsontext.Value `json:"report"`
	}
	if err = json.Unmarshal(item.Request, &l); err == nil {
		request, err = withText(item.Request, "run", l.Run, item.added.run)
	}
	if err == nil && item.added.report != "" {
		request, err = withText(request, "report", l.Report, item.added.report)
	}
	return request, err
}

// unsaidLines follows a file that has no author.
type unsaidLines struct{ refusedAny bool }

// refuse refuses the items of a round that would be observations, and the retractions and resolves after any.
// Those would come before the observations, once the file is imported again with an author.
func (u *unsaidLines) refuse(round []Item) {
	for i := range round {
		if item := &round[i]; item.Request != nil && (item.testifies || item.ends && u.refusedAny) {
			item.Request, item.Err, u.refusedAny = nil, ErrUnsaid, true
		}
	}
}
