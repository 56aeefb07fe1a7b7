package serializable_test

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// crosswise has the first read key :b in place of :k, and the second key :a.
func crosswise(reads ...string) (each [2][]string) {
	for _, read := range reads {
		each[0], each[1] = append(each[0], strings.ReplaceAll(read, ":k", ":b")), append(each[1], strings.ReplaceAll(read, ":k", ":a"))
	}
	return each
}

const countAll = "SELECT count(*) FROM :t WHERE on_call"

var leaveApart = [2]string{leave(":a", 1), leave(":b", 1)}

func pair(t *testing.T) [2]testcluster.Session {
	return [2]testcluster.Session{cluster.Session(t, 0), cluster.Session(t, 1)}
}

func TestOneOfTwoSkewedTransactionsCommits(t *testing.T) {
	for name, c := range map[string]struct {
		reads  [2][]string
		writes [2]string
	}{
		"a scan":           {both(countAll), leaveApart},
		"within one shard": {both(countAll + " AND k = :a"), [2]string{leave(":a", 1), leave(":a", 2)}},
		"rows by key":      {crosswise("SELECT on_call FROM :t WHERE k = :k AND id = 1"), leaveApart},
		"two written shards": {crosswise("SELECT on_call FROM :t WHERE k = :k AND id = 1"),
			[2]string{leave(":c", 1) + ";" + leave(":a", 1), leave(":c", 2) + ";" + leave(":b", 1)}},
		"phantoms":                 {both("SELECT FROM :t WHERE id = 3"), [2]string{"INSERT INTO :t VALUES (:a, 3)", "INSERT INTO :t VALUES (:b, 3)"}},
		"updates that find no row": {crosswise(leave(":k", 3)), [2]string{"INSERT INTO :t VALUES (:a, 3)", "INSERT INTO :t VALUES (:b, 3)"}},
		"absent values of a global key": {[2][]string{{"SELECT FROM :t WHERE badge = 98"}, {"SELECT FROM :t WHERE badge = 99"}},
			[2]string{"INSERT INTO :t VALUES (:a, 3, 99)", "INSERT INTO :t VALUES (:b, 3, 98)"}},
		"a function":                        {crosswise("SELECT :t_count(:k)"), leaveApart},
		"a join":                            {both("SELECT count(*) FROM :t x JOIN :t y USING (id) WHERE x.on_call AND y.on_call"), leaveApart},
		"an export":                         {both("COPY :t TO STDOUT"), leaveApart},
		"an open cursor":                    {both("DECLARE c CURSOR FOR SELECT * FROM :t, generate_series(1, 200000)", "FETCH c"), leaveApart},
		"a closed cursor":                   {both("DECLARE c CURSOR FOR SELECT * FROM :t, generate_series(1, 200000)", "FETCH c", "CLOSE c"), leaveApart},
		"a lock given back":                 {crosswise("SAVEPOINT s", "SELECT on_call FROM :t WHERE k = :k AND id = 1 FOR UPDATE", "ROLLBACK TO s"), leaveApart},
		"a skipped duplicate":               {crosswise("INSERT INTO :t VALUES (:k, 1) ON CONFLICT (k, id) DO NOTHING"), deleteApart},
		"a caught duplicate":                {crosswise("SAVEPOINT s", "INSERT INTO :t VALUES (:k, 1)", "ROLLBACK TO s"), deleteApart},
		"a child that a handler takes back": {crosswise("SELECT :t_add(:k)"), deleteApart},
		"an insert that is taken back": {crosswise("SAVEPOINT s", "INSERT INTO :t VALUES (:k, 3)", "ROLLBACK TO s"),
			[2]string{"INSERT INTO :t VALUES (:a, 3)", "INSERT INTO :t VALUES (:b, 3)"}},
		"a child that is taken back": {crosswise("SAVEPOINT s", "INSERT INTO :t_shifts VALUES (:k, 1)", "ROLLBACK TO s"), deleteApart},
		"a parent's deletion that is taken back": {crosswise("SAVEPOINT s", "DELETE FROM :t WHERE k = :k AND id = 1", "ROLLBACK TO s"),
			[2]string{"INSERT INTO :t_shifts VALUES (:a, 1)", "INSERT INTO :t_shifts VALUES (:b, 1)"}},
		"a caught duplicate of a global key": {[2][]string{
			{"SAVEPOINT s", "INSERT INTO :t VALUES (:c, 3, 21)", "ROLLBACK TO s"}, {"SAVEPOINT s", "INSERT INTO :t VALUES (:c, 4, 11)", "ROLLBACK TO s"},
		}, deleteApart},
		"a skipped duplicate of a global key": {[2][]string{
			{"INSERT INTO :t VALUES (:c, 3, 21) ON CONFLICT DO NOTHING"}, {"INSERT INTO :t VALUES (:c, 4, 11) ON CONFLICT DO NOTHING"},
		}, deleteApart},
	} {
		t.Run(name, func(t *testing.T) {
			for begin, want := range map[string]int{repeatable: 2, serializable: 1} {
				sessions := pair(t)
				if got := newWard(sessions[0]).race(sessions, begin, c.reads, c.writes); got != want {
					t.Errorf("after %s, %d committed", begin, got)
				}
			}
		})
	}
}

var deleteApart = [2]string{"DELETE FROM :t WHERE k = :a AND id = 1", "DELETE FROM :t WHERE k = :b AND id = 1"}

func TestTransactionsThatReadOtherRowsBothCommit(t *testing.T) {
	for name, reads := range map[string][2][]string{
		"other rows of the keys": crosswise("SELECT on_call FROM :t WHERE k = :k AND id = 2"),
		"a third key":            both(countAll + " AND k = :c"),
		"their own keys":         {{countAll + " AND k = :a"}, {countAll + " AND k = :b"}},
	} {
		sessions := pair(t)
		if got := newWard(sessions[0]).race(sessions, serializable, reads, leaveApart); got != 2 {
			t.Errorf("after reading %s, %d committed", name, got)
		}
	}
}

func TestAReaderNeverFails(t *testing.T) {
	w, reader := newWard(cluster.Session(t, 0)), cluster.Session(t, 1)
	reader.RunEach(serializable+", DEFERRABLE", w.sql(countAll))
	w.Run(w.sql("UPDATE :t SET on_call = false"))
	reader.Want("6", w.sql(countAll))
	reader.Want("serializable", "SHOW transaction_isolation")
	reader.Run("COMMIT")
}

func TestEveryWayToAskForItCounts(t *testing.T) {
	admin := cluster.Session(t, 0)
	admin.RunEach("CREATE ROLE strict LOGIN PASSWORD 'p' IN ROLE sluice", "ALTER ROLE strict SET default_transaction_isolation = serializable")
	for _, c := range []struct{ query, setUp, begin string }{
		{begin: "BEGIN; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE"},
		{begin: "BEGIN; SET LOCAL transaction_isolation = 'SERIALIZABLE'"},
		{setUp: "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE", begin: "BEGIN"},
		{setUp: `SET "Default_Transaction_Isolation" = 'Serializable'`, begin: "BEGIN"},
		{setUp: "SELECT set_config('default_transaction_isolation', 'serializable', false)", begin: "BEGIN"},
		{setUp: serializable, begin: "COMMIT AND CHAIN"},
		{query: "default_transaction_isolation=serializable", begin: "BEGIN"},
		{query: "options=-c%20default_transaction_isolation%3Dserializable", begin: "BEGIN"},
		{query: "user=strict&password=p", begin: "BEGIN"},
	} {
		w := newWard(admin)
		var sessions [2]testcluster.Session
		for i := range sessions {
			if sessions[i] = testcluster.Dial(t, cluster.DSNs()[i]+"?"+c.query); c.setUp != "" {
				sessions[i].Run(c.setUp)
			}
		}
		if got := w.race(sessions, c.begin, both(countAll), leaveApart); got != 1 {
			t.Errorf("with %+v, %d committed", c, got)
		}
	}
}
