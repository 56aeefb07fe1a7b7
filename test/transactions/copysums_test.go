package transactions

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/shard/overreach"
	"github.com/sluicedb/sluice/test/testcluster"
)

// withHere makes a reference table, and a function that the planner takes for the same on all shards.
func (s *session) withHere() *session {
	s.do(`CREATE TABLE @t_rates (id int PRIMARY KEY, rate int); SELECT create_reference_table('@t_rates'); INSERT INTO @t_rates VALUES (0, 0), (1, 0), (2, 0);
		CREATE FUNCTION @t_here(int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN sluice.own_shard(); END'`)
	return s
}

func TestCopiesAreComparedAtTheCommit(t *testing.T) {
	s := setUp(t, withTurns).withHere()
	s.do("CREATE TABLE @t_notes (id int); SELECT create_reference_table('@t_notes')")
	s.do(`CREATE FUNCTION @t_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE @t_rates SET rate = @t_here(id); RETURN NULL; END';
		CREATE CONSTRAINT TRIGGER note AFTER INSERT ON @t_notes INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION @t_note()`)
	for _, write := range []string{"UPDATE @t_rates SET rate = @t_here(id)", "DELETE FROM @t_rates WHERE id = @t_here(id)", "INSERT INTO @t_notes VALUES (1)"} {
		for _, text := range []string{write, "BEGIN; " + write + "; SELECT FROM @t LIMIT 0; COMMIT", readCommitted + write + "; COMMIT"} {
			s.want(text, "", "0A000")
			s.do("ROLLBACK")
		}
	}
	s.do("BEGIN; SAVEPOINT s; UPDATE @t_rates SET rate = @t_here(id); ROLLBACK TO s; UPDATE @t_rates SET rate = 5; SET CONSTRAINTS ALL IMMEDIATE; COMMIT")
	s.do("CREATE OR REPLACE FUNCTION @t_note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE @t_rates SET rate = rate + 1; RETURN NULL; END'")
	s.do("INSERT INTO @t_notes VALUES (1)")
	s.trigger("BEFORE INSERT", "@t_rates", "NEW.rate := @t_here(NEW.id); RETURN NEW")
	_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader("3\n"), s.names.Replace("COPY @t_rates (id) FROM STDIN"))
	testcluster.WantError(t, err, "0A000")
	if got := s.wantEqualCopies("sum(p.rate)", "@t_rates"); got != "18" {
		t.Errorf("the rates add up to %s", got)
	}
}

// A read may leave a branch whose snapshot is no longer the transaction's. The sums are on that branch.
func TestCopiesAreComparedAfterTheSnapshotHasMoved(t *testing.T) {
	s := setUp(t, withTurns).withHere()
	other := s.another(1)
	const add = "UPDATE @t SET n = n + 1 WHERE id = "
	for write, code := range map[string]string{"UPDATE @t_rates SET rate = rate + 1": "", "UPDATE @t_rates SET rate = @t_here(id)": "0A000"} {
		for _, before := range []string{add + "@0", "SELECT FROM @t WHERE id = @0; " + add + "@0", "SELECT FROM @t_rates; " + add + "@0; " + add + "@2"} {
			s.do("BEGIN")
			s.do(before)
			other.do(add + "@1")
			s.do(add + "@1")
			s.want(write+"; COMMIT", "", code)
			s.do("ROLLBACK")
		}
	}
	if got := s.wantEqualCopies("sum(p.rate)", "@t_rates"); got != "9" {
		t.Errorf("the rates add up to %s", got)
	}
}

func TestCopiesAreComparedAfterTheirTableHasChanged(t *testing.T) {
	s := setUp(t, withTurns).withHere()
	for _, change := range []string{"ALTER id TYPE bigint", "DROP CONSTRAINT @t_rates_pkey", "ADD code text UNIQUE", "ADD n serial PRIMARY KEY", "DROP n"} {
		s.do("ALTER TABLE @t_rates " + change)
		s.want("DELETE FROM @t_rates WHERE id = @t_here(id::int)", "", "0A000")
		s.do("BEGIN; DELETE FROM @t_rates WHERE id = 1; INSERT INTO @t_rates VALUES (1, 0); COMMIT")
	}
	s.do("SELECT undistribute_table('@t_rates')")
	s.do("UPDATE @t_rates SET rate = @t_here(id::int)")
}

// The planner is made wrong by changing a function on one shard, behind its back.
func TestAShardRefusesToCommitOneCopy(t *testing.T) {
	s := setUp(t, withTurns).withHere()
	s.do("CREATE FUNCTION @t_raise(key int) RETURNS void LANGUAGE plpgsql AS 'BEGIN UPDATE @t SET n = 1 WHERE id = key; END'")
	s.do("SELECT create_distributed_function('@t_raise(int)', '$1')")
	testcluster.Dial(t, cluster.SocketDSN(cluster.Primary(t, 1))).Run("%s",
		s.names.Replace("UPDATE pg_proc SET prosrc = 'BEGIN UPDATE @t_rates SET rate = 1; END' WHERE proname = '@t_raise'"))
	s.do(overreach.Exempt)
	s.do("SELECT @t_raise(@0)")
	for _, text := range []string{"SELECT @t_raise(@1)", "BEGIN; SELECT @t_raise(@0); SELECT @t_raise(@1); COMMIT"} {
		if _, code := s.send(text); code != "0A000" {
			t.Errorf("%s gave %q", text, code)
		}
	}
	s.wantEqualCopies("sum(p.rate)", "@t_rates")
	s.do("DROP FUNCTION @t_raise")
}
