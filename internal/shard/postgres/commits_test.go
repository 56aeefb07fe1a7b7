package postgres

import (
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/wal"
)

// Each server dies during a checkpoint, which has written the commit log.
func TestFormerPrimaryWhoseCommitLogIsAheadOfItsLogIsDamaged(t *testing.T) {
	const everyPart = "CREATE TABLE u (v text); INSERT INTO u VALUES (''); SAVEPOINT s; DROP TABLE old; RELEASE s;"
	for name, c := range map[string]struct{ beforeCheckpoint, after, last string }{
		"begun before the checkpoint": {"BEGIN; SELECT txid_current()", "", "COMMIT"},
		"begun after it":              {"", "BEGIN; DELETE FROM t", "COMMIT"},
		"never begun":                 {"", "", "SELECT txid_current()"},
		"prepared":                    {"", "BEGIN; DELETE FROM t; PREPARE TRANSACTION 'p'", "COMMIT PREPARED 'p'"},
		"with many subtransactions":   {"BEGIN;" + strings.Repeat("SAVEPOINT s; INSERT INTO t VALUES (1);", 70), "", "COMMIT"},
	} {
		for _, cut := range []bool{false, true} {
			t.Run(name+", cut "+strconv.FormatBool(cut), func(t *testing.T) {
				t.Parallel()
				a := open(t, 0, options(t))
				check(a.Init(a.ctx))
				a.promote(2)
				a.sql("CREATE TABLE t AS SELECT 1 v; CREATE TABLE old (v text)")
				session := a.session()
				must(query(a.ctx, session, "SELECT;"+c.beforeCheckpoint))
				a.checkpoint()
				control := must(a.root.ReadFile(controlFile))
				must(query(a.ctx, session, "SELECT;"+c.after))
				a.sql("BEGIN;" + everyPart + "PREPARE TRANSACTION 'sound'")
				a.sql("COMMIT PREPARED 'sound'")
				end := wal.EndBefore(must(wal.ParseLSN(a.sql("SELECT pg_current_wal_insert_lsn()"))))
				must(query(a.ctx, session, c.last))
				a.sql("CHECKPOINT")
				a = a.restartNode()
				check(a.write(controlFile, string(control), false))
				// The node has noted nothing since.
				for _, name := range []string{writtenMark, boundsFile, dataDir + "/sluice_extents"} {
					check(a.root.RemoveAll(name))
				}
				if a = a.restartNode(); cut {
					a.cutWAL(2, end)
				}
				if _, err := a.Fence(a.ctx); errors.Is(err, ErrDamaged) != cut || err != nil && !strings.Contains(err.Error(), "before the commit") {
					t.Errorf("the fence gave %v", err)
				}
			})
		}
	}
}

// PostgreSQL's list of running transactions has none of these subtransactions, and only their page of the commit log is written.
func TestCommitLogThatIsAheadOnlyForUnlistedSubtransactions(t *testing.T) {
	// So many reach that page, and make their commit longer than what is kept of other records.
	const many = "DO $$BEGIN FOR i IN 1..140000 LOOP BEGIN INSERT INTO t VALUES (i); EXCEPTION WHEN others THEN RAISE; END; END LOOP; END$$"
	for name, c := range map[string]struct {
		beforeCheckpoint, after, last string
		cut, upgraded                 bool
	}{
		"a sound log":                               {many, "", "COMMIT", false, false},
		"they never commit":                         {many, "", "", false, false},
		"begun before a checkpoint":                 {many, "", "COMMIT", true, false},
		"begun before the last list":                {"", many, "COMMIT", true, false},
		"prepared":                                  {many + "; PREPARE TRANSACTION 'p'", "", "COMMIT PREPARED 'p'", true, false},
		"prepared under a release that read no WAL": {many + "; PREPARE TRANSACTION 'p'", "", "COMMIT PREPARED 'p'", true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := options(t)
			o.MaxWALMB = 512
			a := open(t, 0, o)
			check(a.Init(a.ctx))
			a.promote(2)
			a.sql("CREATE TABLE t (v int) WITH (autovacuum_enabled = off)")
			session := a.session()
			must(query(a.ctx, session, "BEGIN; SELECT txid_current();"+c.beforeCheckpoint))
			// These commit for good, where no WAL is read after the crash.
			a.sql("BEGIN;" + many + "; PREPARE TRANSACTION 'sound'")
			a.sql("COMMIT PREPARED 'sound'")
			for range 3 {
				a.sql("SELECT pg_logical_emit_message(true, '', ''), pg_switch_wal()")
			}
			if a.checkpoint(); c.upgraded {
				a = a.restartNode()
				check(a.root.RemoveAll(boundsFile))
				a.promote(3)
				session = a.session()
				a.checkpoint()
			}
			term := a.log.Load().term
			const commitLog = dataDir + "/" + commitDir + "/0000"
			control, parents := must(a.root.ReadFile(controlFile)), must(a.root.ReadFile(commitLog))[:pageSize]
			if c.after != "" {
				must(query(a.ctx, session, c.after))
				a.sql("CHECKPOINT") // for its list: the control file is put back
			}
			end := wal.EndBefore(must(wal.ParseLSN(a.sql("SELECT pg_current_wal_insert_lsn()"))))
			must(query(a.ctx, session, c.last))
			check(a.search.tracker.Save()) // what it knows after the commit
			writes := must(a.root.ReadFile(boundsFile))
			a.sql("CHECKPOINT")
			a = a.restartNode()
			check(errors.Join(a.write(controlFile, string(control), false), a.write(boundsFile, string(writes), false)))
			for _, name := range []string{writtenMark, dataDir + "/sluice_extents"} {
				check(a.root.RemoveAll(name))
			}
			a.overwrite(commitLog, 0, parents)
			if a = a.restartNode(); c.cut || c.last == "" {
				a.cutWAL(term, end)
			}
			if _, err := a.Fence(a.ctx); errors.Is(err, ErrDamaged) != c.cut || err != nil && !strings.Contains(err.Error(), "before the commit") {
				t.Errorf("the fence gave %v", err)
			}
		})
	}
}
