package schema_test

import (
	"testing"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// built returns a statement for a block in which the gateway cannot see the text that will run.
func built(statement string) string {
	return "EXECUTE 'ALTER TABLE ' || " + sqltext.Literal(statement[len("ALTER TABLE "):])
}

func TestIndexesAndChecksSeeTheTimeThatOldRowsKeep(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		const column, unique = "ALTER TABLE d ADD at timestamptz NOT NULL DEFAULT CURRENT_TIMESTAMP", ", ADD UNIQUE (k, at)"
		s.RunEach("ALTER TABLE d DROP CONSTRAINT d_pkey", "SET enable_seqscan = off")
		for _, migration := range []string{
			form(column, "CREATE UNIQUE INDEX ON d (at, k)"), form(column + unique),
			inBlock(built(column), "CREATE UNIQUE INDEX ON d (at, k)"), inBlock(built(column + unique)),
		} {
			s.RunEach("BEGIN", migration, "INSERT INTO d SELECT generate_series(1, 30) ON CONFLICT DO NOTHING")
			s.Want("30|30", "SELECT count(*), (SELECT count(*) FROM d WHERE at = now()) FROM d")
			s.Run("ROLLBACK")
		}
		const later = column + " CHECK (at > now())"
		s.Fails("23514", form(later), inBlock(built(later)))
	})
}

func TestOldRowsGetOneArrayOfTimes(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		const columns = `ALTER TABLE d ADD one timestamptz[] DEFAULT ARRAY[CURRENT_TIMESTAMP], ADD odd text DEFAULT '{"\,' || CURRENT_TIMESTAMP,
			ADD empty date[] DEFAULT CASE WHEN CURRENT_DATE < '2020-01-01' THEN '{epoch}'::date[] ELSE '{}' END,
			ADD absent timestamptz DEFAULT nullif(CURRENT_TIMESTAMP, transaction_timestamp())`
		for _, migration := range []string{form(columns), inBlock(built(columns))} {
			s.RunEach("BEGIN", migration)
			s.Want("30", `SELECT count(*) FROM d WHERE one = ARRAY[now()] AND odd = '{"\,' || now() AND empty = '{}' AND absent IS NULL`)
			s.Run("ROLLBACK")
		}
	})
}

func TestAReferenceTablesOldRowsNeedNotPassItsChecksAgain(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		s.RunEach("ALTER TABLE r ADD CHECK (id > 1) NOT VALID", "REVOKE ALL ON r FROM CURRENT_USER",
			form("ALTER TABLE r ADD at timestamptz DEFAULT now()", "ALTER TABLE r ADD tags text[] DEFAULT ARRAY[]::text[]"),
			form("ALTER TABLE r ADD u uuid DEFAULT gen_random_uuid()"), form("ALTER TABLE r ALTER id TYPE bigint"))
		s.Fails("42501", "DELETE FROM r")
		s.Run("GRANT ALL ON r TO CURRENT_USER")
		s.Fails("23514", "INSERT INTO r VALUES (0)")
		s.Want("30|1", "SELECT count(*), count(DISTINCT (at, tags, u)) FROM d, r")
	})
}

func TestValidatingAKeyToPartitionsComputesNoValue(t *testing.T) {
	eachForm(t, func(s session, form func(...string) string) {
		s.RunEach("CREATE TABLE whole (k int PRIMARY KEY) PARTITION BY RANGE (k)", "CREATE TABLE part PARTITION OF whole DEFAULT",
			"SELECT create_distributed_table('whole', 'k')", "INSERT INTO whole TABLE d",
			"ALTER TABLE d ADD CONSTRAINT fk FOREIGN KEY (k) REFERENCES whole NOT VALID", form("ALTER TABLE d ADD note text, VALIDATE CONSTRAINT fk"))
		s.Want("t", "SELECT convalidated FROM pg_constraint WHERE conrelid = 'd'::regclass AND conname = 'fk'")
	})
}

func TestRowsAfterTheSnapshotGetTheSameTime(t *testing.T) {
	s, w := begin(t), open(t, 1)
	s.RunEach("CREATE TABLE history (n int)", "CREATE TABLE d (k int)", "SELECT create_distributed_table('d', 'k')", "BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE history")
	w.RunEach("INSERT INTO d SELECT generate_series(1, 30)")
	s.RunEach(inBlock(built("ALTER TABLE d ADD at timestamptz DEFAULT CURRENT_TIMESTAMP"), "CREATE INDEX ON d (at)"), "COMMIT")
	s.Want("30|1", "SELECT count(*), count(DISTINCT at) FROM d")
}
