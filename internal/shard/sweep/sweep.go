// Package sweep deletes the rows that a split has given to the other half, the strays; see package split.
//
// It goes through each table in pieces of a few pages, each a transaction, so that it holds no snapshot or lock for long.
// PostgreSQL lists a piece's keys, the node hashes them, and PostgreSQL deletes the strays by their places.
//
// No statement should touch a stray. One that did could move it to a page that is done. So the pages that
// have got rows meanwhile are gone through again, until a round finds no stray.
//
// Small tables come first. Those that are done leave sluice.unswept, so DDL may read them, and a later term skips them.
package sweep

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/crashpoint"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/throttle"
)

const (
	// workers is the most backends that it uses. More would outrun the standbys, which replay in one process.
	workers = 4
	// A piece has piecePages, or heldPages beside busy clients, whose commits queue behind its WAL.
	piecePages, heldPages = 512, 32
	// batchPages is how much is swept before the tables so far are vouched for, which looks at all files.
	batchPages = 32 << 10
)

// settings are those of its sessions.
var settings = map[string]string{
	// With sluice.undress_table, these keep all users' code from running.
	"search_path": "pg_catalog", "session_replication_role": "replica", "constraint_exclusion": "off",
	"standard_conforming_strings": "on", "client_encoding": "UTF8",
	// A piece is read by its places, whatever the statistics say.
	"enable_seqscan": "off", "enable_tidscan": "on", "max_parallel_workers_per_gather": "0", "jit": "off",
	"default_transaction_isolation": "read committed", "statement_timeout": "0",
	// A piece gives way before PostgreSQL would look for a deadlock, and perhaps end a client's transaction.
	"lock_timeout": "500ms",
	// A worker waits for its pieces together; see Shard.Sync.
	"synchronous_commit": "off",
}

// Shard is what a Sweep needs of its primary.
type Shard struct {
	// DB has the superuser's connections.
	DB       *pgxpool.Pool
	Throttle *throttle.Throttle
	// Sync returns once all that was logged before the call is durable. A worker calls it after each piecePages,
	// or else it would run ahead of the standbys, and clients' commits would wait until those had caught up.
	Sync func(context.Context) error
	// CatchUp returns once the Arrivals have had all that was logged before the call.
	CatchUp func(context.Context) error
	// Vouch fails if these files, which PostgreSQL has just read, lack rows that another member may have.
	Vouch func(ctx context.Context, files ...string) error
}

// Sweep is one term's part in that. Its Arrivals must be shown the WAL.
type Sweep struct {
	Arrivals     Arrivals
	swept, pages atomic.Int64
}

// Progress returns how many pages it has been through, of how many.
func (s *Sweep) Progress() (swept, pages int64) {
	pages = s.pages.Load()
	return min(s.swept.Load(), pages), pages
}

// table is a row of sluice.stray_tables.
type table struct {
	OID   uint32
	Pages int64
	// Keyed is false for a copy of a plain table, whose rows are all strays.
	Keyed bool
}

// run is one call of Run.
type run struct {
	*Sweep
	Shard
	backends *pgxpool.Pool
	isStray  func(hash uint64) bool
	workers  []*throttle.Worker
}

// Run returns once no stray is left, and the shard's layout says so. After a failure it may be called again.
func (s *Sweep) Run(ctx context.Context, shard Shard) (err error) {
	r := &run{Sweep: s, Shard: shard}
	if r.isStray, err = readLayout(ctx, r.DB); err != nil {
		return err
	}
	rows, _ := r.DB.Query(ctx, "SELECT * FROM sluice.stray_tables()")
	tables, err := pgx.CollectRows(rows, pgx.RowToStructByPos[table])
	if err != nil {
		return err
	}
	s.swept.Store(0)
	s.pages.Store(sumPages(tables))

	config := r.DB.Config()
	config.MaxConns = workers
	maps.Copy(config.ConnConfig.RuntimeParams, settings)
	if r.backends, err = pgxpool.NewWithConfig(ctx, config); err != nil {
		return err
	}
	defer r.backends.Close()
	defer s.Arrivals.watch()
	for range min(workers, cores.All.Count()) {
		r.workers = append(r.workers, r.Throttle.Begin())
	}
	for _, batch := range batches(tables) {
		if err := r.sweepBatch(ctx, batch); err != nil {
			return err
		}
	}
	_, err = r.DB.Exec(ctx, "SELECT sluice.end_sweep()")
	return err
}

// readLayout has the parent delete the child's range, and the child all else. So a row that lay on the wrong shard stays on one half.
func readLayout(ctx context.Context, db *pgxpool.Pool) (isStray func(hash uint64) bool, _ error) {
	var own int
	var halves []int
	var starts []uint32
	if err := db.QueryRow(ctx, "SELECT shard, halves, starts FROM sluice.layout").Scan(&own, &halves, &starts); err != nil {
		return nil, err
	}
	if len(halves) != 2 || own != halves[0] && own != halves[1] {
		return nil, fmt.Errorf("shard %d is not among the halves %v", own, halves)
	}
	ranges, child := shardkey.NewRanges(starts), halves[1]
	return func(hash uint64) bool { return (ranges.Shard(hash) == child) != (own == child) }, nil
}

func sumPages(tables []table) (pages int64) {
	for _, t := range tables {
		pages += t.Pages
	}
	return pages
}

// batches keeps the tables' order. A batch has no more than batchPages, or one table. Nor do small tables wait for a much larger one.
func batches(tables []table) (all [][]table) {
	var pages int64
	for _, t := range tables {
		isMuchLarger := t.Pages > piecePages+16*pages
		if pages += t.Pages; all == nil || pages > batchPages || isMuchLarger {
			all, pages = append(all, nil), t.Pages
		}
		all[len(all)-1] = append(all[len(all)-1], t)
	}
	return all
}

func (r *run) sweepBatch(ctx context.Context, batch []table) error {
	var oids []uint32
	for _, t := range batch {
		if oids = append(oids, t.OID); !t.Keyed && t.Pages > 0 {
			if _, err := r.DB.Exec(ctx, "SELECT sluice.truncate_strays($1)", t.OID); err != nil {
				return err
			}
		}
	}
	files, err := r.measure(ctx, batch)
	if err != nil {
		return err
	}
	r.Arrivals.watch(files...)
	if err := r.sweepRounds(ctx, batch, files); err != nil {
		return err
	}
	// Strays on a page that this disk has lost are still on the others.
	if err := r.Vouch(ctx, segmentNames(files)...); err != nil {
		return err
	}
	_, err = r.DB.Exec(ctx, "DELETE FROM sluice.unswept WHERE relation = ANY ($1)", oids)
	return err
}

// measure leaves out the tables that have been dropped.
func (r *run) measure(ctx context.Context, batch []table) ([]file, error) {
	oids, keyed := make([]uint32, len(batch)), make([]bool, len(batch))
	for i, t := range batch {
		oids[i], keyed[i] = t.OID, t.Keyed
	}
	rows, _ := r.DB.Query(ctx, `SELECT * FROM (SELECT target, pg_relation_filenode(target), pg_relation_filepath(target),
		pg_relation_size(target) / current_setting('block_size')::bigint AS pages, keyed
		FROM unnest($1::oid[], $2::boolean[]) AS tables (target, keyed) OFFSET 0) files WHERE pages IS NOT NULL`, oids, keyed)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[file])
}

var errRewritten = errors.New("a table has been rewritten or dropped meanwhile")

func (r *run) sweepRounds(ctx context.Context, batch []table, files []file) error {
	var spans []span
	for round, isWhole := 0, true; ; round++ {
		// Measuring again covers the rows that came before the watch began.
		now, err := r.measure(ctx, batch)
		if err != nil {
			return err
		} else if !areSame(files, now) {
			return errRewritten
		} else if isWhole {
			spans = wholeOf(now)
		}
		found, err := r.sweepSpans(ctx, spans)
		if err != nil || round > 0 && found.strays == 0 {
			return err
		} else if round > 0 {
			slog.Warn("rows of the split's other half have moved", "rows", found.strays)
		}
		if err := r.CatchUp(ctx); err != nil {
			return err
		}
		var hasGap bool
		spans, hasGap = r.Arrivals.take()
		isWhole = hasGap || found.escaped > 0
	}
}

// sweepSpans has the workers share the pages.
func (r *run) sweepSpans(ctx context.Context, spans []span) (finding, error) {
	var strays, escaped atomic.Int64
	left := queue{spans: spans}
	working, ctx := errgroup.WithContext(ctx)
	for _, w := range r.workers {
		working.Go(func() error {
			var unsynced int64
			for w.Resume(); ; w.Rest(ctx) {
				pages := int64(piecePages)
				if w.IsHeld() {
					pages = heldPages
				}
				piece, ok := left.take(pages)
				if !ok {
					return nil
				}
				found, err := r.sweepPiece(ctx, piece)
				if unsynced += piece.beyond - piece.first; err == nil && unsynced >= piecePages {
					unsynced, err = 0, r.Sync(ctx)
				}
				if err != nil {
					return err
				}
				strays.Add(found.strays)
				escaped.Add(found.escaped)
				r.swept.Add(piece.beyond - piece.first)
				crashpoint.Reach("split-half-swept")
			}
		})
	}
	err := working.Wait()
	return finding{strays.Load(), escaped.Load()}, err
}
