package movein_test

import "testing"

func TestValuesThatPrintInexactlyAreAnObstacle(t *testing.T) {
	m, old, cluster := start(t, `CREATE EXTENSION seg; CREATE DOMAIN level AS seg; CREATE TYPE reading AS (note text, levels level[]); CREATE TYPE wishes AS RANGE (subtype = tsquery);
		CREATE TABLE t (id int PRIMARY KEY, r reading, w wishes, x xml); INSERT INTO t VALUES (1, ROW('', '{123456}'), wishes('a & b & c', NULL), E'\n<a/>')`, "")
	m.pause()
	for column, value := range map[string]string{"r": "ROW('', '{1234561}')", "w": "wishes(NULL, 'a & (b & c)')", "x": `'<?xml version="1.0"?><a/>'`} {
		old.Run("DELETE FROM t WHERE id = 2; INSERT INTO t (id, %s) VALUES (2, %s)", column, value)
		m.fails("--check", "values of public.t."+column)
		m.fails("--switch", "values of public.t."+column)
	}
	old.Run("DELETE FROM t WHERE id = 2")
	m.must("--switch")
	cluster.Run("UPDATE t SET r = ROW('', '{1234561}')")
	m.fails("--back", "values of public.t.r")
}
