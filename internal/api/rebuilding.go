package api

import (
	"encoding/hex"
	"net/http"
	"time"

	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/mesh"
	"tallowreach.example/echomem/internal/progress"
	"tallowreach.example/echomem/internal/release"
)

// Describe answers /healthz and /v1/status for a guest that has no store open, and reports whether it has. A client asks the
// first for the time before it publishes, and the second for its agent's name. It must ask for a brief status, or it might
// take what is left out for fact: `diff` would find two empty digests equal.
func (p *Passer) Describe(w http.ResponseWriter, r *http.Request, rebuild progress.Report) bool {
	brief := r.URL.Path == "/v1/status" && r.Header.Get("Prefer") == client.PreferBrief
	describes := r.Method == http.MethodGet && (r.URL.Path == "/healthz" || brief)
	if !describes || !rebuild.Running() || !p.guest.CanPass(r.Context(), false) {
		return false
	}
	c, view, now := newCall(w, r), p.guest.Registry.View(), time.Now().UTC().Truncate(time.Microsecond)
	health := client.Health{State: client.CatchingUp, Reason: rebuildReason(rebuild), CatchUp: catchUpOf(client.Rebuild, rebuild)}
	c.cover(mesh.Status{Roster: len(view.Permanent())})
	c.tellTime(now) // which its stand-in has not found wrong
	if r.URL.Path == "/healthz" {
		_ = c.reply(http.StatusOK, health) // the caller has gone
		return true
	}
	agent, err := authenticate(p.keyring, r)
	if err != nil {
		c.refuse(refusalOf(err))
		return true
	}
	self, _ := view.Node(p.guest.Node)
	authority := p.guest.Registry.Authority()
	_ = c.reply(http.StatusOK, client.Status{
		Node: self.Name, Version: release.Version(), FeatureLevel: view.Level(), KnownLevel: release.Level, Authority: hex.EncodeToString(authority[:]),
		Agent: agent.Name(), ReadOnly: agent.ReadOnly(), Zone: self.Zone, Ephemeral: self.Ephemeral, ZonesRequired: view.ZonesRequired(),
		State: health.State, Reason: health.Reason, CatchUp: health.CatchUp, StandIn: p.guest.StandIn(), View: c.view(),
		Policy: policyOf(view.Policy()), LabTime: now, RefillingSince: now.Add(-p.guest.Age()).Truncate(time.Microsecond),
	})
	return true
}

func rebuildReason(r progress.Report) string {
	return "the node is rebuilding its index: " + r.String()
}
