package api

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"
	"time"

	"tallowreach.example/echomem/claim"
	"tallowreach.example/echomem/client"
	"tallowreach.example/echomem/internal/identity"
	"tallowreach.example/echomem/internal/store"
)

// horizonOf returns a horizon as replies give it.
func horizonOf(clock uint64) *time.Time {
	if clock == 0 {
		return nil
	}
	return new(time.UnixMicro(int64(clock)).UTC())
}

func refuseExpired(field string, horizon uint64, what string) error {
	return refuseField(http.StatusGone, field, "%s is from before this node's horizon, %s", what, horizonOf(horizon).Format(time.RFC3339))
}

// notHeld is the refusal for an id that a read has just failed to find.
func (s *server) notHeld(field string, id claim.ID) error {
	if horizon := s.Store.Expiry().Horizon; id.Clock() < horizon {
		return refuseExpired(field, horizon, "this node holds no claim with that id, which")
	}
	return refuseField(http.StatusNotFound, field, "this node holds no claim with that id")
}

// goneSince takes the error of a read of claims that the same call has just found accepted.
func goneSince(err error) error {
	if errors.Is(err, store.ErrNotFound) {
		return refuse(http.StatusGone, "the claim has just expired")
	}
	return err
}

// checkHorizon refuses a claim that is dated before the horizon, or cites an id from then that is not held.
func (s *sealer) checkHorizon(c *claim.Claim) error {
	horizon := s.Store.Expiry().Horizon
	if c.At < horizon {
		return refuseExpired("at", horizon, "the claim")
	}
	for _, parent := range c.Parents {
		if parent.Clock() >= horizon || s.earlier[parent] != nil {
			continue
		}
		if held, err := s.Store.Held([]claim.ID{parent}); err != nil {
			return err
		} else if held[0] == 0 {
			return refuseExpired("parents", horizon, parent.String()+" is not held, and")
		}
	}
	return nil
}

type retainParams struct {
	Claims    uint64 `query:"claims" required:"true" doc:"Keep this many of the newest claims."`
	AtLeast   string `query:"at_least" doc:"And all that are younger than this, such as 90m. By default 24h."`
	Step      string `query:"step" doc:"What the horizon is a multiple of. By default 1h."`
	KeepCount string `query:"keep_count" doc:"And the findings with at least this count. By default 2; 0 keeps none for its count."`
}

func (s *server) previewRetain(c *call, params *retainParams) (client.Expiry, error) {
	keepCount, err := strconv.ParseUint(cmp.Or(params.KeepCount, "2"), 10, 32)
	if err != nil {
		return client.Expiry{}, invalid("keep_count", "is not a count, such as 2")
	}
	policy := identity.Retention{Claims: params.Claims, KeepCount: uint32(keepCount)}
	if policy.AtLeast, err = time.ParseDuration(cmp.Or(params.AtLeast, "24h")); err != nil {
		return client.Expiry{}, invalid("at_least", "is not a length of time, such as 24h")
	}
	if policy.Step, err = time.ParseDuration(cmp.Or(params.Step, "1h")); err != nil {
		return client.Expiry{}, invalid("step", "is not a length of time, such as 1h")
	}
	if err := policy.Check(); err != nil {
		return client.Expiry{}, refuse(http.StatusUnprocessableEntity, "%v", err)
	}
	f, err := s.Store.Forecast(c, policy, uint64(time.Now().UnixMicro()))
	if f.Claims == 0 && f.KeptOld == 0 {
		f.Horizon = 0
	}
	return client.Expiry{
		Horizon: horizonOf(f.Horizon), Claims: f.Claims, Bytes: f.Bytes, Kept: f.Kept, KeptOld: f.KeptOld, View: c.view(),
		Holders: mapped(f.Holders, func(h store.Holder) client.Holder {
			return client.Holder{ID: h.ID.String(), Agent: h.Agent, Subject: h.Subject, Holds: h.Holds}
		}),
	}, err
}
