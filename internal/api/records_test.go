package api

import (
	"testing"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
)

func TestAPolicyEndsAKeptVerdictOnlyIfItsSignerKnowsOfThat(t *testing.T) {
	n := newTestNode(t)
	keeping := identity.DefaultRetention
	keeping.Claims, keeping.KeepVerdict = 10, "exploitable"
	sign := func(present identity.Policy, policy identity.Retention, unset identity.Unset) error {
		_, err := n.ann.AddRecords(t.Context(), must(n.lab.Authority.Amend(present, policy, unset)))
		return err
	}
	must(0, sign(identity.Policy{}, keeping, identity.GivesVerdict))
	more := keeping
	more.Claims, more.KeepVerdict = 20, ""
	asTheLastReleaseReadsIt := n.server.Registry.Policy()
	asTheLastReleaseReadsIt.KeepVerdict = ""
	equal(t, "by a signer that knows of none", client.StatusCode(sign(asTheLastReleaseReadsIt, more, 0)), 422)
	equal(t, "by one that has missed the policy", sign(identity.Policy{}, more, 0), nil)
	equal(t, "the verdict then", n.server.Registry.Policy().KeepVerdict, "exploitable")
	equal(t, "by one that ends it", sign(n.server.Registry.Policy(), more, identity.GivesVerdict), nil)
	equal(t, "the verdict at last", n.server.Registry.Policy().KeepVerdict, "")
}
