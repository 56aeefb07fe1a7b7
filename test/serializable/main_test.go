// Package serializable_test looks for the anomalies that snapshot isolation allows. Each is also shown at REPEATABLE READ.
package serializable_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

const serializable, repeatable = "BEGIN ISOLATION LEVEL SERIALIZABLE", "BEGIN ISOLATION LEVEL REPEATABLE READ"

var cluster *testcluster.Cluster

func TestMain(m *testing.M) {
	testcluster.Main(m, &cluster, testcluster.Options{Shards: 3, Replicas: 1, Gateways: 2})
}

// ward is a table with two doctors on call on each shard. In its statements, :t is its name and :a, :b and :c are keys of three shards.
type ward struct {
	testcluster.Session
	names *strings.Replacer
}

var wards atomic.Int64

func newWard(s testcluster.Session) ward {
	names := []string{":t", fmt.Sprint("ward", wards.Add(1))}
	for shard, name := range []string{":a", ":b", ":c"} {
		names = append(names, name, s.Run("SELECT min(g) FROM generate_series(1, 1000) g WHERE sluice.shard_of(g) = %d", shard))
	}
	w := ward{s, strings.NewReplacer(names...)}
	w.Run(w.sql(`CREATE TABLE :t (k int, id int, badge int UNIQUE, on_call boolean DEFAULT true, PRIMARY KEY (k, id));
		SELECT create_distributed_table(':t', 'k');
		CREATE TABLE :t_shifts (k int, id int, PRIMARY KEY (k, id));
		SELECT create_distributed_table(':t_shifts', 'k');
		ALTER TABLE :t_shifts ADD FOREIGN KEY (k, id) REFERENCES :t;
		CREATE FUNCTION :t_add(key int) RETURNS boolean LANGUAGE plpgsql AS
			'BEGIN INSERT INTO :t_shifts VALUES (key, 1); RAISE no_data_found; EXCEPTION WHEN no_data_found THEN RETURN true; END';
		CREATE FUNCTION :t_count(key int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM :t WHERE k = key AND on_call); END'`))
	w.Run(w.sql("INSERT INTO :t SELECT k, id, n * 10 + id FROM unnest(ARRAY[:a, :b, :c]) WITH ORDINALITY u (k, n), generate_series(1, 2) id"))
	return w
}

func (w ward) sql(text string) string { return w.names.Replace(text) }

// race has two transactions read, then write, then commit. It returns how many did. A read may fail, if it mends that itself.
func (w ward) race(sessions [2]testcluster.Session, begin string, reads [2][]string, writes [2]string) (commits int) {
	w.T.Helper()
	for i, s := range sessions {
		s.Run(begin)
		for _, read := range reads[i] {
			if _, err := s.Try(w.sql(read)); err != nil {
				testcluster.WantError(w.T, err, "23505")
			}
		}
	}
	for i, s := range sessions {
		s.Run(w.sql(writes[i]))
	}
	for _, s := range sessions {
		if _, err := s.Try("COMMIT"); err != nil {
			testcluster.WantError(w.T, err, "40001")
		} else {
			commits++
		}
	}
	return commits
}

func leave(key string, id int) string {
	return fmt.Sprintf("UPDATE :t SET on_call = false WHERE k = %s AND id = %d", key, id)
}

func both(reads ...string) [2][]string { return [2][]string{reads, reads} }
