package calls

import "testing"

// The DDL before it leaves no backend that has compiled any code, so the first session here is each one's first caller.
func TestCallsAreHeardUnderQuoteAllIdentifiers(t *testing.T) {
	openBank(t, cluster)
	for _, quoting := range []string{"on", "off"} {
		s := join(t, cluster, 0)
		s.RunEach("SET statement_timeout = '60s'", "SET quote_all_identifiers = "+quoting)
		s.Want("800", "SELECT min(total()) FROM accounts")
		s.Want("t", "SELECT transfer(1, 2, 3)")
		s.Want("800|0|0", audit)
	}
}

func TestASetClauseReachesNoOtherSession(t *testing.T) {
	s := openBank(t, cluster)
	defer s.Run("DROP SCHEMA yen, euro, %s CASCADE", schemaOf(t))
	s.RunEach("SET check_function_bodies = off", "CREATE SCHEMA yen", "CREATE SCHEMA euro",
		"CREATE TABLE yen.goods (price numeric(10, 0))", "CREATE TABLE euro.goods (price numeric(10, 2))",
		"CREATE FUNCTION priced(given numeric) RETURNS text LANGUAGE plpgsql AS 'DECLARE item goods; BEGIN item.price := given; RETURN item.price; END'",
		"CREATE FUNCTION is_late(at timestamptz) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN at >= '2026-01-01 00:00'; END $$",
		"CREATE FUNCTION is_late_in_tokyo(at timestamptz) RETURNS boolean LANGUAGE sql SET timezone = 'Asia/Tokyo' AS 'SELECT is_late(at)'")
	for _, tenant := range []string{"yen", "euro"} {
		s.Run("CREATE FUNCTION %s.quote(numeric) RETURNS text LANGUAGE sql SET search_path = %[1]s, %s AS 'SELECT priced($1)'", tenant, schemaOf(t))
	}
	for range 2 {
		for _, c := range [][2]string{
			{"t", "is_late_in_tokyo('2025-12-31 20:00+00')"}, {"f", "is_late('2025-12-31 20:00+00')"}, {"10", "yen.quote(9.99)"}, {"9.99", "euro.quote(9.99)"},
		} {
			other := join(t, cluster, 0)
			other.Run("SET timezone = 'UTC'")
			other.Want(c[0], "SELECT DISTINCT %s FROM accounts", c[1])
		}
	}
}

// "$user" is the function's owner, and a variable keeps its collation as it keeps its type.
func TestAnOwnersSchemaAndACollationReachNoOtherSession(t *testing.T) {
	s := openBank(t, cluster)
	defer s.Run("DROP SCHEMA german, swedish, %s CASCADE", schemaOf(t))
	s.RunEach("SET check_function_bodies = off", "GRANT USAGE ON SCHEMA "+schemaOf(t)+" TO PUBLIC",
		"CREATE FUNCTION priced(given numeric) RETURNS text LANGUAGE plpgsql AS 'DECLARE item wares; BEGIN item.price := given; RETURN item.price; END'",
		`CREATE FUNCTION priced_by_user(given numeric) RETURNS text LANGUAGE plpgsql SET search_path = "$user" AS 'DECLARE item wares; BEGIN item.price := given; RETURN item.price; END'`,
		"CREATE FUNCTION precedes(a text, b text) RETURNS boolean LANGUAGE plpgsql AS 'DECLARE own text COLLATE names := a; BEGIN RETURN own < b; END'")
	for scale, tenant := range []string{"german", "swedish"} {
		s.Run("CREATE ROLE %s; GRANT %[1]s TO CURRENT_USER; CREATE SCHEMA %[1]s AUTHORIZATION %[1]s", tenant)
		s.Run(`SET ROLE %s; CREATE TABLE %[1]s.wares (price numeric(10, %d)); CREATE COLLATION %[1]s.names (provider = icu, locale = '%[3]s');
			CREATE FUNCTION %[1]s.quote(numeric) RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT priced($1)';
			CREATE FUNCTION %[1]s.quote_by_user(numeric) RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT priced_by_user($1)';
			CREATE FUNCTION %[1]s.is_first(text, text) RETURNS boolean LANGUAGE sql SET search_path = %[1]s, %[4]s AS 'SELECT precedes($1, $2)'; RESET ROLE`,
			tenant, scale, []string{"de", "sv"}[scale], schemaOf(t))
	}
	for range 2 {
		for _, c := range [][2]string{
			{"9", "german.quote(9.21)"}, {"9.2", "swedish.quote(9.21)"}, {"9", "german.quote_by_user(9.21)"}, {"9.2", "swedish.quote_by_user(9.21)"},
			{"t", "german.is_first('ä', 'z')"}, {"f", "swedish.is_first('ä', 'z')"},
		} {
			other := cluster.Session(t, 0)
			other.Run(`SET search_path = "$user", %s`, schemaOf(t))
			other.Want(c[0], "SELECT DISTINCT %s FROM accounts", c[1])
		}
	}
}

func TestATriggersTableIsKnownOnOtherShards(t *testing.T) {
	s := openBank(t, cluster)
	// A long text takes an id on shard 0 alone.
	s.RunEach("CREATE TABLE notes (body text)", "INSERT INTO notes SELECT string_agg(md5(i::text), '') FROM generate_series(1, 500) i",
		"CREATE TABLE items (id int PRIMARY KEY, price int)", "CREATE TABLE seen (id int, source oid, name text, width int)",
		"SELECT create_distributed_table('items', 'id'), create_distributed_table('seen', 'id')",
		`CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE n int; BEGIN
			SELECT count(*) INTO n FROM pg_attribute WHERE attrelid = TG_RELID AND attnum > 0;
			INSERT INTO seen VALUES (NEW.id + 1, TG_RELID, TG_RELID::regclass::text, n);
			RETURN NULL; END $$`,
		"CREATE TRIGGER note AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION note()", "INSERT INTO items SELECT generate_series(1, 12)")
	s.Want("items|items|2|12", "SELECT relname, name, width, count(*) FROM seen LEFT JOIN pg_class c ON c.oid = source GROUP BY 1, 2, 3")
}

func TestIdsPassBetweenATriggerAndItsCalls(t *testing.T) {
	s := openBank(t, cluster)
	s.RunEach("CREATE TABLE notes (body text)", "INSERT INTO notes SELECT string_agg(md5(i::text), '') FROM generate_series(1, 500) i",
		"CREATE TABLE items (id int, name text) PARTITION BY LIST (id)", "CREATE TABLE rest PARTITION OF items DEFAULT", "SELECT create_distributed_table('items', 'id')",
		"CREATE FUNCTION name_of(id oid) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT relname FROM pg_class WHERE oid = id) || (SELECT min(balance) FROM accounts); END'",
		"CREATE FUNCTION spelled(id oid) RETURNS text LANGUAGE sql AS 'SELECT id::regclass::text'")
	for _, c := range [][2]string{
		{"rest", "DECLARE own oid := TG_RELID; BEGIN SELECT relname INTO NEW.name FROM pg_class WHERE oid = own;"},
		{"rest", "DECLARE own regclass := TG_RELID; BEGIN SELECT relname INTO NEW.name FROM pg_class WHERE oid = own;"},
		{"rest", "DECLARE own oid[]; BEGIN own := ARRAY[TG_RELID]; SELECT relname INTO NEW.name FROM pg_class WHERE oid = ANY (own);"},
		{"restrestrest", "DECLARE own oid := TG_RELID; BEGIN SELECT relname INTO NEW.name FROM pg_class WHERE oid = own; NEW.name := NEW.name || own::regclass; NEW.name := NEW.name || spelled(own);"},
		{"rest", "BEGIN EXECUTE 'SELECT relname FROM pg_class WHERE oid = $1' INTO NEW.name USING TG_RELID;"},
		{"rest", "BEGIN EXECUTE format('SELECT relname FROM pg_class WHERE oid = %s AND oid = %L::regclass', TG_RELID, TG_RELID::regclass) INTO NEW.name;"},
		{"rest", "DECLARE own oid := TG_RELID; BEGIN EXECUTE 'SELECT relname FROM pg_class WHERE oid = $1' INTO NEW.name USING own;"},
		{"rest100", "BEGIN NEW.name := name_of(TG_RELID);"},
		{"items", "DECLARE parent oid; BEGIN SELECT inhparent INTO parent FROM pg_inherits WHERE inhrelid = TG_RELID; NEW.name := parent::regclass;"},
		{"items", "DECLARE r record; BEGIN FOR r IN SELECT * FROM pg_inherits LOOP IF r.inhrelid = TG_RELID THEN NEW.name := r.inhparent::regclass; END IF; END LOOP;"},
	} {
		s.RunEach("CREATE OR REPLACE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ "+c[1]+" RETURN NEW; END $$",
			"CREATE OR REPLACE TRIGGER note BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION note()", "DELETE FROM items", "INSERT INTO items SELECT generate_series(1, 12)")
		s.Want(c[0]+"|12", "SELECT name, count(*) FROM items GROUP BY 1 -- %s", c[1])
	}
}

func TestAParallelSafeFunctionMayCall(t *testing.T) {
	s := openBank(t, cluster)
	s.RunEach("ALTER FUNCTION total PARALLEL SAFE", "CREATE TABLE events AS SELECT generate_series(1, 2000) AS size", "ANALYZE events",
		"SET parallel_setup_cost = 0", "SET parallel_tuple_cost = 0", "SET min_parallel_table_scan_size = 0", "SET max_parallel_workers_per_gather = 3", "BEGIN")
	s.Want("1200", "SELECT count(*) FROM events WHERE size > (SELECT total())")
	s.Want("3", "SELECT DISTINCT current_setting('max_parallel_workers_per_gather') FROM events")
	s.RunEach("COMMIT")
}

func TestATemporaryTableTakesNoFunctionOfAnotherShard(t *testing.T) {
	s := openBank(t, cluster)
	s.Run("CREATE FUNCTION balance_of(who int) RETURNS int LANGUAGE sql AS 'SELECT balance FROM accounts WHERE id = who'")
	for _, definition := range []string{
		"CREATE TEMP TABLE more (n int DEFAULT balance_of(1)) ON COMMIT DROP", "ALTER TABLE staged ADD CHECK (balance_of(n) > 0)", "ALTER TABLE staged ALTER n TYPE int USING balance_of(n)",
	} {
		s.RunEach("BEGIN", "CREATE TEMP TABLE staged (n int) ON COMMIT DROP")
		s.Fails("0A000", definition)
		s.Run("ROLLBACK")
	}
}

func TestReturningOldBesideAVariable(t *testing.T) {
	s := openBank(t, cluster)
	s.Run(`CREATE FUNCTION close_rich(OUT had int) LANGUAGE plpgsql AS $$ DECLARE old accounts; BEGIN
		old.balance := -1; DELETE FROM accounts WHERE id * 2 = 2 RETURNING old.balance INTO had; END $$`)
	if s.Int("SHOW server_version_num") >= 180000 {
		s.Fails("42702", "SELECT close_rich()")
	} else {
		s.Want("-1", "SELECT close_rich()")
	}
}
