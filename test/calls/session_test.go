package calls

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestACancelEndsAStatementThatWaitsForItsCall(t *testing.T) {
	s, holder := openBank(t, cluster), join(t, cluster, 1)
	for account := range 4 {
		holder.Run("BEGIN; UPDATE accounts SET balance = balance WHERE id = %d", account)
		s.Run("BEGIN; SELECT transfer(6, 7, 1); SAVEPOINT s")
		id := s.ID()
		wait := s.Start("SELECT transfer(%d, 5, 1)", account)
		holder.AwaitBlocked(id)
		testcluster.Check(t, s.PgConn().CancelRequest(t.Context()))
		_, err := wait()
		testcluster.WantError(t, err, "57014")
		holder.Run("ROLLBACK")
		s.RunEach("ROLLBACK TO s", "SELECT transfer(6, 7, 1)", "COMMIT")
	}
	s.Want("800|0|0", audit)
	s.Want("100; 92; 108", "SELECT balance FROM accounts WHERE id >= 5 ORDER BY id")
}

func TestACallSeesTheLastHolderOfItsLock(t *testing.T) {
	s, holder := openBank(t, cluster), join(t, cluster, 1)
	s.Run(`CREATE FUNCTION count_under_lock(account int) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN
		IF account < 0 THEN PERFORM pg_advisory_xact_lock(1); ELSE PERFORM FROM accounts WHERE id = account FOR UPDATE; END IF;
		INSERT INTO outbox (leg) SELECT count(*) FROM outbox;
		RETURN (SELECT count(*) FROM outbox); END $$`)
	for _, level := range []string{"repeatable read", "read committed"} {
		s.Run("SET default_transaction_isolation = '%s'", level)
		for account := -1; account < 3; account++ {
			holder.Run("BEGIN; SELECT count_under_lock(%d)", account)
			id := s.ID()
			wait := s.Start("SELECT count_under_lock(%d)", account)
			holder.AwaitBlocked(id)
			holder.Run("COMMIT")
			_, err := wait()
			testcluster.Check(t, err)
		}
	}
	s.Want("16|16", "SELECT count(*), count(DISTINCT leg) FROM outbox")
}

func TestNoticesComeInTheOrderOfTheirRaising(t *testing.T) {
	s := openBank(t, cluster)
	s.Run(`CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			RAISE NOTICE '% %', TG_NAME, (SELECT id FROM accounts WHERE id = NEW.account + 1); RETURN NEW; END $$;
		CREATE TRIGGER early BEFORE INSERT ON legs FOR EACH ROW EXECUTE FUNCTION tell();
		CREATE CONSTRAINT TRIGGER late AFTER INSERT ON legs INITIALLY DEFERRED FOR EACH ROW WHEN (NEW.amount > 0) EXECUTE FUNCTION tell()`)
	config, err := pgconn.ParseConfig(cluster.DSNs()[0])
	testcluster.Check(t, err)
	var heard []string
	config.RuntimeParams["search_path"], config.OnNotice = schemaOf(t), func(_ *pgconn.PgConn, n *pgconn.Notice) { heard = append(heard, n.Message) }
	conn, err := pgconn.ConnectConfig(t.Context(), config)
	testcluster.Check(t, err)
	defer conn.Close(t.Context())
	testcluster.Check(t, conn.Exec(t.Context(), "DO $$ BEGIN RAISE NOTICE 'first'; PERFORM transfer(1, 2, 3); RAISE NOTICE 'then'; END $$").Close())
	testcluster.WantError(t, conn.Exec(t.Context(), "DO $$ BEGIN PERFORM transfer(3, 4, 3); RAISE 'stop'; END $$").Close(), "P0001")
	if want := []string{"first", "early 3", "early 2", "then", "late 3", "early 5", "early 4"}; !slices.Equal(heard, want) {
		t.Errorf("got %q, want %q", heard, want)
	}
}

func TestCopyFiresTriggersThatCall(t *testing.T) {
	s := openBank(t, cluster)
	s.Run(`CREATE FUNCTION known() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			RETURN CASE WHEN EXISTS (SELECT FROM accounts WHERE id = NEW.account + 1) THEN NEW END; END $$;
		CREATE TRIGGER known BEFORE INSERT ON legs FOR EACH ROW EXECUTE FUNCTION known()`)
	copyIn := func(rows ...string) (string, error) {
		const key = "00000000-0000-0000-0000-000000000001,"
		tag, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader(key+strings.Join(rows, "\n"+key)), "COPY legs (transfer, account, amount) FROM STDIN CSV")
		return tag.String(), err
	}
	if tag, err := copyIn("0,5", "1,-5", "2,1", "3,1", "4,-2", "1,0", "0,0", "7,9"); tag != "COPY 7" || err != nil {
		t.Fatalf("got %q and %v", tag, err)
	}
	s.Want("0; 1; 2; 3; 4; 1; 0", "SELECT account FROM outbox o JOIN legs l ON l.id = leg ORDER BY o.id")
	for code, rows := range map[string][]string{"P0001": {"0,5"}, "23514": {"0,500", "1,-500"}, "22P02": {"0,5", "0,x"}} {
		_, err := copyIn(rows...)
		testcluster.WantError(t, err, code)
	}
	s.Want("800|0|0", audit)
}

func TestCopyKeepsTheOrderOfTheRowsThatItTakes(t *testing.T) {
	s := openBank(t, cluster)
	s.Run(`CREATE FUNCTION early() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO outbox (who) VALUES (NEW.account); RETURN NEW; END';
		CREATE TRIGGER early BEFORE INSERT ON legs FOR EACH ROW EXECUTE FUNCTION early()`)
	input := "0,1\n1,1\n2,0\n0,0\n3,1\n1,0\n4,0\n2,1\n5,0\n0,\n3,0\n6,0\n1,1\n7,0\n1,0\n"
	_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader(input), "COPY legs (account, amount) FROM STDIN CSV WHERE amount = 0 -- the others\n;")
	testcluster.Check(t, err)
	s.Want("201453671201453671", "SELECT string_agg(coalesce(account::text, who), '' ORDER BY o.id) FROM outbox o LEFT JOIN legs l ON l.id = leg")
}

func TestADumpHasTheUsersOwnCode(t *testing.T) {
	openBank(t, cluster)
	dump, err := exec.CommandContext(t.Context(), "pg_dump", "--schema-only", "--schema", schemaOf(t), cluster.DSNs()[0]).CombinedOutput()
	text := string(dump)
	if err != nil || !strings.Contains(text, "\t\tINSERT INTO outbox (leg, who) VALUES (NEW.id, current_user);\n") || strings.Contains(text, "sluice.") || strings.Contains(text, "Cue") {
		t.Errorf("%v:\n%s", err, text)
	}
}
