package primary

import (
	"context"
	"net"
	"time"

	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/shard/warmup"
)

// NewSpares returns the Spares of a member, whose PostgreSQL dial reaches.
func NewSpares(dial func(context.Context) (net.Conn, error)) *warmup.Spares {
	return &warmup.Spares{Config: warmup.Config{Server: &pool.Server{Dial: dial, Database: database}, Superuser: superuser, ClientSettings: clientDefaults}}
}

// Workload answers a standby that asks what it should be ready for.
func (s *Service) Workload(context.Context, struct{}) (warmup.Workload, error) {
	t := s.serving.Load()
	if t == nil {
		return warmup.Workload{}, errNotPrimary
	}
	w := s.sampler.Workload(time.Now())
	w.Backends, _, _ = t.clients.Usage()
	w.Usual = t.clients.Usual()
	return w, nil
}

// takeSpares must follow the first readSchema, which would retire them.
func (t *term) takeSpares() error {
	t.config.Spares.HandOver(t.ctx, t.clients, t.finishing)
	return nil
}
