package failover

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// witness is a way to learn of a commit. before runs ahead of it, and ask once PostgreSQL shows it.
type witness struct {
	before, ask string
	// sign is the answer, or the SQLSTATE, that only the commit explains.
	sign string
}

func TestNoAnswerTellsOfACommitThatIsThenLost(t *testing.T) {
	const committed = "BEGIN ISOLATION LEVEL READ COMMITTED; "
	for write, witnesses := range map[string][]witness{
		"INSERT INTO told VALUES (1); INSERT INTO told_later VALUES (1); DELETE FROM told WHERE k = 0": {
			{"SELECT k FROM told WHERE k = 1", "SELECT k FROM told WHERE k = 1", "1"},
			{"", "SELECT count(*) FROM told WHERE k = 0", "0"},
			{"", "SELECT told_max()", "1"},
			{"", "SELECT k FROM told_view", "1"},
			{"", "SELECT 1 / (1 - k) FROM told", "22012"},
			{committed + "SELECT 1", "SELECT max(k) FROM told", "1"},
			{committed + "DECLARE c CURSOR FOR SELECT 1", "DECLARE d CURSOR FOR TABLE told; FETCH d", "1"},
			{"BEGIN; SELECT 1", "INSERT INTO told VALUES (1)", "23505"},
			{"BEGIN; SELECT 1", "INSERT INTO told VALUES (0) RETURNING k", "0"},
			{committed + "SELECT 1", "INSERT INTO told_child VALUES (1) RETURNING k", "1"},
			{committed + "INSERT INTO told_later VALUES (1)", "COMMIT", "23505"},
			{"BEGIN; INSERT INTO told_later VALUES (1)", "SET CONSTRAINTS ALL IMMEDIATE", "23505"},
		},
		"ALTER TABLE told_child ADD extra int; CREATE TABLE told_new (k int)": {
			{"", "SELECT count(extra) FROM told_child", "0"},
			{"", "SELECT count(*) FROM told_new", "0"},
			{"", "SELECT count(*) FROM pg_class WHERE relname = 'told_new'", "1"},
			{"", "SELECT to_regclass('told_new')", "told_new"},
			{"", "SELECT 'told_new'::regclass", "told_new"},
			// After the failover this succeeds, and the other witnesses must not find its table.
			{"", "BEGIN; CREATE TABLE told_new (k int); ROLLBACK", "42P07"},
		},
	} {
		cluster.Heal(t)
		writer := cluster.Session(t, 0)
		writer.Run(`CREATE TABLE told (k int PRIMARY KEY); CREATE TABLE told_child (k int REFERENCES told);
			CREATE TABLE told_later (k int UNIQUE DEFERRABLE INITIALLY DEFERRED); CREATE VIEW told_view AS TABLE told;
			CREATE OR REPLACE FUNCTION told_max() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN max(k) FROM told; END';
			INSERT INTO told VALUES (0)`)
		// With its constraint checked now, the commit does not wait for the witnesses' rows.
		writer.Run("BEGIN; " + write + "; SET CONSTRAINTS ALL IMMEDIATE")
		writerID := writer.ID()
		sessions := make([]testcluster.Session, len(witnesses))
		primary := cluster.Primary(t, 0)
		postgres := behindSluice(t, primary)
		backend := postgres.Int("SELECT pid FROM pg_stat_activity WHERE backend_xid IS NOT NULL AND usename = 'sluice'")
		for i, w := range witnesses {
			sessions[i] = cluster.Session(t, 0)
			sessions[i].Run(w.before)
		}

		freezeReceivers(t, primary)
		commit := writer.Start("COMMIT")
		awaitOrEnd(postgres, "SELECT count(*) = 0 FROM pg_stat_activity WHERE pid = %d AND backend_xid IS NOT NULL", backend)
		var answers []func() (string, error)
		for i, w := range witnesses {
			answers = append(answers, sessions[i].Start(w.ask))
		}
		_, _ = commit() // the lookup tells
		lost := cluster.Session(t, 0).Outcome(writerID) == "aborted"
		if !lost {
			t.Error("a commit survived that no standby had received")
		}
		for i, w := range witnesses {
			answer, err := answers[i]()
			if lost && (answer == w.sign || testcluster.SQLState(err) == w.sign) {
				t.Errorf("%s gave %q, %v", w.ask, answer, err)
			}
			sessions[i].Run("ROLLBACK; TABLE told_child") // a gateway that had kept the lost schema could run nothing
		}
		// A deferrable constraint anywhere adds a step to the commits of later tests.
		writer.Run("DROP TABLE IF EXISTS told, told_later, told_child, told_new CASCADE")
	}
}
