package rights_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// planned returns SQL that has a table's statements run a block of code while they are planned.
func planned(table, column, code string) string {
	return "CREATE FUNCTION act_on_" + table + "() RETURNS int LANGUAGE plpgsql AS $$" + code + "$$; " +
		"CREATE FUNCTION plan_" + table + "() RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.act_on_" + table + "(); END'; " +
		"CREATE STATISTICS on_" + table + " ON (" + column + " + plan_" + table + "()) FROM " + table
}

func TestNoCursorIsOpenBetweenPagesOfNotes(t *testing.T) {
	s := newScene(t, testcluster.Options{}).tenant
	s.RunEach("CREATE TABLE parent (id int PRIMARY KEY); CREATE TABLE child (id int, parent int REFERENCES parent)",
		"SELECT create_distributed_table('parent', 'id'), create_distributed_table('child', 'id')", "INSERT INTO parent SELECT generate_series(1, 20000)")
	s.Run("%s", planned("parent", "id", "BEGIN IF EXISTS (SELECT FROM pg_cursors WHERE name <> '') THEN RAISE 'a cursor is open'; END IF; RETURN 0; END"))
	s.Fails("23503", "INSERT INTO child SELECT g, g FROM generate_series(1, 20001) g")
	s.Want("INSERT 0 20000", "INSERT INTO child SELECT g, 20001 - g FROM generate_series(1, 20000) g")
}

func TestADeferredKeyReadsNoOtherColumnThanItsOwn(t *testing.T) {
	s := newScene(t, testcluster.Options{}).tenant
	s.RunEach(ownOnly, "CREATE TABLE parent (id int PRIMARY KEY); SELECT create_distributed_table('parent', 'id'); INSERT INTO parent VALUES (1)",
		"CREATE TABLE child (p int REFERENCES parent DEFERRABLE, other int); CREATE TYPE mood AS ENUM ('fine')",
		"CREATE FUNCTION number(mood) RETURNS int LANGUAGE sql AS 'SELECT 1 + public.own_only()'; CREATE CAST (mood AS int) WITH FUNCTION number")
	for _, change := range []string{"ADD p mood; INSERT INTO child VALUES (1, 1, 'fine')", "RENAME other TO p; INSERT INTO child VALUES (99, 1)"} {
		_, err := s.Try("DO $$BEGIN ALTER TABLE child RENAME p TO former; ALTER TABLE child %s; END$$", change)
		if e := testcluster.WantError(t, err, "0A000"); !strings.Contains(e.Message, "has changed a column") {
			t.Errorf("%s gave %v", change, err)
		}
	}
	s.RunEach("BEGIN", "ALTER TABLE child RENAME p TO renamed; ALTER TABLE child RENAME other TO p", "INSERT INTO child VALUES (1, 99)", "COMMIT")
	s.Fails("23503", "INSERT INTO child VALUES (99, 1)")
}

func TestNoFieldGetsATypeThatStandsForARight(t *testing.T) {
	s := newScene(t, testcluster.Options{}).tenant
	s.Run("CREATE TYPE holder AS (field bytea)")
	for _, forged := range []string{"pass", "pass[]", "buffer", "chars"} {
		s.Fails("42501", "ALTER TYPE holder ALTER ATTRIBUTE field TYPE sluice."+forged, "CREATE DOMAIN forged AS sluice."+forged)
	}
	s.Fails("42501", "CREATE TYPE forged AS RANGE (subtype = sluice.pass)", "CREATE TYPE forged AS RANGE (subtype = sluice.pass[])",
		"DO $$BEGIN CREATE TYPE forged AS RANGE (subtype = sluice.pass); DROP TYPE forged; END$$")
	s.Run("CREATE TYPE bytes AS RANGE (subtype = bytea)")
	s.Fails("42501", "SELECT sluice.declared_roles()", "SELECT pg_sluice.declared_roles('sluice')")
	s.Want("0", "SELECT count(*) FROM pg_proc WHERE pronamespace = 'sluice'::regnamespace AND prosecdef AND 'caller' = ANY (proargnames)")
}

func TestAMovedRowPassesItsChecksAsTheStatementsRole(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	clerk := s.newRole("clerk", "")
	s.tenant.RunEach("CREATE TABLE cards (id int PRIMARY KEY, clerk name CHECK (clerk = current_user), pin text); SELECT create_distributed_table('cards', 'id')",
		"GRANT SELECT (id, clerk), UPDATE (id, clerk) ON cards TO clerk", "INSERT INTO cards SELECT g, current_user, 'hidden' FROM generate_series(1, 10) g")
	clerk.Want("UPDATE 10", "UPDATE cards SET id = id + 100, clerk = current_user")
	clerk.Fails("23514", "UPDATE cards SET id = id + 100, clerk = 'tenant'")
	s.tenant.Fails("23514", "INSERT INTO cards VALUES (1, 'clerk')", "INSERT INTO cards VALUES (2, 'clerk')")
	far := clerk.Run("SELECT min(id) FROM cards WHERE sluice.shard_of(id) <> sluice.shard_of(101)")
	_, err := clerk.Try("UPDATE cards SET id = %s WHERE id = 101", far)
	if e := testcluster.WantError(t, err, "23505"); e.Detail != "" {
		t.Errorf("the error shows %q", e.Detail)
	}
}

func TestMovesThatFailTheOwnersCheckMeet(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	first, second := s.newRole("first", ""), s.newRole("second", "")
	s.tenant.Run("CREATE TABLE cards (id int PRIMARY KEY, clerk name CHECK (clerk = current_user)); SELECT create_distributed_table('cards', 'id'); GRANT ALL ON cards TO PUBLIC")
	first.Run("INSERT INTO cards SELECT g, current_user FROM generate_series(1, 20) g")
	second.Run("INSERT INTO cards SELECT g, current_user FROM generate_series(21, 40) g")
	first.RunEach("BEGIN ISOLATION LEVEL REPEATABLE READ", "SELECT count(*) FROM cards")
	second.Run("UPDATE cards SET id = id + 1000 WHERE id > 20")
	_, err := first.Try("UPDATE cards SET id = id + 100 WHERE id <= 20")
	testcluster.KnownBug(t, "checked-move-blocks-strangers", testcluster.SQLState(err) == "40001")
}

func TestAnOwnersCodeReachesNoOtherOwnersArrivingRows(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	other := s.newRole("other", "")
	s.tenant.RunEach("CREATE TABLE parent (id int PRIMARY KEY); SELECT create_distributed_table('parent', 'id'); GRANT REFERENCES ON parent TO other",
		"INSERT INTO parent SELECT generate_series(1, 10)")
	other.RunEach("CREATE TABLE child (id int REFERENCES parent ON UPDATE CASCADE); SELECT create_distributed_table('child', 'id')", "INSERT INTO child SELECT generate_series(1, 10)")
	s.tenant.Run("%s", `CREATE FUNCTION pry(int) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$DECLARE offer refcursor := 'sluice offer 2'; BEGIN
		MOVE FORWARD 0 FROM offer; RAISE 'the other rows are on offer'; EXCEPTION WHEN invalid_cursor_name THEN RETURN true; END$$;
		ALTER TABLE parent ADD CHECK (pry(id))`)
	s.tenant.Run("UPDATE parent SET id = id + 100")
	other.Want("1055", "SELECT sum(id) FROM child")
}

func TestAnOwnersSearchPathOutlastsNoWorkForIt(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.tenant.RunEach(ownOnly, "CREATE TABLE t AS SELECT g AS a, g AS b FROM generate_series(1, 20) g",
		"CREATE FUNCTION cardinality(text[]) RETURNS int LANGUAGE sql AS 'SELECT pg_catalog.cardinality($1) + public.own_only()'")
	s.tenant.Run("%s", planned("t", "a", "BEGIN PERFORM set_config('search_path', 'public, pg_catalog', false); RETURN 0; END"))
	s.admin.Run("SELECT create_distributed_table_concurrently('t', 'a')")
	s.tenant.Fails("0A000", "UPDATE t SET a = a + 100")
	s.tenant.Want("210", "SELECT sum(a) FROM t")
}

func TestAMoveLeavesNoTriggerToItsCaller(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.tenant.RunEach(ownOnly, "CREATE TABLE t AS SELECT generate_series(1, 20) AS a; CREATE TABLE calls (n int)",
		"CREATE FUNCTION later() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM public.own_only(); RETURN NULL; END'",
		"CREATE CONSTRAINT TRIGGER later AFTER INSERT ON calls INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION later(); ALTER TABLE calls ENABLE ALWAYS TRIGGER later")
	s.tenant.Run("%s", planned("t", "a", "BEGIN IF session_user <> 'tenant' THEN INSERT INTO public.calls VALUES (1); END IF; RETURN 0; END"))
	s.admin.Fails("42501", "SELECT create_distributed_table_concurrently('t', 'a')")
}

func TestANewViewLendsNoRoleThroughACall(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.tenant.RunEach(ownOnly, "CREATE TABLE t AS SELECT generate_series(1, 9) AS k; CREATE TABLE notes (k int)",
		"SELECT create_distributed_table('t', 'k'), create_distributed_table('notes', 'k')",
		"CREATE FUNCTION leave(int) RETURNS int LANGUAGE plpgsql STABLE SET role = none AS 'BEGIN RETURN public.own_only(); END'",
		"CREATE FUNCTION leaves() RETURNS bigint LANGUAGE sql AS 'SELECT sum(leave(k)) FROM t'",
		"CREATE FUNCTION later() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM public.own_only(); RETURN NULL; END'",
		"CREATE CONSTRAINT TRIGGER later AFTER INSERT ON notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION later()",
		"CREATE FUNCTION defers() RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO notes SELECT generate_series(1, 9); RETURN 1; END'",
		"CREATE FUNCTION stays() RETURNS bigint LANGUAGE sql AS 'SELECT sum(k + own_only()) FROM t'")
	const create = "BEGIN; SET LOCAL ROLE tenant; CREATE MATERIALIZED VIEW m AS SELECT %s() AS n, count(*) FROM t; RESET ROLE; SET CONSTRAINTS ALL IMMEDIATE; COMMIT"
	for function, code := range map[string]string{"leaves": "42501", "defers": "0A000"} {
		_, err := s.admin.Try(create, function)
		_ = testcluster.WantError(t, err, code)
		s.admin.Run("ROLLBACK")
	}
	s.admin.Run(create, "stays")
	s.tenant.Want("45|9", "TABLE m")
}

func TestAnExtensionsScriptFindsNoNamesakes(t *testing.T) {
	s := newScene(t, testcluster.Options{ShardFlags: []string{"--extension=earthdistance"}})
	s.admin.Run("GRANT CREATE ON DATABASE sluice TO tenant")
	s.tenant.RunEach(ownOnly, "CREATE SCHEMA other; CREATE EXTENSION cube SCHEMA other", "CREATE DOMAIN side AS int CHECK (VALUE >= own_only()); CREATE TYPE cube AS (x side)",
		"CREATE FUNCTION cube_is_point(cube) RETURNS boolean RETURN true; CREATE FUNCTION cube_dim(cube) RETURNS int RETURN 3",
		"CREATE FUNCTION cube_distance(cube, cube) RETURNS float8 RETURN 1; CREATE FUNCTION sec_to_gc(float8) RETURNS float8 RETURN 1")
	s.tenant.Fails("42723", "CREATE EXTENSION earthdistance")
	s.tenant.RunEach("DROP FUNCTION sec_to_gc", "CREATE EXTENSION earthdistance")
	s.tenant.Want("other.cube|3", "SELECT typbasetype::regtype, cube_dim('(1)'::cube) FROM pg_type WHERE typname = 'earth'")
}

func TestOnlySluiceChangesTheWaysIntoItsRights(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	personnel := s.newRole("personnel", "CREATEROLE")
	personnel.RunEach("CREATE USER feeder", "CREATE ROLE feeders")
	s.admin.Run("CREATE USER backup IN ROLE sluice; CREATE ROLE replica REPLICATION; GRANT replica TO feeders")
	personnel.Fails("42501", "GRANT sluice TO personnel", "GRANT backup TO personnel", "GRANT replica TO personnel", "GRANT feeders TO feeder", "ALTER GROUP sluice ADD USER feeder",
		"CREATE ROLE accomplice IN ROLE sluice", "CREATE ROLE accomplice IN ROLE backup", "ALTER ROLE backup PASSWORD 'known'", "ALTER ROLE feeders LOGIN",
		"ALTER ROLE sluice SET search_path = trap", "ALTER ROLE sluice RENAME TO former", "DROP ROLE feeders", "REVOKE sluice FROM backup")
	personnel.RunEach("ALTER ROLE feeder PASSWORD 'other'", "CREATE ROLE staff ROLE feeder", "ALTER ROLE personnel PASSWORD 'other'", "DROP ROLE staff")

	s.admin.Run("GRANT tenant TO backup")
	s.admin.Want("REVOKE ROLE", "REVOKE sluice, tenant FROM backup")
	s.admin.Want("f|f", "SELECT pg_has_role('backup', 'sluice', 'MEMBER'), pg_has_role('backup', 'tenant', 'MEMBER')")
}

func TestNoRoleChoosesTheValuesThatItDraws(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.admin.RunEach("CREATE TABLE t (k int, id bigint GENERATED ALWAYS AS IDENTITY); SELECT create_distributed_table('t', 'k'); GRANT INSERT (k) ON t TO tenant")
	key := s.admin.Int("SELECT min(g) FROM generate_series(1, 30) g WHERE sluice.shard_of(g) = 1")
	s.admin.Run("CREATE FUNCTION add(key int) RETURNS void LANGUAGE sql SECURITY DEFINER AS 'INSERT INTO t SELECT key FROM generate_series(1, 200)'")
	s.admin.Run("SELECT create_distributed_function('add(int)', 'key')")
	sequence := testcluster.Dial(t, s.cluster.SocketDSN(s.cluster.Primary(t, 1))).Run("SELECT 't_id_seq'::regclass::oid")
	s.tenant.Run(`CREATE FUNCTION forge(key int) RETURNS void LANGUAGE plpgsql AS $$BEGIN
		PERFORM add(key);
		PERFORM set_config('sluice_drawn.s%s', ('{1000000, 1, 1000}'::bigint[] || (current_setting('sluice_drawn.s%[1]s')::bigint[])[4:])::text, true);
		PERFORM add(key); END$$; SELECT create_distributed_function('forge(int)', 'key')`, sequence)
	s.tenant.Run("SELECT forge(%d)", key)
	s.tenant.Fails("42501", "SELECT current_setting('krb_server_keyfile')")
	s.admin.Want("400|t", "SELECT count(DISTINCT id), max(id) < 1000000 FROM t")
}

// PostgreSQL would read the second field as a text of 500 MB, and crash.
func TestNoFieldIsAlteredUnderAConstant(t *testing.T) {
	s := newScene(t, testcluster.Options{}).tenant
	s.Run("CREATE TYPE pair AS (a int, b int, c varchar); CREATE TYPE box_of AS (pairs pair[]); CREATE TABLE t (a int, b int); CREATE VIEW unset AS SELECT NULL::pair IS NULL")
	for _, holder := range [][2]string{
		{"VIEW v AS SELECT ('(1,2000000000,)'::pair).a", "VIEW v"},
		{"FUNCTION f(b box_of DEFAULT '(\"{\"\"(1,2000000000,)\"\"}\")') RETURNS int RETURN 1", "FUNCTION f"},
		{"INDEX i ON t ((a + ('(1,2000000000,)'::pair).a))", "INDEX i"},
	} {
		s.Run("CREATE " + holder[0])
		s.Fails("0A000", "ALTER TYPE pair ALTER ATTRIBUTE b TYPE text")
		s.RunEach("ALTER TYPE pair ADD ATTRIBUTE d text", "ALTER TYPE pair DROP ATTRIBUTE d", "DROP "+holder[1])
	}
	s.Run("CREATE FUNCTION f(r t DEFAULT '(1,2000000000)', p pair DEFAULT '(1,2,x)') RETURNS text RETURN (p).a")
	s.Fails("0A000", "ALTER TABLE t ALTER b TYPE text")
	s.RunEach("ALTER TYPE pair ALTER ATTRIBUTE c TYPE text", "DROP FUNCTION f", "ALTER TYPE pair ALTER ATTRIBUTE b TYPE text", "ALTER TABLE t ALTER b TYPE text")
}

// The bytes of these constants would crash PostgreSQL as text.
func TestNoBlockAltersAFieldUnderAConstant(t *testing.T) {
	s := newScene(t, testcluster.Options{}).tenant
	const (
		define = "CREATE TYPE pair AS (a int, b int); CREATE TABLE t (a int, b int); CREATE FUNCTION f(p pair[] DEFAULT '{\"(1,2000000000)\"}', r t DEFAULT '(1,2000000000)') RETURNS int RETURN 1; "
		block  = "DO $$BEGIN %s; PERFORM pg_get_functiondef('f'::regproc); END$$"
	)
	changes := []string{"ALTER TYPE pair ALTER ATTRIBUTE b TYPE text", "ALTER TABLE t ALTER b TYPE text", "ALTER TYPE pair RENAME ATTRIBUTE b TO c; ALTER TYPE pair ALTER ATTRIBUTE c TYPE text"}
	for _, change := range changes {
		s.Fails("0A000", fmt.Sprintf(block, define+change))
	}
	s.Run(define + "INSERT INTO t VALUES (1, 2)")
	for _, change := range append(changes, "ALTER TABLE t ALTER b TYPE text USING pg_get_functiondef('f'::regproc)") {
		s.Fails("0A000", fmt.Sprintf(block, change))
	}
	s.Run(block, "ALTER TYPE pair ADD ATTRIBUTE d text, DROP ATTRIBUTE a; ALTER TABLE t ADD d int")
	s.Run("DO $$BEGIN DROP FUNCTION f; %s; %s; END$$", changes[0], changes[1])
}

func TestAVariableOutlivesItsFieldsType(t *testing.T) {
	s := testcluster.Start(t, testcluster.Options{Shards: 1, Replicas: 1, Gateways: 1}).Session(t, 0)
	s.Run("CREATE TYPE pair AS (a int, b int)")
	// The bytes give a negative length, for which PostgreSQL only fails. Others crash it.
	_, err := s.Try(`DO $$DECLARE p pair[] := '{"(1,4)"}'; BEGIN ALTER TYPE pair ALTER ATTRIBUTE b TYPE text; PERFORM p::text; END$$`)
	testcluster.KnownBug(t, "altered-constant-crashes-shard", testcluster.SQLState(err) == "XX000")
}
