package top

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/tools/health"
)

const askLimit = 2 * time.Second

// sample is the cluster at one moment.
type sample struct {
	at     time.Time
	report health.Report
	err    error
	// Both are by node name. A primary that did not answer is left out.
	gateways  map[string]gateway
	primaries map[string]shardwire.Activity
}

// gateway is one gateway's views. Its counts run from its start.
type gateway struct {
	at       time.Time
	err      error
	stats    map[string]int64
	restarts []restarts
	latency  []bucket
}

type restarts struct {
	Cause        string
	Silent, Sent int64
}

type bucket struct {
	UpToMS *float64 // nil for the last
	Count  int64
}

type sampler struct {
	config Config
	dialer *link.Dialer
	// sessions maps a gateway's address to a *pgx.Conn, kept because a full gateway would refuse a new one.
	sessions sync.Map
}

func (s *sampler) sample(ctx context.Context) sample {
	now := sample{at: time.Now(), gateways: map[string]gateway{}, primaries: map[string]shardwire.Activity{}}
	now.report, now.err = s.config.Status(ctx)
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, n := range now.report.Nodes {
		switch {
		case n.Role == health.Gateway && n.Healthy:
			asking.Go(func() {
				g := s.askGateway(ctx, n.Addr)
				mu.Lock()
				defer mu.Unlock()
				now.gateways[n.Name] = g
			})
		case n.Member != nil && n.Primary:
			asking.Go(func() {
				var activity shardwire.Activity
				if s.dialer.Call(ctx, n.Link(), shardwire.MethodActivity, struct{}{}, &activity) == nil {
					mu.Lock()
					defer mu.Unlock()
					now.primaries[n.Name] = activity
				}
			})
		}
	}
	asking.Wait()
	return now
}

func (s *sampler) askGateway(ctx context.Context, addr string) gateway {
	conn, err := s.connect(ctx, addr)
	if err != nil {
		return gateway{err: err}
	}
	type stat struct {
		Name  string
		Value int64
	}
	stats, err1 := view[stat](ctx, conn, "stats")
	g := gateway{at: time.Now(), stats: map[string]int64{}}
	for _, s := range stats {
		g.stats[s.Name] = s.Value
	}
	var err2, err3 error
	g.restarts, err2 = view[restarts](ctx, conn, "restarts")
	g.latency, err3 = view[bucket](ctx, conn, "latency")
	if err := cmp.Or(err1, err2, err3); err != nil {
		return gateway{err: err}
	}
	return g
}

// view reads all of a view, which the gateway answers without any shard.
func view[Row any](ctx context.Context, conn *pgx.Conn, name string) ([]Row, error) {
	rows, _ := conn.Query(ctx, "SELECT * FROM sluice."+name, pgx.QueryExecModeSimpleProtocol)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Row])
}

func (s *sampler) connect(ctx context.Context, addr string) (*pgx.Conn, error) {
	if conn, ok := s.sessions.Load(addr); ok && !conn.(*pgx.Conn).IsClosed() {
		return conn.(*pgx.Conn), nil
	}
	config, err := pgx.ParseConfig(health.DSN(s.config.Secret, addr) + "?application_name=sluice-top")
	if err != nil {
		return nil, err
	}
	config.Password = cmp.Or(s.config.Password, config.Password)
	conn, err := pgx.ConnectConfig(ctx, config)
	if err == nil {
		s.sessions.Store(addr, conn)
	}
	return conn, err
}

func (s *sampler) close() {
	s.dialer.Close()
	for _, conn := range s.sessions.Range {
		_ = conn.(*pgx.Conn).PgConn().Conn().Close()
	}
}
