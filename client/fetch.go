package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"strings"
	"unicode"
)

// Attachments yields the files of a claim, or of those claims of a finding that are not withdrawn, each content once.
// It checks their hashes, and follows no URI. It goes on after an ErrBadAttachment, and ends at any other error.
func (c *Client) Attachments(ctx context.Context, id string) iter.Seq2[Attachment, error] {
	return func(yield func(Attachment, error) bool) {
		got, files := map[string]bool{}, opener{Client: c}
		wanted := func(e Evidence) bool { return e.IsAttachment() && !got[e.SHA256] }
		for carrier, err := range c.carriers(ctx, id, wanted) {
			if err != nil {
				yield(Attachment{}, err)
				return
			}
			for _, e := range carrier.Evidence {
				if !wanted(e) {
					continue
				}
				a, err := files.open(ctx, carrier.ID, e)
				got[e.SHA256] = err == nil
				if failed := err != nil && !errors.Is(err, ErrBadAttachment); !yield(a, err) || failed {
					return
				}
			}
		}
	}
}

// carriers yields the claim with an id, or a finding's claims that have wanted evidence and are not withdrawn.
func (c *Client) carriers(ctx context.Context, id string, wanted func(Evidence) bool) iter.Seq2[Claim, error] {
	return func(yield func(Claim, error) bool) {
		if isClaimID(id) {
			yield(c.Claim(ctx, id))
			return
		}
		var carrier Claim
		for given, err := range c.AllEvidence(ctx, id, "") {
			if err == nil && (given.Claim == carrier.ID || !wanted(given.Evidence)) {
				continue
			}
			if err == nil {
				carrier, err = c.Claim(ctx, given.Claim)
			}
			if (err != nil || !carrier.Retracted && !carrier.Revoked) && !yield(carrier, err) {
				return
			}
		}
	}
}

// Save writes the file into a folder, under a safe form of its name, and returns that. It replaces nothing:
// where another file has the name, the hash goes before it. A file with the same bytes is left as it is.
func (a Attachment) Save(dir *os.Root) (name string, err error) {
	safe, hash := safeName(a.Name), hashOf(a.Data)
	for _, name = range []string{safe, hash[:12] + "-" + safe, hash + "-" + safe} {
		err = create(dir, name, a.Data)
		if !errors.Is(err, fs.ErrExist) {
			break
		}
		if holds(dir, name, a.Data) {
			return name, nil
		}
	}
	return name, err
}

func create(dir *os.Root, name string, data []byte) error {
	file, err := dir.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Close()); err != nil {
		_ = dir.Remove(name) // a part would pass for the input
	}
	return err
}

func holds(dir *os.Root, name string, data []byte) bool {
	info, err := dir.Lstat(name)
	if err != nil || !info.Mode().IsRegular() || info.Size() != int64(len(data)) {
		return false
	}
	held, err := dir.ReadFile(name)
	return err == nil && bytes.Equal(held, data)
}

// safeName returns a name that is no path, no hidden file and no flag, has no invisible letter, and means nothing to a shell.
func safeName(name string) string {
	const longest = 128
	name = strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) && !unicode.Is(unicode.Other_Default_Ignorable_Code_Point, r) || unicode.IsNumber(r) || r == '.' || r == '-' {
			return r
		}
		return '_'
	}, name[strings.LastIndexAny(name, `/\`)+1:])
	return cmp.Or(strings.TrimLeft(strings.ToValidUTF8(name[max(len(name)-longest, 0):], ""), ".-"), "attachment")
}
