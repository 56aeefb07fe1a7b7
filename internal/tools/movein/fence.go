package movein

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
)

// fencePatience is for how long a switch waits for a writer.
const fencePatience = 5 * time.Second

type openError struct {
	xid      string
	patience time.Duration
}

func (e openError) Error() string {
	return fmt.Sprintf("the transaction %s has stayed open for %v", e.xid, e.patience)
}

// awaitWriters waits for the end of the old database's transactions that have written so far. The cluster's are kept out by its DDL.
func (s side) awaitWriters(ctx context.Context, patience time.Duration) error {
	const writersSQL = `SELECT xid FROM (SELECT backend_xid::text, datname FROM pg_stat_activity WHERE backend_type <> 'autovacuum worker'
		UNION ALL SELECT transaction::text, database FROM pg_prepared_xacts) AS writers (xid, database) WHERE database = current_database() AND xid IS NOT NULL`
	if !s.isOld {
		return nil
	}
	open, err := s.texts(ctx, writersSQL)
	for began := time.Now(); err == nil && len(open) > 0; {
		if time.Since(began) > patience {
			return openError{open[0], patience}
		}
		alarm.Sleep(ctx, 10*time.Millisecond)
		open, err = s.texts(ctx, writersSQL+" AND xid = ANY ($1)", open)
	}
	return err
}

// setFence returns the statement by which a side refuses writes and DDL, or ceases to. It locks no table.
func (s side) setFence(up bool) string {
	if s.isOld {
		return fmt.Sprintf("CREATE OR REPLACE FUNCTION sluice_import.is_fenced() RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN %t; END'", up)
	}
	// The cluster looks for a function of that name after each DDL statement.
	body, mark := "RETURN NULL", "DROP FUNCTION IF EXISTS sluice_import.refuses_ddl"
	if up {
		body = "RAISE read_only_sql_transaction USING MESSAGE = 'this database has been moved, and takes no more writes'"
		mark = "CREATE OR REPLACE FUNCTION sluice_import.refuses_ddl() RETURNS void LANGUAGE sql AS ''"
	}
	return "CREATE OR REPLACE FUNCTION sluice_import.fence() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN " + body + "; END$$; " + mark
}

// A catalog has no triggers, and no right binds a superuser. But each new large object enters this index, whose function checks the fence.
// With no operator, no query uses it.
const largeObjectsFence = `SET LOCAL allow_system_table_mods = on;
	DO $fence$ BEGIN IF to_regproc('sluice_import.fence_hash') IS NULL THEN
		CREATE FUNCTION sluice_import.fence_hash(oid) RETURNS integer LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
			AS 'BEGIN PERFORM sluice_import.check_fence(); RETURN hashoid($1); END';
		CREATE OPERATOR CLASS sluice_import.fence FOR TYPE oid USING hash AS FUNCTION 1 sluice_import.fence_hash(oid);
	END IF; END $fence$;
	CREATE INDEX IF NOT EXISTS sluice_import_fence ON pg_catalog.pg_largeobject_metadata USING hash (oid sluice_import.fence)`

// fence refuses writes, DDL and sequence values from now on, and waits for those under way. It holds one table at a time, and so cannot deadlock.
// The old server also refuses large objects, and sessions that fire no ordinary triggers.
func (s side) fence(ctx context.Context) error {
	patient := fmt.Sprintf("SET LOCAL lock_timeout = '%v'; ", fencePatience)
	trigger := patient + "CREATE OR REPLACE TRIGGER sluice_import_fence BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$I.%2$I EXECUTE FUNCTION sluice_import.fence()"
	if s.isOld {
		trigger += "; ALTER TABLE ONLY %1$I.%2$I ENABLE ALWAYS TRIGGER sluice_import_fence"
	}
	triggers, err := s.texts(ctx, "SELECT format($1, nspname, relname)"+relationsSQL+" AND relkind IN ('r', 'p')", trigger)
	if err == nil {
		err = s.write(ctx, append([]string{s.setFence(true)}, triggers...)...)
	}
	if err == nil && s.isOld {
		err = s.run(ctx, patient+largeObjectsFence)
	}
	if err == nil { // an open migration has kept no trigger waiting, and could rename a sequence
		err = s.awaitWriters(ctx, fencePatience)
	}
	if err != nil {
		return err
	}
	return s.freeze(ctx)
}

// isFenced is for the old server, which need not have an import.
func (s side) isFenced(ctx context.Context) (fenced bool, err error) {
	if err = s.QueryRow(ctx, "SELECT to_regproc('sluice_import.is_fenced') IS NOT NULL").Scan(&fenced); fenced {
		err = s.QueryRow(ctx, "SELECT sluice_import.is_fenced()").Scan(&fenced)
	}
	return fenced, err
}

func (s side) unfence(ctx context.Context) error {
	thaw, err := s.thaw(ctx)
	if err != nil {
		return err
	}
	if s.isOld && thaw == nil {
		if fenced, err := s.isFenced(ctx); err != nil || !fenced {
			return err
		}
	}
	if err = s.write(ctx, strings.Join(append(thaw, s.setFence(false)), ";")); err == nil && !s.isOld {
		s.shedTriggers(ctx)
	}
	return err
}

const dropTriggersSQL = "SELECT format('DROP TRIGGER IF EXISTS %I ON %s', tgname, tgrelid::regclass) FROM pg_trigger WHERE tgname = 'sluice_import_fence'"

// shedTriggers drops those of a lifted fence, beside which the cluster refuses some statements. Clients queue behind each drop,
// so at any failure it leaves the rest to the next command.
func (s side) shedTriggers(ctx context.Context) {
	drops, _ := s.texts(ctx, dropTriggersSQL)
	for _, drop := range drops {
		if s.write(ctx, "SET LOCAL lock_timeout = '1s'; "+drop) != nil {
			return
		}
	}
}
