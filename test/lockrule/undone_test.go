package lockrule

import (
	"fmt"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// The holder changes nothing in the locked table, so only the weak locks that come with its commit tell of it.
func TestALockThatIsGoneFollowsHoldersThatChangedNothing(t *testing.T) {
	for name, placement := range map[string]string{"spread": "SELECT create_distributed_table('sales', 'show'), create_distributed_table('spread', 'show')", "plain": "SELECT"} {
		t.Run(name, func(t *testing.T) {
			c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
			holder, taker := c.Session(t, 0), c.Session(t, 0)
			holder.RunEach(`CREATE TABLE sales (show int); CREATE TABLE spread (show int); CREATE TABLE spare (n int); CREATE TABLE marks (n int);
				CREATE TABLE holds (show int) PARTITION BY LIST (show); CREATE TABLE other_holds PARTITION OF holds DEFAULT`, placement)
			show := holder.Int("SELECT min(g) FROM generate_series(1, 50) g WHERE sluice.shard_of(g) = 1")
			locks := []string{"LOCK holds", "TRUNCATE holds", "LOCK other_holds", "PERFORM shut()", "LOCK holds; PERFORM FROM spread"}
			holder.Run("CREATE FUNCTION shut() RETURNS void LANGUAGE sql AS 'LOCK holds'")
			if name == "plain" {
				locks = append(locks, "EXECUTE 'LOCK holds'", "EXECUTE reverse('sdloh KCOL')", "EXECUTE reverse('0/1 TCELES ;sdloh KCOL')")
			}
			play := func(holds string) (string, error) {
				holder.Run("DELETE FROM sales")
				taker.Run("BEGIN; INSERT INTO marks SELECT count(*) FROM sales WHERE show = %d", show) // which fixes the snapshot
				defer taker.Run("ROLLBACK")
				holder.Run("BEGIN; %s; INSERT INTO sales VALUES (%d); COMMIT", holds, show)
				if _, err := taker.Try("SELECT await_holds()"); err != nil {
					return "", err
				}
				return taker.Try("SELECT count(*) FROM sales")
			}
			holder.Run("CREATE FUNCTION await_holds() RETURNS void LANGUAGE plpgsql AS $$BEGIN LOCK holds; ASSERT EXISTS (SELECT FROM sales WHERE show = %d); END$$", show)
			if got, err := play("SELECT FROM holds"); got != "1" && testcluster.SQLState(err) != restart {
				t.Errorf("a lock that went with an error counted %q (%v)", got, err)
			}
			for i, lock := range locks {
				holder.Run("CREATE OR REPLACE FUNCTION await_holds() RETURNS void LANGUAGE plpgsql AS $$BEGIN %s; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END$$", lock)
				for _, holds := range []string{"DELETE FROM holds", "DELETE FROM other_holds", "SELECT FROM holds FOR SHARE", "SELECT FROM holds", "LOCK holds IN ROW EXCLUSIVE MODE"} {
					if got, err := play(holds); got != "1" && testcluster.SQLState(err) != restart {
						t.Errorf("%s, behind %s, counted %q (%v)", lock, holds, got, err)
					}
				}
				if i >= 5 {
					continue // it may be of any table
				}
				if got, err := play("DELETE FROM spare"); got != "0" {
					t.Errorf("%s, after a stranger's sale, counted %q (%v)", lock, got, err)
				}
			}

			const block = "DO $$BEGIN LOCK holds%s; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END$$"
			const forged = "DO $$BEGIN IF false THEN LOCK holds; END IF; RAISE INFO '%:8', 'holds'::regclass::oid USING ERRCODE = 'SL0CK'; EXCEPTION WHEN OTHERS THEN END$$"
			for taken, want := range map[string]string{
				fmt.Sprintf(block, ""): restart, fmt.Sprintf(block, "; PERFORM FROM spread"): restart, fmt.Sprintf(block, " IN SHARE MODE"): "", forged: "",
			} {
				holder.RunEach("BEGIN; SELECT FROM holds", fmt.Sprintf("INSERT INTO sales VALUES (%d)", show))
				taker.Run("BEGIN; %s; SELECT count(*) FROM spare; COMMIT", taken)
				if _, err := holder.Try("COMMIT"); testcluster.SQLState(err) != want {
					t.Errorf("a reader that was open during %s got %v", taken, err)
				}
			}
		})
	}
}

func TestCodeThatLocksRunsAsItWasWritten(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	holder, taker := c.Session(t, 0), c.Session(t, 0)
	holder.RunEach("CREATE TABLE sales (show int); CREATE TABLE holds (show int)", "SELECT create_distributed_table('sales', 'show')",
		"CREATE FUNCTION undone() RETURNS void LANGUAGE plpgsql AS $$BEGIN LOCK holds; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END$$",
		`CREATE FUNCTION namesakes() RETURNS int LANGUAGE plpgsql AS $$DECLARE n int; truncate boolean;
			BEGIN LOCK holds; DECLARE m int; lock text; BEGIN TRUNCATE holds; RETURN 1; END; END$$`)

	// A backend keeps the spelling of a function's name from its first call.
	holder.RunEach("BEGIN; SELECT FROM holds", "INSERT INTO sales SELECT min(g) FROM generate_series(1, 50) g WHERE sluice.shard_of(g) = 1")
	taker.RunEach("SET quote_all_identifiers = on", "BEGIN; SELECT undone(); SELECT count(*) FROM sales; COMMIT")
	holder.Fails(restart, "COMMIT")

	holder.Want("1", "SELECT namesakes()")
}
