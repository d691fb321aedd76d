package proof

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

// sample is the proof of an observation and its relay.
func sample(t testing.TB) (Proof, *identitytest.Lab) {
	lab := identitytest.NewLab(t)
	key := lab.AddAgent("ann", "n0")
	p := Proof{Finding: claim.FindingOf("bug", "crash", ""), Records: [][]byte{bytes.Clone(key.Record())}}
	seal := func(c claim.Claim) claim.ID {
		c.Lab, c.Enrolment, c.At = lab.Registry().Lab(), key.Enrolment(), 1000
		block, id, err := claim.Seal(c, key.Key)
		if err != nil {
			t.Fatal(err)
		}
		p.Blocks = append(p.Blocks, block)
		return id
	}
	root := seal(claim.Claim{Kind: claim.Observe, Subject: "bug", Verdict: "crash"})
	seal(claim.Claim{Kind: claim.Relay, Parents: []claim.ID{root}})
	report, err := Verify(t.Context(), p.Encode(), lab.Authority.Public())
	if err != nil || report.Count != 1 {
		t.Fatalf("the sample gives %+v, %v", report, err)
	}
	return p, lab
}

func TestAnyAlteredByteFails(t *testing.T) {
	p, lab := sample(t)
	wantAlteredToFail(t, p.Encode(), lab)
	p.Attestation = attestation(p, lab.AddAgent("sender", "n1"), 1)
	wantAlteredToFail(t, p.Encode(), lab)
}

func attestation(p Proof, key *identity.AgentKey, count int) *client.Attestation {
	view := client.View{Connected: 2, Roster: 3, SyncedAt: new(time.UnixMicro(1_700_000_000_123_456).UTC())}
	a := client.Attestation{SHA256: sumOf(p.body(signedVersion)), Finding: p.Finding.String(), Count: count, OpenCount: count, View: view, Enrolment: key.Record()}
	signature := key.Key.Sign(a.SignedMessage())
	a.Signature = signature[:]
	return &a
}

func TestOnlyTheLabsWordOnThisFileAndCountPasses(t *testing.T) {
	p, lab := sample(t)
	key, other, shorter := lab.AddAgent("sender", "n1"), p, p
	other.Finding, shorter.Blocks = claim.FindingOf("bug", "fixed", ""), p.Blocks[:1]
	forOther := attestation(p, key, 1)
	forOther.Finding = other.Finding.String()
	signature := key.Key.Sign(forOther.SignedMessage())
	forOther.Signature = signature[:]
	for what, a := range map[string]*client.Attestation{
		"a lower count":     attestation(p, key, 0),
		"another file":      attestation(shorter, key, 1),
		"another finding":   forOther,
		"another lab's key": attestation(p, identitytest.NewLab(t).AddAgent("sender", "n1"), 1),
	} {
		p.Attestation = a
		if _, err := Verify(t.Context(), p.Encode(), lab.Authority.Public()); err == nil {
			t.Errorf("it passes with %s", what)
		}
	}
	p.Attestation = attestation(p, key, 2)
	report, err := Verify(t.Context(), p.Encode(), lab.Authority.Public())
	if s := report.Signed; err != nil || s.Node != "n1" || s.Agent != "sender" || s.Connected != 2 || s.Roster != 3 || report.Count != 1 || s.Count != 2 || s.OpenCount != 2 {
		t.Errorf("it gives %+v, signed by %+v: %v", report, s, err)
	}
}

func wantAlteredToFail(t *testing.T, file []byte, lab *identitytest.Lab) {
	if _, err := Verify(t.Context(), file, lab.Authority.Public()); err != nil {
		t.Fatal(err)
	}
	for i := range file {
		altered := [][]byte{file[:i], slices.Concat(file[:i], file[i+1:]), slices.Concat(file[:i+1], []byte(" "), file[i+1:])}
		for bit := range 8 {
			altered = append(altered, slices.Concat(file[:i], []byte{file[i] ^ 1<<bit}, file[i+1:]))
		}
		for _, other := range altered {
			if _, err := Verify(t.Context(), other, lab.Authority.Public()); err == nil {
				t.Fatalf("altered at byte %d, it passes: %s", i, other)
			}
		}
	}
}

func TestANewChecksumHidesNoForgery(t *testing.T) {
	p, lab := sample(t)
	fails := func(what string, p Proof) {
		if _, err := Verify(t.Context(), p.Encode(), lab.Authority.Public()); err == nil {
			t.Errorf("it passes with %s", what)
		}
	}
	fails("another finding", Proof{claim.FindingOf("bug", "fixed", ""), p.Rules, p.Records, p.Blocks, nil})
	fails("no enrolment", Proof{p.Finding, p.Rules, nil, p.Blocks, nil})
	fails("a record twice", Proof{p.Finding, p.Rules, slices.Repeat(p.Records, 2), p.Blocks, nil})
	fails("a block twice", Proof{p.Finding, p.Rules, p.Records, slices.Repeat(p.Blocks[:1], 2), nil})
	fails("no parent", Proof{p.Finding, p.Rules, p.Records, p.Blocks[1:], nil})
	fails("nothing", Proof{Finding: p.Finding})
	for _, signed := range [][]byte{p.Records[0], p.Blocks[1].Payload, p.Blocks[1].Signature[:]} {
		for i := 0; i < len(signed); i += 7 {
			signed[i] ^= 1
			fails("a signed byte changed", p)
			signed[i] ^= 1
		}
	}
}

func TestAResavedFileSaysWhatHappened(t *testing.T) {
	p, _ := sample(t)
	for _, file := range [][]byte{append([]byte("\ufeff"), p.Encode()...), bytes.ReplaceAll(p.Encode(), []byte("\n"), []byte("\r\n"))} {
		if _, err := Decode(file); !errors.Is(err, errResaved) {
			t.Errorf("%.20q gives %v", file, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	p, _ := sample(f)
	f.Add(p.Encode())
	f.Add(Proof{}.Encode())
	f.Add(Proof{Attestation: new(client.Attestation)}.Encode())
	f.Fuzz(func(t *testing.T, file []byte) {
		if p, err := Decode(file); err == nil && !bytes.Equal(p.Encode(), file) {
			t.Fatal("a proof has two spellings")
		}
		p, err := Decode(Proof{Records: [][]byte{file}, Blocks: []claim.Block{{Payload: file}}}.Encode())
		if err != nil || !bytes.Equal(p.Records[0], file) || !bytes.Equal(p.Blocks[0].Payload, file) {
			t.Fatalf("it reads back as %+v, %v", p, err)
		}
	})
}

func TestAFalseProofIsRefusedInLittleMemory(t *testing.T) {
	for _, record := range []string{`"",`, `null,`, `"AAAA",`, `"` + strings.Repeat("A", 64) + `",`} {
		file := []byte(`{"format":"echomem-proof","version":1,"records":[` + strings.Repeat(record, 1<<20/len(record)) + `""]}` + "\n")
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := Decode(file)
		runtime.ReadMemStats(&after)
		if times := (after.TotalAlloc - before.TotalAlloc) / uint64(len(file)); err == nil || times > 20 {
			t.Errorf("records such as %s take %d times their size, and give %v", record, times, err)
		}
	}
}
