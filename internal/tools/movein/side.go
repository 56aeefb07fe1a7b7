package movein

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/tools/follow"
	"github.com/sluicedb/sluice/internal/tools/movein/apply"
)

// formats have both sides print and read values alike, whatever their defaults.
var formats = map[string]string{
	"datestyle": "ISO, MDY", "intervalstyle": "postgres", "timezone": "UTC", "extra_float_digits": "3", "bytea_output": "hex", "lc_monetary": "C",
}

// oldSettings are for the old server. Replayed rows fire no triggers. The short timeout has autovacuum give way to the fence at once.
// Keepalives end the sessions of a command whose machine has died, which would keep its turn and its slot.
var oldSettings = map[string]string{
	"session_replication_role": "replica", "deadlock_timeout": "50ms", "synchronous_commit": "on",
	"tcp_keepalives_idle": "20", "tcp_keepalives_interval": "5", "tcp_keepalives_count": "5",
}

var settings = map[string]string{
	"client_encoding": "UTF8", "xmloption": "content", "standard_conforming_strings": "on", "array_nulls": "on", "row_security": "off",
	"statement_timeout": "0", "lock_timeout": "0", "idle_in_transaction_session_timeout": "0", "idle_session_timeout": "0",
	"default_transaction_isolation": "read committed", "default_transaction_read_only": "off", "application_name": "sluice import",
}

// side is the old server or the cluster. Most steps are the same in both directions.
type side struct {
	*pgx.Conn
	config *pgx.ConnConfig
	isOld  bool
	// path is the search path of the users' code.
	path string
	// guard begins each transaction that changes the cluster; see turn.go.
	guard string
	// owners are the roles that work on some of the cluster's relations; see owners.go.
	owners map[string]string
	// readings is set while the cluster leads and is read; see leading.go.
	readings map[string]reading
	// snapshot is the one that its transactions import, if any.
	snapshot string
}

func configure(dsn string, more ...map[string]string) (*pgx.ConnConfig, error) {
	config, err := pgx.ParseConfig(dsn)
	if err == nil {
		config.DefaultQueryExecMode = pgx.QueryExecModeDescribeExec
		for _, values := range append(more, settings) {
			maps.Copy(config.RuntimeParams, values)
		}
	}
	return config, err
}

func connect(ctx context.Context, config *pgx.ConnConfig) (side, error) {
	conn, err := pgx.ConnectConfig(ctx, config)
	return side{Conn: conn, config: config}, err
}

// again opens another connection to the same side.
func (s side) again(ctx context.Context) (side, error) {
	other, err := connect(ctx, s.config)
	other.isOld, other.path, other.guard, other.owners, other.readings = s.isOld, s.path, s.guard, s.owners, s.readings
	return other, err
}

func (s side) close() { _ = s.Close(context.Background()) }

// run sends each text as one message, and so as one transaction.
func (s side) run(ctx context.Context, texts ...string) error {
	for _, text := range texts {
		if err := s.PgConn().Exec(ctx, text).Close(); err != nil {
			return err
		}
	}
	return nil
}

func (s side) texts(ctx context.Context, sql string, args ...any) ([]string, error) {
	rows, _ := s.Query(ctx, sql, args...)
	return pgx.CollectRows(rows, pgx.RowTo[string])
}

// collect runs a query with no schema in the path, so that it prints all names in full.
func collect[T any](ctx context.Context, s side, row pgx.RowToFunc[T], sql string, args ...any) (found []T, err error) {
	err = s.run(ctx, "BEGIN; SET LOCAL search_path = ''; SET LOCAL jit = off")
	if err == nil {
		rows, _ := s.Query(ctx, sql, args...)
		found, err = pgx.CollectRows(rows, row)
	}
	return found, errors.Join(err, s.run(ctx, "ROLLBACK"))
}

func (s side) qualified(ctx context.Context, sql string) ([]string, error) {
	return collect(ctx, s, pgx.RowTo[string], sql)
}

// relationsSQL selects from the users' own relations.
const relationsSQL = ` FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'sluice', 'sluice_import')
	AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = c.tableoid AND objid = c.oid AND deptype = 'e')`

// nameSQL is the Name of an apply.Table.
const nameSQL = `format('"%s"."%s"', replace(nspname, '"', '""'), replace(relname, '"', '""'))`

// xmlSQL gives each apply.Path of a column.
const xmlSQL = `WITH RECURSIVE parts (type, path) AS (
		SELECT atttypid, '{}'::bigint[]
		UNION ALL SELECT part, path || step FROM parts JOIN pg_type y ON y.oid = type, LATERAL (
			SELECT typbasetype, '{}'::bigint[] WHERE typtype = 'd' UNION ALL SELECT typelem, '{0}' WHERE typtype = 'b' AND typelem <> 0
			UNION ALL SELECT f.atttypid, ARRAY[row_number() OVER (ORDER BY f.attnum)] FROM pg_attribute f WHERE f.attrelid = typrelid AND f.attnum > 0 AND NOT f.attisdropped) AS p (part, step))
	SELECT json_agg(path ORDER BY path) FROM parts WHERE type = 'xml'::regtype`

const tablesSQL = `SELECT json_build_object('Name', ` + nameSQL + `, 'Keyed', key IS NOT NULL, 'Columns', (
		SELECT json_agg(json_build_object('Name', attname, 'Type', format_type(atttypid, atttypmod), 'Key', coalesce(attnum = ANY (key), true),
			'XML', (` + xmlSQL + `)) ORDER BY attname)
		FROM pg_attribute WHERE attrelid = t.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''),
		'Generated', (SELECT json_agg(attname ORDER BY attname) FROM pg_attribute WHERE attrelid = t.oid AND NOT attisdropped AND attgenerated <> ''))::text
	FROM (SELECT c.oid, nspname, relname, (SELECT indkey[:indnkeyatts - 1] FROM pg_index
		WHERE indrelid = c.oid AND indimmediate AND CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END
			AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum = ANY (indkey) AND attgenerated <> '')) AS key` + relationsSQL + ` AND relkind = 'r') AS t
	ORDER BY nspname, relname`

func (s side) tables(ctx context.Context) (tables []apply.Table, err error) {
	texts, err := s.qualified(ctx, tablesSQL)
	if err == nil {
		err = json.Unmarshal([]byte("["+strings.Join(texts, ",")+"]"), &tables)
	}
	return tables, err
}

func names(tables []apply.Table) []string {
	all := make([]string, len(tables))
	for i, t := range tables {
		all[i] = t.Name
	}
	return all
}

// publish makes a publication anew. It locks one table at a time.
func (s side) publish(ctx context.Context, name string, tables []apply.Table) error {
	// From 18 on, PostgreSQL refuses to change a row whose identity has a generated column that is not published.
	options, err := s.texts(ctx, "SELECT ' WITH (publish_generated_columns = stored)' WHERE current_setting('server_version_num')::int >= 180000")
	if err != nil {
		return err
	}
	statements := []string{"DROP PUBLICATION IF EXISTS " + name, "CREATE PUBLICATION " + name + strings.Join(options, "")}
	for _, t := range tables {
		statements = append(statements, "ALTER PUBLICATION "+name+" ADD TABLE ONLY "+t.Name)
	}
	return s.write(ctx, statements...)
}

// newSlot returns where one begins, and the name of its snapshot, which lasts until done is called.
func (s side) newSlot(ctx context.Context, name string, temporary bool) (at follow.LSN, snapshot string, done func(), err error) {
	config := s.config.Config.Copy()
	if temporary && s.isOld { // it waits for the writers of all databases
		config.RuntimeParams["lock_timeout"] = fencePatience.String()
	}
	conn, err := follow.Connect(ctx, config)
	if err != nil {
		return 0, "", func() {}, err
	}
	slot, err := pglogrepl.CreateReplicationSlot(ctx, conn, name, "pgoutput", pglogrepl.CreateReplicationSlotOptions{Temporary: temporary, SnapshotAction: "EXPORT_SNAPSHOT"})
	if err == nil {
		at, err = pglogrepl.ParseLSN(slot.ConsistentPoint)
	}
	return at, slot.SnapshotName, func() { _ = conn.Close(ctx) }, err
}

// dropSlot waits for the slot's reader to leave. It goes by SQL, since a replication command would act outside the turn.
func (s side) dropSlot(ctx context.Context, name string) error {
	slot := " FROM pg_replication_slots WHERE slot_name = " + sqltext.Literal(name)
	for began := time.Now(); time.Since(began) < patience; alarm.Sleep(ctx, 10*time.Millisecond) {
		if read, err := s.texts(ctx, "SELECT ''"+slot+" AND active"); err != nil {
			return err
		} else if len(read) == 0 {
			break
		}
	}
	return s.write(ctx, "SELECT pg_drop_replication_slot(slot_name)"+slot)
}

// position returns up to where a follower has the leader's changes. On the cluster it waits for a commit that a dead command has left
// under way. On the old server the command's turn has done that.
func (s side) position(ctx context.Context) (at follow.LSN, err error) {
	sql := "SELECT lsn::text FROM sluice_import.position"
	if !s.isOld {
		sql += " FOR UPDATE"
	}
	err = s.QueryRow(ctx, sql).Scan(&at)
	return at, err
}

func (s side) setPosition(at follow.LSN) string {
	if s.isOld {
		return fmt.Sprintf("COMMENT ON VIEW sluice_import.position IS '%v'", at)
	}
	return fmt.Sprintf("UPDATE sluice_import.position SET lsn = '%v'", at)
}

// stopLeading drops what lets the other side follow this one.
func (s side) stopLeading(ctx context.Context, name string) error {
	if err := s.dropSlot(ctx, name); err != nil {
		return err
	}
	return s.write(ctx, "DROP PUBLICATION IF EXISTS "+name)
}

// clean removes all that the import has made for itself, and so lets the side take writes.
func (s side) clean(ctx context.Context, name string) error {
	drops, err := s.texts(ctx, dropTriggersSQL+`
		UNION ALL SELECT 'DROP OWNED BY `+reader+`; DROP ROLE `+reader+`' FROM pg_roles WHERE rolname = '`+reader+`' AND NOT $1
		UNION ALL SELECT '`+dismissSQL+`' FROM pg_roles WHERE rolname = '`+maker+`' AND NOT $1`, s.isOld)
	if err == nil {
		err = s.stopLeading(ctx, name)
	}
	if err == nil {
		err = s.unfence(ctx)
	}
	if err != nil {
		return err
	}
	return s.write(ctx, append(drops, "DROP SCHEMA IF EXISTS sluice_import CASCADE")...)
}
