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
				for _, name := range []string{writtenMark, writesFile, dataDir + "/sluice_extents", dataDir + "/sluice_pages"} {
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
