package publish

import (
	"reflect"
	"testing"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/internal/identity/identitytest"
)

func TestAGuestSignsOnlyWhatItsAgentAsked(t *testing.T) {
	lab, now := identitytest.NewLab(t), time.Now()
	lab.AddNode("guest", "")
	agent, labID := lab.AddAgent("ann", "guest"), lab.Registry().Lab()
	at, other := uint64(now.UnixMicro()), claim.MakeID(1, [32]byte{1})
	asked := claim.Claim{Kind: claim.Observe, At: at, Subject: "bug", Verdict: "real", Body: "seen", Run: "run 1"}
	signs := func(r Draft, change func(*claim.Claim)) bool {
		c := asked
		c.Lab, c.Enrolment, r.Now = labID, agent.Enrolment(), now
		change(&c)
		block, id, err := claim.Seal(c, nil)
		if err != nil {
			t.Fatalf("%+v: %v", c, err)
		}
		signatures, err := SignerOf([]Draft{r}, labID, agent, nil)([]Unsigned{{0, block.Payload}})
		if err == nil && signatures[0] != agent.Key.Sign(id.SignedMessage()) {
			t.Errorf("a wrong signature for %+v", c)
		}
		return err == nil
	}
	byFinding := Draft{Claim: asked, Finding: new(asked.Finding())}
	byFinding.Subject, byFinding.Verdict = "", ""
	forms := map[string]Draft{"undated": {Claim: asked}, "dated": {Claim: asked, Dated: true}, "by finding": byFinding,
		"with a default time": {Claim: asked, Timing: &Timing{Given: at}}}

	const minute = uint64(time.Minute / time.Microsecond)
	changes := map[string]func(*claim.Claim){
		"Kind":         func(c *claim.Claim) { c.Kind, c.Parents, c.Run = claim.Derive, []claim.ID{other}, "" },
		"Lab":          func(c *claim.Claim) { c.Lab[0]++ },
		"Enrolment":    func(c *claim.Claim) { c.Enrolment[0]++ },
		"At":           func(c *claim.Claim) { c.At -= minute },
		"At, later":    func(c *claim.Claim) { c.At += 11 * minute },
		"Subject":      func(c *claim.Claim) { c.Subject = "other bug" },
		"Verdict":      func(c *claim.Claim) { c.Verdict = "false" },
		"Body":         func(c *claim.Claim) { c.Body = "unseen" },
		"Evidence":     func(c *claim.Claim) { c.Evidence = []claim.Evidence{{URI: "s3://log"}} },
		"Confidence":   func(c *claim.Claim) { c.Confidence = new(uint16(1)) },
		"Run":          func(c *claim.Claim) { c.Run = "" },
		"About":        func(c *claim.Claim) { c.About = []claim.ID{other} },
		"After":        func(c *claim.Claim) { c.After = at + 11*minute },
		"Report":       func(c *claim.Claim) { c.Report = claim.DigestOf("report") },
		"Key":          func(c *claim.Claim) { c.Key = claim.DigestOf("key") },
		"Method":       func(c *claim.Claim) { c.Method = "guess" },
		"SameAs":       func(c *claim.Claim) { c.SameAs, c.Verdict, c.Run = "other bug", "", "" },
		"BuiltAt":      func(c *claim.Claim) { c.BuiltAt = at },
		"Line":         func(c *claim.Claim) { c.Line = claim.DigestOf("line") },
		"AfterResolve": func(c *claim.Claim) { c.AfterResolve = at + 11*minute },
		"Copy":         func(c *claim.Claim) { c.Copy = true },
		// No observation has these.
		"Parents": nil, "Drop": nil, "ByOwnTime": nil, "FixedAt": nil, "Seen": nil, "Named": nil,
	}
	for field := range reflect.TypeFor[claim.Claim]().Fields() {
		if _, listed := changes[field.Name]; !listed {
			t.Errorf("no case changes %s", field.Name)
		}
	}
	for form, draft := range forms {
		if !signs(draft, func(*claim.Claim) {}) || !signs(draft, func(c *claim.Claim) { c.After = at + minute }) {
			t.Errorf("%s: it refuses what an honest peer seals", form)
		}
		if moves := signs(draft, func(c *claim.Claim) { c.At += minute }); moves == draft.Dated {
			t.Errorf("%s: a later date is signed: %v", form, moves)
		}
		for field, change := range changes {
			if change != nil && signs(draft, change) {
				t.Errorf("%s: it signs a claim with another %s", form, field)
			}
		}
	}

	asked = claim.Claim{Kind: claim.Relay, At: at, Parents: []claim.ID{other}}
	if relay := (Draft{Claim: asked}); !signs(relay, func(*claim.Claim) {}) || signs(relay, func(c *claim.Claim) { c.Parents = []claim.ID{claim.MakeID(2, [32]byte{2})} }) {
		t.Error("a relay must be signed with its own parent alone")
	}
	asked.Lab, asked.Enrolment = labID, agent.Enrolment()
	block, _, _ := claim.Seal(asked, nil)
	for _, items := range [][]Unsigned{{{1, block.Payload}}, {{-1, block.Payload}}, {{0, block.Payload}, {0, block.Payload}}, {{0, nil}}} {
		if _, err := SignerOf([]Draft{{Claim: asked, Now: now}}, labID, agent, nil)(items); err == nil {
			t.Errorf("it signs %v", items)
		}
	}
}
