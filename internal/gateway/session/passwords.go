package session

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/schema"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// passwordPatience is how long a login waits for the latest passwords, while some shard answers.
	passwordPatience = 10 * time.Second
	// silentShards is how long all shards must be silent for a login to do without them.
	silentShards = time.Second
)

var errNoShardAnswers = errors.New("no shard answers")

// latestRoles returns a catalog with the latest roles, since a password may just have changed. That waits for a change of
// roles whose commit is in doubt. Without any shard the cache must do, or nobody could look into the gateway then.
func (srv *Server) latestRoles() (_ *catalog.Catalog, current bool, _ error) {
	limited, cancel := context.WithTimeout(context.Background(), passwordPatience)
	defer cancel()
	ctx, stop := context.WithCancelCause(limited)
	defer stop(nil)
	found := make(chan *catalog.Catalog, 2)
	read := func(cache *schema.Cache) {
		for {
			if cat, err := cache.Refresh(ctx); err == nil {
				found <- cat
				stop(nil)
				return
			}
			if !alarm.Sleep(ctx, confirmTimeout) {
				return
			}
		}
	}
	defer time.AfterFunc(confirmTimeout, func() {
		asking, cancel := context.WithTimeout(ctx, silentShards)
		defer cancel()
		if srv.config.Shards.AnotherServes(asking) {
			read(srv.roles)
		} else {
			stop(errNoShardAnswers)
		}
	}).Stop()
	switch read(srv.config.Schema); {
	case len(found) > 0:
		return <-found, true, nil
	case errors.Is(context.Cause(ctx), errNoShardAnswers):
		return srv.config.Schema.Current(), false, nil
	}
	return nil, false, sqlerr.New("57P03", "the latest passwords cannot be read yet: a change of roles may be in doubt")
}

// verifierAt returns what a password must match at the given time, or nothing if none can.
func verifierAt(role *catalog.Role, at time.Time) string {
	if role == nil || !role.ValidUntil.IsZero() && !at.Before(role.ValidUntil) {
		return ""
	}
	return role.Verifier
}

// confirmLogin ends a session that was let in by the cache, if the latest catalog would have kept it out.
func (s *session) confirmLogin() error {
	if s.unconfirmed == "" {
		return nil
	}
	if _, err := s.refresh(); err != nil {
		return err
	}
	role := s.env.Catalog.RoleByOID(s.userOID)
	if verifierAt(role, s.monitor.connected) != s.unconfirmed || !role.CanLogin || role.NoConnect {
		return fatalf("28P01", "terminating connection because its password or its right to log in has changed")
	}
	s.unconfirmed = ""
	return nil
}

// confirmLoginFor comes before a client's statement is planned. Until then it may only look at the gateway's counters.
func (s *session) confirmLoginFor(sql string) error {
	if s.unconfirmed == "" {
		return nil
	}
	if p, err := s.plan(sql); err == nil && revealsNothing(p) {
		return nil
	}
	s.startDescribing(sql)
	return s.confirmLogin()
}

func revealsNothing(p *plan.Plan) bool {
	switch st := p.Statement.(type) {
	case *plan.Empty, *plan.Begin, *plan.Commit, *plan.Rollback:
		return true
	case *plan.Set: // as drivers send when they connect
		return st.Interval == ""
	case *plan.View:
		return slices.Contains([]string{"stats", "latency", "waits", "restarts"}, st.Name)
	}
	return false
}
