package session

import (
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/test/testcluster"
)

func loadPayment(t *testing.T, c testcluster.Session, k int) error {
	_, err := c.CopyFrom(t.Context(), pgx.Identifier{"payments"}, []string{"k", "cents"}, pgx.CopyFromRows([][]any{{k, 990}}))
	return err
}

// The gateway holds a short input back, so no shard has locked the table.
func TestACopyIsNotReplayedIntoOtherColumns(t *testing.T) {
	for name, test := range map[string]struct{ list, ddl, answer, stored string }{
		"shifted columns": {"", "drop reserved, add sold int", "E 40001", "0"},
		"another type":    {"(k, reserved, free)", "alter free type real", "E 40001", "0"},
		"a further one":   {"(k, reserved, free)", "add sold int", "C COPY 1", "1"},
	} {
		for protocol, start := range map[string]string{"simple": "Q ", "extended": "X "} {
			t.Run(name+"/"+protocol, func(t *testing.T) {
				distribute(t, "stock", "k int, reserved int, free int")
				w, admin := dial(t, cluster.DSNs()[0]), connect(t, 1)
				w.send(start + "copy stock " + test.list + " from stdin")
				w.until("G")
				admin.Run("alter table stock " + test.ddl)
				if w.send("d 1\t5\t95", "c"); protocol == "extended" {
					w.send("S")
				}
				w.expect(test.answer, "Z I")
				w.send("Q select count(*) from stock")
				w.expect("T", "D "+test.stored, "C SELECT 1", "Z I")
			})
		}
	}
}

func TestADescriptionWaitsForAMigration(t *testing.T) {
	distribute(t, "payments", "k int, cents bigint")
	admin := connect(t, 1)
	testcluster.Check(t, loadPayment(t, connect(t, 0), 1))
	admin.Run("begin; alter table payments alter cents type float8")
	loader, loaded := connect(t, 0), make(chan error)
	go func() { loaded <- loadPayment(t, loader, 2) }()
	connect(t, 0).Await("t", "select count(*) > 0 from pg_locks where not granted and pid = %d", loader.PgConn().PID())
	admin.Run("commit")
	testcluster.Check(t, <-loaded)
	admin.Want("990; 990", "select cents from payments")
}

// pgx keeps the description by which it encodes a COPY.
func TestABinaryCopyKeepsToItsDescription(t *testing.T) {
	distribute(t, "payments", "k int, cents bigint")
	admin, loader := connect(t, 1), connect(t, 0)
	testcluster.Check(t, loadPayment(t, loader, 1))
	admin.Run("create domain pennies as bigint; alter table payments alter cents type pennies, add note text")
	testcluster.Check(t, loadPayment(t, loader, 2))
	admin.Run("alter table payments alter cents type float8; drop domain pennies")
	for range 2 {
		testcluster.WantError(t, loadPayment(t, loader, 3), "0A000")
	}
	testcluster.Check(t, loader.DeallocateAll(t.Context()))
	testcluster.Check(t, loadPayment(t, loader, 3))
	admin.Want("990; 990; 990", "select cents from payments")
}

// PostgreSQL would have kept the migration waiting.
func TestAMigrationRestartsTheBlockThatDescribedItsTable(t *testing.T) {
	for name, next := range map[string][]string{"query": {"B - -", "E -", "S"}, "COPY": {"Q copy stock from stdin"}} {
		t.Run(name, func(t *testing.T) {
			distribute(t, "stock", "k int, reserved int, free int")
			w := dial(t, cluster.DSNs()[0])
			w.send("Q begin", "P - table stock", "DS -", "S")
			w.until("Z")
			w.until("Z")
			connect(t, 0).Run("alter table stock drop reserved, add sold int")
			w.send(next...)
			w.expect("E 40001", "Z E")
		})
	}
}

func TestABlockCopiesIntoTheTableThatItHasChangedItself(t *testing.T) {
	distribute(t, "stock", "k int, reserved int")
	w := dial(t, cluster.DSNs()[0])
	w.send("Q begin", "P - table stock", "DS -", "S", "Q alter table stock add free int")
	for range 3 {
		w.until("Z")
	}
	w.send("Q copy stock from stdin")
	w.until("G")
	w.send("d 1\t5\t95", "c", "Q commit")
	w.expect("C COPY 1", "Z T", "C COMMIT", "Z I")
}
