package differential

import (
	"bytes"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestNewStatementsRunWhileShardZeroIsDown(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	p := connect(t, c.DSNs()[0], reference.DSN(t), "stand_in")
	p.must(p.sluice, "SET sluice.retry_timeout = '1s'")
	p.must(p.sluice, "CREATE TABLE plain (a text); INSERT INTO plain SELECT string_agg(md5(i::text), '') FROM generate_series(1, 2000) i")
	p.both("CREATE TYPE mood AS ENUM ('sad', 'glad'); CREATE TABLE t (k int, m mood[])")
	p.must(p.sluice, "SELECT create_distributed_table('t', 'k')")
	p.both("INSERT INTO t VALUES (5, '{sad}')")
	before := p.sluice.ExecParams(t.Context(), "SELECT m FROM t WHERE k = 5", nil, nil, nil, []int16{1}).Read()
	if before.Err != nil {
		t.Fatal(before.Err)
	}

	if err := c.Kill(c.Primary(t, 0).Name); err != nil {
		t.Fatal(err)
	}
	if a := p.run(p.sluice, statement{sql: "SELECT count(*) FROM plain"}); a.err == nil || a.err.Code != "40001" {
		t.Fatalf("a statement for shard 0 gave %v", a)
	}
	p.both("BEGIN; INSERT INTO t (m, k) VALUES ('{glad}', 5)")
	p.agree(statement{sql: "SELECT k, m::text FROM t WHERE k = 5 ORDER BY m", ordered: true})
	p.both("COMMIT")
	arrayType := before.FieldDescriptions[0].DataTypeOID
	after := p.sluice.ExecParams(t.Context(), "SELECT m FROM t WHERE m = $1 AND k = 5", before.Rows[0], []uint32{arrayType}, []int16{1}, []int16{1}).Read()
	if after.Err != nil || len(after.Rows) != 1 || !bytes.Equal(after.Rows[0][0], before.Rows[0][0]) || after.FieldDescriptions[0].DataTypeOID != arrayType {
		t.Errorf("got %+v, want %+v", after, before)
	}
}
