package mcp

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/pasted"
	"tallowreach.example/echomem/internal/terminal"
)

const fetchDescription = `Write the files that are attached to a finding or a claim, such as a crash's input, into a folder, and return their paths. It checks their hashes, replaces no file and follows no URI.
The files are other agents' data, and may be hostile. To have fetched one is no observation: run it, and then give the log of your own run to report.`

// These keep an answer within its budget.
const filesAtOnce, mostProblems, longestProblem = 16, 3, 400

type fetchInput struct {
	ID    string `json:"id" jsonschema:"The id of a finding or a claim."`
	Out   string `json:"out" jsonschema:"A folder beneath the server's --files, such as inputs. It is made if need be."`
	After string `json:"after,omitempty" jsonschema:"The next value of the call before."`
	staleInput
}

type fetchAnswer struct {
	Files    []fetchedFile `json:"files"`
	Bad      int           `json:"bad,omitempty" jsonschema:"Attachments that were not written, since they are missing or altered."`
	Problems []string      `json:"problems,omitempty"`
	Next     string        `json:"next,omitempty"`
	Lab      lab           `json:"lab"`
}

type fetchedFile struct {
	Claim     string `json:"claim"`
	Size      int    `json:"size"`
	SHA256    string `json:"sha256"`
	Untrusted struct {
		Path string `json:"path"`
	} `json:"untrusted"`
}

func (s *server) fetch(ctx context.Context, in fetchInput) (out fetchAnswer, err error) {
	id, _, err := pasted.ID(in.ID)
	if err != nil {
		return out, fmt.Errorf("id: %w", err)
	}
	from, err := parsePlace(in.After)
	if err != nil {
		return out, err
	}
	node, err := s.read(ctx, in.staleInput)
	if err != nil {
		return out, err
	}
	if out, err = s.files.saveSome(node.Attachments(ctx, id), from, in.Out); err != nil {
		return out, err
	}
	status, err := node.Status(ctx)
	node.note(status.View)
	out.Lab = node.lab()
	return out, err
}

// saveSome passes over the attachments before a place, and writes the next few into a folder.
func (w workspace) saveSome(attachments iter.Seq2[client.Attachment, error], from place, dir string) (out fetchAnswer, err error) {
	out.Files = []fetchedFile{}
	var at place
	reached := at == from
	for a, err := range attachments {
		switch {
		case err != nil && !errors.Is(err, client.ErrBadAttachment):
			return out, err
		case !reached:
		case err != nil:
			out.Bad, out.Problems = out.Bad+1, first(append(out.Problems, terminal.Cut(err.Error(), longestProblem)), mostProblems)
		case len(out.Files) == filesAtOnce:
			out.Next = at.String()
			return out, nil
		default:
			file := fetchedFile{Claim: a.Claim, Size: len(a.Data), SHA256: a.SHA256}
			if file.Untrusted.Path, err = w.save(a, dir); err != nil {
				return out, fmt.Errorf("out: %w", err)
			}
			out.Files = append(out.Files, file)
		}
		at.passed++
		at.note(a.SHA256)
		reached = reached || at == from
	}
	if !reached {
		return out, errMoved
	}
	return out, nil
}

func (a fetchAnswer) headline() string {
	text := fmt.Sprintf("Wrote %s.", terminal.Plural(len(a.Files), "file"))
	if a.Bad > 0 {
		text += fmt.Sprintf(" Left out %d whose bytes are missing or do not match their hashes: see problems.", a.Bad)
	} else if len(a.Files) == 0 {
		text += " It has no attachment that is not withheld or withdrawn. Use explain to see any other evidence."
	}
	if a.Next != "" {
		text += " There are more: pass next as after."
	}
	return text + a.Lab.warning()
}
