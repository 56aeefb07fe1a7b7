package txn

import (
	"errors"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/gateway/shards"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// keepReadersAfter is the age from which a transaction keeps a branch even to read, so that
// it can go on after the shard has let go of its snapshot.
const keepReadersAfter = 2 * time.Second

// Statement is one statement for one shard.
type Statement struct {
	shardwire.Statement
	Shard int
	// Joined marks a further part of the same SQL statement as the Statement before it, or,
	// for a Batch's first, as the previous Batch's last. All parts see one snapshot.
	Joined bool
	// Blind marks a statement whose result depends on no snapshot: INSERT of plain VALUES,
	// COPY FROM, DDL, Describe, a final step over gathered rows. It saves coordination.
	Blind bool
}

func (s *Statement) describes() bool { return s.Options&shardwire.Describe != 0 }
func (s *Statement) blind() bool     { return s.Blind || s.describes() }

// Batch is consecutive statements of one transaction. They go out together as far as the
// level allows, in one Request for each shard.
type Batch struct {
	// Statements, and what they point to, must not change until the Run is closed.
	Statements []Statement
	// Schema is the catalog version that they were planned for. Zero skips the check.
	Schema uint64
	// Flags may hold shardwire.Bulk, Large, Deferrable, ChangesSchema and OnlyLocks.
	Flags shardwire.Flags
	// Times is for statements that may ask a shard for the time.
	Times shardwire.Times
	// More says that the last SQL statement goes on in another Batch, with Joined.
	More bool
	// Later lists the Shard, Keys and Effect of each part that is not Blind in those further batches. Only READ COMMITTED needs it.
	Later []Statement
	// ChecksKeys says that a statement may check a foreign key, and so see what others have committed although it is Blind.
	ChecksKeys bool
	// Pauses says that the results may stay open while other batches run, as a cursor's do.
	Pauses bool
	// BeforeSnapshot marks LOCK TABLE, which at REPEATABLE READ leaves the snapshot to a later batch.
	BeforeSnapshot bool
	// Commit says that Txn.Commit comes next if all statements succeed. Where one shard
	// decides, the commit then travels with them. The caller still calls Txn.Commit.
	Commit bool
}

func (b *Batch) lane() shards.Lane {
	if b.Flags&shardwire.Bulk != 0 {
		return shards.Bulk
	}
	return shards.Short
}

// Send starts a batch. The caller must Close the Run.
func (t *Txn) Send(b Batch) (*Run, error) {
	if t.failure != nil || t.carried != nil {
		return nil, errFailed
	}
	if b.BeforeSnapshot || t.postponed == waiting {
		if err := t.orderLocks(&b); err != nil {
			return nil, err
		}
	}
	r := &Run{txn: t, batch: b}
	r.results, r.calls = r.oneResult[:], r.oneCall[:0]
	if len(b.Statements) != 1 {
		r.results = make([]result, len(b.Statements))
	}
	runs := false
	for i := range b.Statements {
		s, res := &b.Statements[i], &r.results[i]
		res.step, res.next, res.backlog = i, -1, t.manager.config.Budget.NewQueue()
		if i > 0 && s.Joined {
			res.step = r.results[i-1].step
		}
		runs = runs || !s.describes()
		t.wrote = t.wrote || !onlyReads(&s.Statement)
	}
	if len(b.Statements) == 0 {
		return r, nil
	}
	t.flags |= b.Flags & (shardwire.Deferrable | shardwire.ChangesSchema)
	r.opens, t.commitTick = runs && !t.Started(), timestamp.Timestamp{}
	t.active = append(t.active, r)
	r.failIf(r.begin())
	if r.err != nil {
		return nil, r.err
	}
	return r, nil
}

// begin does what comes before a batch's first wave, in the order that holds the least while it waits.
func (r *Run) begin() error {
	t := r.txn
	if c := t.floating; c != nil {
		if err := t.vacate(c); err != nil {
			return err
		}
	}
	var missing []int
	all := r.batch.Statements
	if r.batch.Later != nil {
		all = slices.Concat(all, r.batch.Later)
	}
	for i := range all {
		shard := all[i].Shard
		if shard < 0 || shard >= t.manager.config.Shards.Count() {
			return sqlerr.New(sqlerr.CodeInternal, "there is no shard %d", shard)
		}
		if t.manager.config.Shards.Linked(shard, r.batch.lane()) == nil && !slices.Contains(missing, shard) {
			if s := t.branchOn(shard); s != nil && s.broken() != nil {
				return s.broken()
			}
			missing = append(missing, shard)
		}
	}
	if missing != nil {
		if err := t.connect(r.batch.lane(), missing...); err != nil {
			return err
		}
	}
	if r.opens {
		if err := t.start(&r.batch); err != nil {
			return err
		}
		t.chooseLevel(&r.batch)
	}
	if err := r.planTurns(); err != nil {
		return err
	}
	return r.nextWave()
}

// vacate buffers what is left of an earlier call, so that its branch is free for another.
func (t *Txn) vacate(c *call) error {
	if c == nil || c.over && !c.stream.failed {
		return nil
	}
	err := c.complete()
	if errors.Is(err, ErrStaleSchema) {
		return Restart(err.Error())
	}
	return err
}

func (t *Txn) startingFlag() shardwire.Flags {
	if t.retries() == 0 && t.options.Role != "" {
		return shardwire.Starting
	}
	return 0
}

func (b *Batch) spansShards() bool {
	all := b.Statements
	return slices.ContainsFunc(all, func(s Statement) bool { return s.Shard != all[0].Shard })
}

// decidesAlone reports whether c's branch is the only one with anything to commit.
func (t *Txn) decidesAlone(c *call) bool {
	if len(t.active) > 1 || !c.writes && !c.stream.hasXid {
		return false
	}
	return !slices.ContainsFunc(t.streams, func(s *stream) bool {
		return s != c.stream && (s.hasXid || s.holds && s.broken() != nil)
	})
}
