package differential

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

// openShards gives the pair a session on each shard's own PostgreSQL.
func (p *pair) openShards(c *testcluster.Cluster, shards int, schema string) {
	for shard := range shards {
		s := testcluster.Dial(p.t, c.SocketDSN(c.Primary(p.t, shard)))
		s.Run("SET DateStyle = 'ISO, MDY'; " + usualSettings(schema))
		p.shards = append(p.shards, s.PgConn())
	}
}

// awaitLanding returns once the shards' own PostgreSQLs show all that has been committed. A gateway answers before they do.
func (p *pair) awaitLanding() {
	const prepared = "SELECT transaction FROM pg_prepared_xacts"
	for _, shard := range p.shards {
		for _, row := range p.must(shard, prepared) {
			testcluster.Eventually(p.t, "a commit has landed", func() bool { return len(p.must(shard, prepared+" WHERE transaction = '"+string(row[0])+"'")) == 0 })
		}
	}
}

// differs runs a query on both, and describes any difference.
func (p *pair) differs(sql string) string { return p.differsOn(p.sluice, "Sluice", sql, p.plain) }

func (p *pair) differsOn(conn *pgconn.PgConn, name, sql string, model *pgconn.PgConn) string {
	got, want := p.run(conn, statement{sql: sql}), p.run(model, statement{sql: sql})
	if got.equals(want) && want.err == nil {
		return ""
	}
	return fmt.Sprintf("%.300s\n%s: %v\nexpected: %v", sql, name, got.without(want), want.without(got))
}

// copiesDiffer compares every copy of a reference table with shard 0's.
func (p *pair) copiesDiffer(table string) string {
	p.awaitLanding()
	for shard := 1; shard < len(p.shards); shard++ {
		if d := p.differsOn(p.shards[shard], fmt.Sprint("shard ", shard), "TABLE "+table, p.shards[0]); d != "" {
			return d
		}
	}
	return ""
}

// lookupsDiffer looks for each row of a distributed table by its key.
func (p *pair) lookupsDiffer(table, key string) string {
	lookups := []string{fmt.Sprintf("SELECT * FROM %s WHERE %s IS NULL", table, key)}
	for _, row := range p.must(p.plain, fmt.Sprintf("SELECT DISTINCT %s FROM %s WHERE %[1]s IS NOT NULL", key, table)) {
		lookups = append(lookups, fmt.Sprintf("SELECT * FROM %s WHERE %s = %s", table, key, quote(string(row[0]))))
	}
	return p.differs(strings.Join(lookups, "; "))
}

// storageDiffers checks what a table's rows do not show: that its copies are equal, or its rows where their keys say.
func (p *pair) storageDiffers(t *table) string {
	switch t.placement {
	case "reference":
		return p.copiesDiffer(t.name)
	case "distributed":
		return p.lookupsDiffer(t.name, t.columns[0].name)
	}
	return ""
}

// definitionsSQL leaves out how a default gets its number or time, which Sluice stores in its own way.
const definitionsSQL = `WITH own AS (SELECT * FROM pg_class WHERE relnamespace = current_schema::regnamespace)
	SELECT concat_ws(' ', relname, attnum, attname, format_type(atttypid, atttypmod), attnotnull, attgenerated,
		CASE WHEN attidentity <> '' OR expression ~* 'nextval|current_|now\(' THEN 'varies' ELSE expression END)
	FROM own JOIN pg_attribute ON attrelid = own.oid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum), pg_get_expr(adbin, adrelid) expression
	WHERE relkind IN ('r', 'p') AND attnum > 0 AND NOT attisdropped
	UNION ALL SELECT concat_ws(' ', relname, conname, pg_get_constraintdef(k.oid)) FROM own JOIN pg_constraint k ON conrelid = own.oid
	UNION ALL SELECT concat_ws(' ', pg_get_indexdef(indexrelid), indisvalid) FROM own JOIN pg_index ON indrelid = own.oid
	UNION ALL SELECT concat_ws(' ', relname, relkind, pg_get_expr(relpartbound, oid)) FROM own`

// definitionsDiffer compares the schema that clients see, and each shard's, with PostgreSQL's.
func (p *pair) definitionsDiffer() string {
	d := p.differs(definitionsSQL)
	p.awaitLanding()
	for shard := 0; shard < len(p.shards) && d == ""; shard++ {
		d = p.differsOn(p.shards[shard], fmt.Sprint("shard ", shard), definitionsSQL, p.plain)
	}
	return d
}
