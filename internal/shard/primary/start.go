package primary

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/core"
	"github.com/sluicedb/sluice/internal/shard/outcome"
	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	superuser = pool.Superuser
	database  = "sluice"

	internalBackends  = 8
	finishingBackends = 32
	dbBackends        = 8
	// ddlKeepers are left for the advisory locks of DDL, however many sessions hold some.
	ddlKeepers = 4
)

// clientDefaults outrank whatever a role has made its own default. Outside the
// transactions that the node begins, a backend cannot write, so no commit escapes the ledger.
var clientDefaults = map[string]string{
	"synchronous_commit":                  "on",
	"default_transaction_read_only":       "on",
	"default_transaction_isolation":       "read committed",
	"statement_timeout":                   "0",
	"idle_session_timeout":                "0",
	"idle_in_transaction_session_timeout": "0",
	"client_encoding":                     "UTF8",
	"search_path":                         `"$user", public`,
	"role":                                "none",
}

var asSuperuser = pool.Demand{Profile: pool.NewProfile(superuser, "")}

func (t *term) start() error {
	server := &pool.Server{Dial: t.Dial, DataDir: t.DataDir, Database: database}
	t.token = t.config.Secret.Derive("shard token")
	t.clients = pool.New(t.ctx, server, t.config.MaxBackends, clientDefaults)
	t.locking = pool.New(t.ctx, server, core.KeepersPerBackend*t.config.MaxBackends+ddlKeepers, clientDefaults)
	t.internal = pool.New(t.ctx, server, internalBackends, clientDefaults)
	t.finishing = pool.New(t.ctx, server, finishingBackends, nil)
	t.holding = pool.New(t.ctx, server, maxHolders+1, nil)
	t.byPID, t.profiles = map[int]*branch{}, map[profileKey]*pool.Profile{}
	t.lanes = lanes{byKey: map[laneKey]*lane{}, quickness: map[string]*int{}}
	t.inspector.t, t.large = t, newLargeRoom()

	for _, step := range []struct {
		name string
		run  func() error
	}{
		{"make room for snapshot files", func() error { return server.PrepareImports(t.ctx) }},
		{"create the database", t.createDatabase},
		{"install schema sluice", t.install},
		{"look up its types", t.findHush},
		{"check whose data this is", t.assume},
		{"follow the WAL", t.startExaminer},
		{"open the desk for calls", t.openOrders},
		{"open the desk for views", t.openLookout},
		{"start the core", t.startCore},
		{"take over spare backends", t.takeSpares},
		{"await the barrier", t.AwaitBarrier},
		{"hold clients back after a loss", t.admitLoss},
		// The barrier ran beside the steps above, whose commits no outbox knows of.
		{"make the setup durable", func() error { return t.Log.Sync(t.ctx) }},
		{"recover prepared transactions", t.recoverPrepared},
	} {
		if err := step.run(); err != nil {
			return fmt.Errorf("%s: %w", step.name, err)
		}
	}
	go t.tick()
	go t.rotateHolders()
	go t.watchForStalls()
	go t.watchLockTable()
	go t.followRows()
	go t.expireOutcomes()
	go t.expireNotifications()
	if layout, _ := t.layout(); layout.Strays {
		go t.sweepStrays()
	}
	return nil
}

func (t *term) createDatabase() error {
	config, err := pgxpool.ParseConfig("host=127.0.0.1 sslmode=disable user=" + superuser)
	if err != nil {
		return err
	}
	config.MaxConns, config.MaxConnIdleTime = dbBackends, time.Minute
	config.ConnConfig.RuntimeParams = map[string]string{"search_path": "pg_catalog"}
	config.ConnConfig.DialFunc = func(context.Context, string, string) (net.Conn, error) { return t.Dial(t.ctx) }
	config.ConnConfig.Database = "postgres"
	conn, err := pgx.ConnectConfig(t.ctx, config.ConnConfig)
	if err != nil {
		return err
	}
	defer conn.Close(t.ctx)
	var exists bool
	err = conn.QueryRow(t.ctx, `SELECT EXISTS (SELECT FROM pg_database WHERE datname = $1),
		current_setting('max_connections')::int + current_setting('max_prepared_transactions')::int
			+ current_setting('autovacuum_max_workers')::int + current_setting('max_worker_processes')::int,
		rpad('PREPARE TRANSACTION', pg_size_bytes(current_setting('track_activity_query_size'))::int) || ''''`, database).Scan(&exists, &t.maxView, &t.prepare)
	if err == nil && !exists {
		_, err = conn.Exec(t.ctx, "CREATE DATABASE "+database)
	}
	if err != nil {
		return err
	}
	config.ConnConfig.Database = database
	if t.db, err = pgxpool.NewWithConfig(t.ctx, config); err == nil {
		context.AfterFunc(t.ctx, t.db.Close)
	}
	return err
}

func (t *term) install() error {
	if t.KeepsCatalog {
		return nil
	}
	cluster, err := t.config.Topology.Await(t.ctx)
	if err != nil {
		return err
	}
	site := catalog.Site{Shard: t.config.Shard, Shards: cluster.Founded, Token: t.token, Password: t.config.Secret.Password("sluice")}
	site.MakeWay = t.finishSchemaChange
	return catalog.Install(t.ctx, t.db, site)
}

func (t *term) startCore() error {
	schema, err := t.readSchema()
	if err != nil {
		return err
	}
	layout, err := t.readLayout()
	if err != nil {
		return err
	}
	store, watermark, err := outcome.Open(t.ctx, t.db)
	if err != nil {
		return err
	}
	start, err := t.firstTick(watermark)
	if err != nil {
		return err
	}
	h, err := t.openHolder()
	if err != nil {
		return err
	}
	h.from = start
	t.outcomes, t.holders = store, []*holder{h}
	config := core.Config{
		Term: t.Number, Schema: schema, Layout: layout, HasSequences: t.config.Shard == 0,
		Backends: t.config.MaxBackends, Leased: t.leased, AskRound: t.Rounds.Ask,
	}
	t.core = core.New(config, commit.NewLedger(start, h.mark, watermark))
	if t.timer, err = alarm.New(); err != nil {
		return err
	}
	context.AfterFunc(t.ctx, t.timer.Close)
	t.Rounds.OnConfirmed(func() { t.report(core.Event{Kind: core.Confirmed, Round: t.Rounds.Confirmed()}) })
	t.Log.OnDurable(func(wal.LSN) {
		t.mu.Lock()
		defer t.unlock()
		t.noteDurable()
	})
	return nil
}
