package ddl

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// moveChunk is how many bytes of rows are collected for a shard before they are sent.
const moveChunk = 32 << 10

// route is the shard whose rows are copied, and those that get them.
type route struct{ from, to []int }

func (c *change) way() route {
	if c.route != nil {
		return *c.route
	}
	return route{first, c.others()}
}

// shardOf returns the SQL for the shard of a row of r.
func shardOf(r *catalog.Relation) string {
	key := r.KeyColumn()
	return "sluice.shard_of(" + key.Base.Hashable(sqltext.Quote(key.Name)) + ")"
}

// move puts shard 0's rows of r where they belong. Holders are the shards that have rows
// now; those on any but shard 0 are replaced. The table is locked on all shards.
func (c *change) move(r *catalog.Relation, holders []int) error {
	table := r.QualifiedName()
	size, err := c.ask(sql(sizeSQL, table))
	if err != nil || size.value() == "0" || c.after.Shards == 1 {
		return err
	}
	if r.Kind == catalog.Distributed {
		if err := c.do(first, privileged("require_no_deferred_checks", table, "false")); err != nil {
			return err
		}
	}
	if err := c.rewrite(r, holders, "sluice_moving"); err != nil {
		return err
	}
	staged, err := c.needsOwner(r)
	if err != nil {
		return err
	}
	onTable, copyRows := func(text string) shardwire.Statement { return sql(text) }, c.copyDirectly
	if staged {
		onTable, copyRows = func(text string) shardwire.Statement { return asOwner(r, text) }, c.copyAsOwner
	}
	if err := c.unpublished(holders[1:], onTable("DELETE FROM ONLY "+table)); err != nil {
		return err
	}
	if err := c.withStoredColumns(r, copyRows); err != nil {
		return err
	}
	return c.rewrite(r, holders, "heap")
}

// rewrite changes r's access method, if the transaction's snapshot may lack rows that were committed before it got the lock.
// A rewrite reads the latest rows whatever the snapshot, and makes them this transaction's own.
func (c *change) rewrite(r *catalog.Relation, shards []int, method string) error {
	if c.Options.Level != txn.RepeatableRead {
		return nil
	}
	return c.do(shards, sql("ALTER TABLE ONLY "+r.QualifiedName()+" SET ACCESS METHOD "+method))
}

// needsOwner reports whether a statement on r could run a user's function, and the session's role is not r's owner.
func (c *change) needsOwner(r *catalog.Relation) (bool, error) {
	if !slices.ContainsFunc(c.after.UserFunctions(), func(f *catalog.Function) bool { return f.Source != "" }) {
		return false, nil
	}
	other, err := c.ask(sql(`SELECT pg_catalog.pg_get_userbyid(relowner) OPERATOR(pg_catalog.<>) current_user
		FROM pg_catalog.pg_class WHERE oid OPERATOR(pg_catalog.=) $1::pg_catalog.oid`, fmt.Sprint(r.OID)))
	return other.value() == "t", err
}

func asOwner(r *catalog.Relation, statement string) shardwire.Statement {
	return privileged("as_owner", r.QualifiedName(), statement+"; SELECT NULL")
}

// withStoredColumns has copyRows copy every column that r stores, the generated ones too. Those that leave shard 0 are deleted there.
func (c *change) withStoredColumns(r *catalog.Relation, copyRows func(r *catalog.Relation, columns []catalog.Column) error) error {
	var generated []string
	var columns []catalog.Column
	if slices.ContainsFunc(r.Columns, func(column catalog.Column) bool { return column.Generated }) {
		replies, err := c.send(c.way().to, privileged("stop_generating", r.QualifiedName()))
		if err != nil {
			return err
		}
		if err := json.Unmarshal([]byte(replies[0][0].value()), &generated); err != nil {
			return err
		}
	}
	for _, column := range r.Columns {
		if !column.Generated || slices.Contains(generated, column.Name) {
			columns = append(columns, column)
		}
	}
	if err := copyRows(r, columns); err != nil || len(generated) == 0 {
		return err
	}
	return c.do(c.way().to, privileged("resume_generating", r.QualifiedName(), asJSON(generated)))
}

// listColumns returns the columns' names, and what to select so that their values read back the same.
func (c *change) listColumns(columns []catalog.Column) (list, values string) {
	var names, exact []string
	for _, column := range columns {
		name := sqltext.Quote(column.Name)
		names, exact = append(names, name), append(exact, c.after.Exactly(name, column.Type))
	}
	return strings.Join(names, ", "), strings.Join(exact, ", ")
}

// withColumns names a table to write. It may have no column.
func withColumns(table, list string) string {
	if list == "" {
		return table
	}
	return table + " (" + list + ")"
}

func (c *change) copyDirectly(r *catalog.Relation, columns []catalog.Column) error {
	if r.Kind == catalog.Distributed {
		return c.distribute(r, columns)
	}
	list, values := c.listColumns(columns)
	toAll := func(line []byte) (int, []byte, error) { return everyShard, line, nil }
	return c.copyOut("SELECT "+values+" FROM ONLY "+r.QualifiedName(), r.QualifiedName(), list, toAll)
}

// copyAsOwner takes the rows through a table of their text, since COPY cannot run as another role than the session's.
func (c *change) copyAsOwner(r *catalog.Relation, columns []catalog.Column) error {
	table, target := r.QualifiedName(), strconv.Itoa(everyShard)
	if r.Kind == catalog.Distributed {
		target = shardOf(r)
	}
	list, _ := c.listColumns(columns)
	_, row := c.listColumns(r.Columns)
	if err := c.do(c.all(), privileged("open_stage")); err != nil {
		return err
	}
	if err := c.do(c.way().from, asOwner(r, fmt.Sprintf("INSERT INTO sluice.stage SELECT %s, pg_catalog.format('%%s', ROW(%s)) FROM ONLY %s moved", target, row, table))); err != nil {
		return err
	}
	if err := c.copyOut("SELECT shard, line FROM sluice.stage", "sluice.stage", "line", byNumber); err != nil {
		return err
	}
	if err := c.do(c.way().to, asOwner(r, fmt.Sprintf(`INSERT INTO %[3]s OVERRIDING SYSTEM VALUE
		SELECT %[2]s FROM (SELECT (parsed).* FROM (SELECT line::%[1]s AS parsed FROM sluice.stage OFFSET 0) lines) moved`, table, list, withColumns(table, list)))); err != nil {
		return err
	}
	if r.Kind == catalog.Distributed {
		if err := c.unpublished(first, asOwner(r, fmt.Sprintf("DELETE FROM ONLY %s WHERE %s OPERATOR(pg_catalog.<>) 0", table, target))); err != nil {
			return err
		}
	}
	return c.do(c.all(), privileged("close_stage"))
}

// sorter takes a line of COPY's text, and returns its shard, or everyShard, and the part that goes there.
type sorter func(line []byte) (shard int, row []byte, err error)

const everyShard = -1

// byNumber is the sorter of lines that start with their shard.
func byNumber(line []byte) (shard int, row []byte, err error) {
	number, row, _ := bytes.Cut(line, []byte{'\t'})
	shard, err = strconv.Atoi(string(number))
	return shard, row, err
}

// copyOut streams a query's rows into the listed columns of a table on other shards. Unless all go to every one, they come from shard 0.
func (c *change) copyOut(query, table, list string, sort sorter) error {
	parts := []txn.Statement{c.part(sql("COPY ("+query+") TO STDOUT (ENCODING 'UTF8')"), c.way().from[0], false)}
	in := shardwire.Statement{SQL: fmt.Sprintf("COPY %s FROM STDIN (ENCODING 'UTF8')", withColumns(table, list)), Options: shardwire.CopiesIn}
	for _, shard := range c.way().to {
		parts = append(parts, c.part(in, shard, true))
	}
	run, err := c.start(parts)
	if err != nil {
		return err
	}
	defer run.Close()
	if err := relay(run, len(parts), sort); err != nil {
		return tidy(err, false)
	}
	for i := 1; i < len(parts); i++ {
		if _, err := c.shelf.read(run, i); err != nil {
			return tidy(err, false)
		}
	}
	return run.Close()
}

// relay passes the rows of a run's first statement to its others, whose indexes are their shards.
func relay(run *txn.Run, shards int, sort sorter) error {
	pending := make([][]byte, shards)
	flush := func(least int) error {
		for shard, rows := range pending {
			if len(rows) >= least {
				if err := run.CopyData(shard, rows); err != nil {
					return err
				}
				pending[shard] = rows[:0]
			}
		}
		return nil
	}
	for {
		messages, err := run.Next(0)
		if err != nil {
			return err
		}
		if messages == nil {
			break
		}
		if err := sortRows(messages, pending, sort); err != nil {
			return err
		}
		if err := flush(moveChunk); err != nil {
			return err
		}
	}
	err := flush(1)
	for shard := 1; shard < shards && err == nil; shard++ {
		err = run.CopyEnd(shard)
	}
	return err
}

// sortRows appends each row among messages to what is pending for its shards, shard 0 aside.
func sortRows(messages []byte, pending [][]byte, sort sorter) error {
	for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
		if m.Type() != 'd' {
			continue
		}
		target, row, err := sort(m.Body())
		switch {
		case err != nil || target >= len(pending):
			return fmt.Errorf("a row to move has no shard: %.20q", m.Body())
		case target > 0:
			pending[target] = append(pending[target], row...)
		case target == everyShard:
			for shard := 1; shard < len(pending); shard++ {
				pending[shard] = append(pending[shard], row...)
			}
		}
	}
	return nil
}
