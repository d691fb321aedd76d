package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/disk"
	"tallowreach.example/echomem/internal/pasted"
	"tallowreach.example/echomem/internal/proof"
	"tallowreach.example/echomem/internal/terminal"
)

// exportProof is `export --finding`.
func exportProof(s *session, finding, path string) error {
	finding, err := pasted.FindingID(finding)
	if err != nil {
		return err
	}
	id, err := claim.ParseFindingID(finding)
	if err != nil {
		return err
	}
	exported, err := proof.Export(s.ctx, s.node, id)
	if err != nil {
		return err
	}
	if path == "-" {
		_, err = s.out.Write(exported.File)
		s.out = s.notes
	} else {
		err = writeProof(path, exported.File)
	}
	if err != nil {
		return err
	}
	if exported.Withheld > 0 {
		s.note("Whoever gets this file can read the text of %s.", terminal.Plural(exported.Withheld, "withheld claim"))
	}
	if others := exported.OtherSubjects(); len(others) > 0 {
		s.note("It also has claims about %s, such as %q. To read them all, add --claims to `echomem verify`.", terminal.Plural(len(others), "other subject"), others[0])
	}
	return s.answer(exported, exported.View, func() {
		s.print("Exported a proof of count %d, with %s and %s.", exported.Count, terminal.Plural(exported.Blocks, "block"), terminal.Plural(exported.Records, "record"))
		s.print("To check it: echomem verify %s --trust %s --signed", path, exported.Authority)
	})
}

// writeProof replaces only a proof or an empty file, since the same command writes a lab's whole export.
func writeProof(path string, file []byte) error {
	path, err := disk.FollowLinks(path)
	if err != nil {
		return err
	}
	switch info, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return notPlainFile(path)
	case info.Size() > 0:
		old, err := readProof(path)
		if err == nil {
			_, err = proof.Decode(old)
		}
		if err != nil {
			return fmt.Errorf("%s is not replaced: %w", path, err)
		}
	}
	return disk.WriteAtomic(disk.OS, path, file)
}

func readProof(path string) ([]byte, error) {
	in, err := openInput(path)
	if err != nil {
		return nil, err
	}
	file, err := io.ReadAll(io.LimitReader(in, proof.MaxBytes+1))
	return file, errors.Join(err, in.Close())
}

// verifyProof is `verify FILE`.
func verifyProof(cmd *cobra.Command, path, trust string, asJSON, withClaims, signedOnly bool) error {
	authority, err := proof.ParseAuthority(trust)
	if err != nil {
		return fmt.Errorf("--trust: %w", err)
	}
	file, err := readProof(path)
	if err != nil {
		return err
	}
	report, err := proof.Verify(cmd.Context(), file, authority)
	if err == nil && signedOnly && report.Signed == nil {
		err = errors.New("no node has signed it, so anything may have been left out; if you know that release 0.5.0 or older exported it, give --signed=false")
	}
	if err != nil {
		return fmt.Errorf("%s is not verified: %w", path, err)
	}
	out := cmd.OutOrStdout()
	if !withClaims {
		report.Claims = nil
	}
	if asJSON {
		return terminal.JSON(out, struct {
			proof.Report
			Claims []proof.Claim `json:"claims,omitempty"`
		}{report, report.Claims})
	}
	terminal.Printf(out, "Sound: count %d, on %s. Open count %d.", report.Count, terminal.Plural(report.Nodes, "node"), report.OpenCount)
	terminal.Printf(out, "finding  %s", report.Finding)
	terminal.Printf(out, "subject  %q", report.Subject)
	if report.SameAs != "" {
		terminal.Printf(out, "same as  %q", report.SameAs)
	} else if report.Verdict != "" {
		terminal.Printf(out, "verdict  %q", report.Verdict)
	} else {
		terminal.Printf(out, "body     %q", report.Body)
	}
	for _, w := range report.Witnesses {
		terminal.Printf(out, "witness  %s  %s", w.ID, w.Origin)
	}
	printSigned(out, report.Signed)
	if s := report.Signed; s != nil && [2]int{s.Count, s.OpenCount} != [2]int{report.Count, report.OpenCount} {
		terminal.Printf(out, "The node counted %d, with open count %d, so it had claims that the file lacks.", s.Count, s.OpenCount)
	}
	terminal.Printf(out, "%s", report.Caveat)
	for _, c := range report.Claims {
		printProofClaim(out, c)
	}
	return nil
}

func printSigned(out io.Writer, s *proof.Signed) {
	if s == nil {
		terminal.Printf(out, "signed   by no node")
		return
	}
	synced := "never in sync"
	if s.SyncedAt != nil {
		synced = "as of " + timeText(*s.SyncedAt)
	}
	if s.Stale {
		synced += ", while it was catching up"
	}
	terminal.Printf(out, "signed   by %s, for %s, covering %d of %s, %s", s.Node, s.Agent, s.Connected, terminal.Plural(s.Roster, "node"), synced)
}

func printProofClaim(out io.Writer, c proof.Claim) {
	text := func(name, value string) {
		if value != "" {
			terminal.Printf(out, "  %-8s %s", name, value)
		}
	}
	terminal.Printf(out, "")
	terminal.Printf(out, "%-10s %s", c.Kind, c.ID)
	terminal.Printf(out, "  by       %s, on %s, at %s", c.Agent, c.Node, timeText(c.At))
	for _, parent := range c.Parents {
		terminal.Printf(out, "  parent   %s", parent)
	}
	text("subject", c.Subject)
	text("same as", c.SameAs)
	text("verdict", c.Verdict)
	text("run", c.Run)
	text("method", c.Method)
	for line := range strings.Lines(c.Body) {
		text("body", strings.TrimSuffix(line, "\n"))
	}
	for _, e := range c.Evidence {
		text("evidence", e.URI)
		text("sha256", e.SHA256)
	}
}
