package importer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/tools/importer/crashlog"
	"tallowreach.example/echomem/internal/tools/importer/sarif"
)

// MostQuestions is how many of a log's faults are asked about.
const MostQuestions = 20

// Questions returns what to ask a node, to learn what is like a file: each fault of a crash log as an import would publish it, or else the text.
func Questions(file io.Reader, options Options) (questions []client.Example, warnings []string, err error) {
	options, file = options.withShared(), inUTF8(file)
	if options.Project, err = sarif.ProjectName(options.Project); err != nil {
		return nil, nil, err
	}
	head, err := io.ReadAll(io.LimitReader(file, claim.MaxBody+1))
	if err != nil {
		return nil, nil, err
	}
	log, err := crashlog.Read(io.MultiReader(bytes.NewReader(head), file), options.forLog())
	if errors.Is(err, crashlog.ErrNoReport) || errors.Is(err, crashlog.ErrLeftOut) {
		log = new(crashlog.Log)
	} else if err != nil {
		return nil, nil, err
	}
	for _, fault := range log.Faults {
		if fault.Err == nil {
			questions = append(questions, client.Example{Subject: cmp.Or(options.Project, client.AnyProject) + " " + fault.Name, Body: fault.Text})
		} else if len(warnings) < MostQuestions {
			warnings = append(warnings, fmt.Sprintf("line %d: %v", fault.Line, fault.Err))
		}
	}
	switch {
	case len(questions) > MostQuestions:
		return questions[:MostQuestions], append(warnings, fmt.Sprintf("only the first %d of its %d faults were compared", MostQuestions, len(questions))), nil
	case len(questions) > 0:
		return questions, warnings, nil
	case len(head) > claim.MaxBody:
		return nil, nil, fmt.Errorf("it has no crash that can be imported, and is too long for a text: the limit is %d KiB", claim.MaxBody>>10)
	}
	return []client.Example{{Body: strings.ToValidUTF8(string(head), "?")}}, warnings, nil
}

func (o *Options) forLog() crashlog.Options {
	return crashlog.Options{Project: o.Project, Own: o.Own, Library: o.Library, HasFile: o.HasFile}
}
