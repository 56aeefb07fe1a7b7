package movein

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/tools/client"
	"github.com/sluicedb/sluice/internal/tools/follow"
	"github.com/sluicedb/sluice/internal/tools/movein/apply"
)

// formats have both sides print and read values alike, whatever their defaults.
var formats = map[string]string{
	"datestyle": "ISO, MDY", "intervalstyle": "postgres", "timezone": "UTC", "extra_float_digits": "3", "bytea_output": "hex", "lc_monetary": "C",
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
	return side{conn, config}, err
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

// qualified is texts, with all names in full.
func (s side) qualified(ctx context.Context, sql string) (texts []string, err error) {
	err = s.run(ctx, "BEGIN; SET LOCAL search_path = ''")
	if err == nil {
		texts, err = s.texts(ctx, sql)
	}
	return texts, errors.Join(err, s.run(ctx, "ROLLBACK"))
}

// relationsSQL selects from the users' own relations.
const relationsSQL = ` FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname !~ '^pg_' AND nspname NOT IN ('information_schema', 'sluice', 'sluice_import')
	AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = c.tableoid AND objid = c.oid AND deptype = 'e')`

const tablesSQL = `SELECT json_build_object('Name', format('"%s"."%s"', replace(nspname, '"', '""'), replace(relname, '"', '""')), 'Keyed', key IS NOT NULL, 'Columns', (
		SELECT json_agg(json_build_object('Name', attname, 'Type', format_type(atttypid, atttypmod), 'Key', coalesce(attnum = ANY (key), true)) ORDER BY attname)
		FROM pg_attribute WHERE attrelid = t.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''))::text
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

// publish makes a publication anew. It locks one table at a time.
func (s side) publish(ctx context.Context, name string, tables []apply.Table) error {
	statements := []string{"DROP PUBLICATION IF EXISTS " + name, "CREATE PUBLICATION " + name}
	for _, t := range tables {
		statements = append(statements, "ALTER PUBLICATION "+name+" ADD TABLE ONLY "+t.Name)
	}
	return s.run(ctx, statements...)
}

// newSlot returns where one begins, and the name of its snapshot, which lasts until done is called.
func (s side) newSlot(ctx context.Context, name string, temporary bool) (at follow.LSN, snapshot string, done func(), err error) {
	conn, err := follow.Connect(ctx, &s.config.Config)
	if err != nil {
		return 0, "", func() {}, err
	}
	slot, err := pglogrepl.CreateReplicationSlot(ctx, conn, name, "pgoutput", pglogrepl.CreateReplicationSlotOptions{Temporary: temporary, SnapshotAction: "EXPORT_SNAPSHOT"})
	if err == nil {
		at, err = pglogrepl.ParseLSN(slot.ConsistentPoint)
	}
	return at, slot.SnapshotName, func() { _ = conn.Close(ctx) }, err
}

func (s side) dropSlot(ctx context.Context, name string) error {
	const undefinedObject = "42704"
	conn, err := follow.Connect(ctx, &s.config.Config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if err := pglogrepl.DropReplicationSlot(ctx, conn, name, pglogrepl.DropReplicationSlotOptions{Wait: true}); client.Code(err) != undefinedObject {
		return err
	}
	return nil
}

func (s side) position(ctx context.Context) (at follow.LSN, err error) {
	err = s.QueryRow(ctx, "SELECT lsn::text FROM sluice_import.position FOR UPDATE").Scan(&at)
	return at, err
}

func setPosition(at follow.LSN) string {
	return fmt.Sprintf("UPDATE sluice_import.position SET lsn = '%v'", at)
}

func fenceFunction(body string) string {
	return "CREATE OR REPLACE FUNCTION sluice_import.fence() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN " + body + "; END$$"
}

// fence refuses writes from now on, and waits for those under way. It holds one table at a time, and so cannot deadlock.
func (s side) fence(ctx context.Context) error {
	triggers, err := s.texts(ctx, `SELECT format('SET LOCAL lock_timeout = ''5s''; CREATE OR REPLACE TRIGGER sluice_import_fence
		BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %I.%I EXECUTE FUNCTION sluice_import.fence()', nspname, relname)`+relationsSQL+" AND relkind IN ('r', 'p')")
	if err != nil {
		return err
	}
	return s.run(ctx, append([]string{fenceFunction("RAISE read_only_sql_transaction USING MESSAGE = 'this database has been moved, and takes no more writes'")}, triggers...)...)
}

func (s side) unfence(ctx context.Context) error { return s.run(ctx, fenceFunction("RETURN NULL")) }

// stopLeading drops what lets the other side follow this one.
func (s side) stopLeading(ctx context.Context, name string) error {
	drops, err := s.texts(ctx, "SELECT 'DROP EVENT TRIGGER ' || evtname FROM pg_event_trigger WHERE evtname IN ('sluice_import_changes', 'sluice_import_drops')")
	if err == nil {
		err = s.dropSlot(ctx, name)
	}
	if err != nil {
		return err
	}
	return s.run(ctx, append(drops, "DROP PUBLICATION IF EXISTS "+name)...)
}

// clean removes all that the import has made for itself.
func (s side) clean(ctx context.Context, name string) error {
	drops, err := s.texts(ctx, "SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass) FROM pg_trigger WHERE tgname = 'sluice_import_fence'")
	if err == nil {
		err = s.stopLeading(ctx, name)
	}
	if err != nil {
		return err
	}
	return s.run(ctx, append(drops, "DROP SCHEMA IF EXISTS sluice_import CASCADE")...)
}
