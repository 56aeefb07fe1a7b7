package apply

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// Restricted is a superuser's Writer for a plain PostgreSQL. It writes other roles' tables as their owners, in a security-restricted
// operation, as logical replication does. Their code can then neither take another role, nor leave settings or work behind.
//
// SQL has no statement for that, but ANALYZE evaluates an index's predicate so. Each owner therefore gets a temporary table with
// one row, whose predicate does the task at hand. A view of the superuser's gives it all rows, whatever its rights and policies.
type Restricted struct {
	Direct
	path   string
	owners map[string]string
	// made has the names of the temporary relations, by the statements that made them.
	made map[string]string
}

// NewRestricted takes the search path of the owners' code, and the owners of the tables that are not for Direct.
func NewRestricted(conn *pgx.Conn, path string, owners map[string]string) *Restricted {
	return &Restricted{Direct{conn}, path, owners, map[string]string{}}
}

// These run under the users' search path, and so qualify all names. Each makes a relation called :NAME.
const (
	taskSQL = `CREATE TEMP TABLE :NAME (statement pg_catalog.text, arrays pg_catalog.text[], result pg_catalog.text[]); GRANT SELECT, UPDATE ON :NAME TO PUBLIC;
		CREATE FUNCTION :NAME() RETURNS pg_catalog.void LANGUAGE plpgsql AS $$ DECLARE task pg_catalog.record; done pg_catalog.text[]; BEGIN
			FOR task IN SELECT * FROM :NAME WHERE result IS NULL LOOP
				PERFORM pg_catalog.set_config('search_path', %s, true);
				EXECUTE task.statement INTO done USING task.arrays; UPDATE :NAME SET result = done;
			END LOOP; END $$;
		CREATE FUNCTION :NAME(boolean) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS 'BEGIN PERFORM :NAME(); RETURN false; END';
		GRANT EXECUTE ON FUNCTION :NAME(), :NAME(boolean) TO PUBLIC`
	workerSQL = `CREATE TEMP TABLE :NAME (once boolean); ALTER TABLE :NAME ALTER once SET STATISTICS 0; INSERT INTO :NAME VALUES (true);
		CREATE INDEX ON :NAME (once) WHERE %s(once); ALTER TABLE :NAME OWNER TO %s`
	viewSQL = `CREATE TEMP VIEW :NAME AS SELECT %s FROM ONLY %s; GRANT SELECT, INSERT, DELETE ON :NAME TO %s`
)

func (w *Restricted) relation(ctx context.Context, format string, args ...any) (string, error) {
	key := fmt.Sprintf(format, args...)
	if w.made[key] != "" {
		return w.made[key], nil
	}
	w.made[key] = "pg_temp.sluice_" + strings.ToLower(rand.Text())
	return w.made[key], w.Conn.PgConn().Exec(ctx, fmt.Sprintf(strings.ReplaceAll(format, ":NAME", w.made[key]), args...)).Close()
}

var errUndone = errors.New("its owner's part has not run, or has given other rows")

// run gives a statement the name of a table's view. It must have one array of text for a result, and takes its parameters from $1.
func (w *Restricted) run(ctx context.Context, t *Table, statement func(view string) string, arrays []string) (result []string, err error) {
	owner, view := w.owners[t.Name], t.Name // no view without columns can be written
	task, err := w.relation(ctx, taskSQL, strings.ReplaceAll(sqltext.Literal(w.path), "$", `\x24`))
	var worker string
	if err == nil {
		worker, err = w.relation(ctx, workerSQL, task, owner)
	}
	if err == nil && t.Columns != nil {
		view, err = w.relation(ctx, viewSQL, t.List(), t.Name, owner)
	}
	if err == nil {
		_, err = w.Conn.Exec(ctx, "INSERT INTO "+task+" VALUES ($1, $2)", statement(view), arrays)
	}
	if err == nil {
		_, err = w.Conn.Exec(ctx, "ANALYZE "+worker)
	}
	if err == nil {
		err = w.Conn.QueryRow(ctx, "SELECT result FROM "+task).Scan(&result)
	}
	if err == nil { // nothing vacuums a temporary table
		_, err = w.Conn.Exec(ctx, "TRUNCATE "+task)
	}
	if err == nil && result == nil {
		err = errUndone
	}
	return result, err
}

// Delete implements Writer.
func (w *Restricted) Delete(ctx context.Context, t *Table, d Deletion) (rows [][][]byte, err error) {
	if w.owners[t.Name] == "" {
		return w.Direct.Delete(ctx, t, d)
	}
	records, err := w.run(ctx, t, func(view string) string {
		deletion := "DELETE FROM ONLY " + view + " AS stored WHERE " + sqltext.ReplaceParams(d.Condition, func(n int) string { return fmt.Sprintf("$1[%d]", n) })
		if d.Returned == nil {
			return "WITH gone AS (" + deletion + ") SELECT '{}'::pg_catalog.text[]"
		}
		return "WITH gone AS (" + deletion + " RETURNING pg_catalog.concat(ROW(" + strings.Join(d.Returned, ", ") + "))) SELECT ARRAY(TABLE gone)"
	}, d.Arrays)
	for _, record := range records {
		row, ok := sqltext.CutRecord(record, len(d.Returned))
		if rows = append(rows, row); !ok {
			return nil, errUndone
		}
	}
	return rows, err
}

// Insert implements Writer. A record's fields are read as COPY reads them, whatever casts there are.
func (w *Restricted) Insert(ctx context.Context, t *Table, rows [][][]byte) error {
	if w.owners[t.Name] == "" {
		return w.Direct.Insert(ctx, t, rows)
	}
	records := make([]string, len(rows))
	for n, row := range rows {
		fields := make([]string, len(row))
		for i, value := range row {
			if value != nil {
				fields[i] = `"` + quoting.Replace(t.Columns[i].input(value)) + `"`
			}
		}
		records[n] = "(" + strings.Join(fields, ",") + ")"
	}
	_, err := w.run(ctx, t, func(view string) string {
		return fmt.Sprintf(`WITH stored AS (INSERT INTO %s OVERRIDING SYSTEM VALUE SELECT (r).* FROM (SELECT pg_catalog.unnest($1)::%[1]s OFFSET 0) AS given (r))
			SELECT '{}'::pg_catalog.text[]`, view)
	}, records)
	return err
}
