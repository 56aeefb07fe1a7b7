package lockrule

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

const saleSchema = `
	CREATE TABLE events (id int PRIMARY KEY, seats int CHECK (seats >= 0));
	CREATE TABLE talks (id int REFERENCES events);
	CREATE TABLE jobs (id int PRIMARY KEY, n int);
	CREATE TABLE sales (buyer int, event int);
	CREATE TABLE guests (buyer int, event int REFERENCES events);
	CREATE TABLE tickets (buyer int, event int REFERENCES events);
	CREATE TABLE turns (buyer int, event int UNIQUE);
	SELECT create_distributed_table('events', 'id'); SELECT create_distributed_table('talks', 'id');
	SELECT create_distributed_table('jobs', 'id'); SELECT create_distributed_table('sales', 'buyer');
	SELECT create_distributed_table('guests', 'buyer'); SELECT create_distributed_table('tickets', 'buyer');
	SELECT create_distributed_table('turns', 'buyer');
	CREATE FUNCTION sold(e int) RETURNS bigint LANGUAGE plpgsql AS $$BEGIN
		PERFORM FROM events WHERE id = e FOR UPDATE; RETURN (SELECT count(*) FROM sales WHERE event = e);
		EXCEPTION WHEN unique_violation THEN RETURN -1; END$$;
	CREATE FUNCTION add_talk(e int) RETURNS bool LANGUAGE plpgsql AS $$BEGIN
		INSERT INTO talks VALUES (e); RETURN true; EXCEPTION WHEN foreign_key_violation THEN RETURN false; END$$;
	CREATE FUNCTION unsold() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
		IF EXISTS (SELECT FROM sales WHERE event = NEW.event) THEN RAISE 'sold'; END IF; RETURN NULL; END$$;
	CREATE FUNCTION newcomer() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
		IF EXISTS (SELECT FROM sales WHERE buyer = NEW.buyer) THEN RAISE 'served'; END IF; RETURN NULL; END$$;
	CREATE TABLE halls (id int PRIMARY KEY);
	CREATE TABLE chairs (id int PRIMARY KEY, hall int REFERENCES halls ON DELETE CASCADE);
	SELECT create_distributed_table('halls', 'id'); SELECT create_distributed_table('chairs', 'id');
	CREATE FUNCTION unbooked() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
		IF EXISTS (SELECT FROM sales WHERE buyer = OLD.id) THEN RAISE 'booked'; END IF; RETURN NULL; END$$;
	CREATE TRIGGER unbooked AFTER DELETE ON halls FOR EACH ROW EXECUTE FUNCTION unbooked();
	CREATE FUNCTION invite(e int, who int) RETURNS bigint LANGUAGE plpgsql AS $$BEGIN
		PERFORM count(*) FROM sales; INSERT INTO guests VALUES (who, e); RETURN (SELECT count(*) FROM sales WHERE event = e); END$$;
	CREATE TRIGGER unsold AFTER INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION unsold();
	CREATE TRIGGER newcomer AFTER INSERT ON turns FOR EACH ROW EXECUTE FUNCTION newcomer()`

func TestTakersInCodeAndThroughKeys(t *testing.T) {
	const (
		event, job   = "INSERT INTO events VALUES (@, 0);", "INSERT INTO jobs VALUES (@other, 0);"
		lockAndSell  = "SELECT FROM events WHERE id = @ FOR UPDATE; INSERT INTO sales VALUES (@, @)"
		beginBranch  = "BEGIN; INSERT INTO sales VALUES (@, 0); SELECT FROM talks WHERE id = @"
		doJob, myJob = "UPDATE jobs SET n = 1 WHERE id = @other;", "SELECT FROM jobs WHERE id = @other FOR UPDATE;"
		committed    = "BEGIN ISOLATION LEVEL READ COMMITTED"
	)
	c := testcluster.Start(t, testcluster.Options{Shards: shards, Replicas: 1, Gateways: 1})
	c.Session(t, 0).Run("%s", saleSchema)
	last := 0
	for _, k := range []struct {
		// The taker opens, the holder holds, and the taker sends its steps one by one. It must restart, or end with want, a value or a code.
		name, rows, opens, holds, steps, want string
		// waits has the holder commit only once the taker waits for it.
		waits bool
	}{
		{"handler", event, "BEGIN", lockAndSell, "SELECT sold(@)", "1", true},
		{"own update", event, "BEGIN; SELECT FROM events WHERE id = @", "INSERT INTO guests VALUES (@other, @)",
			"UPDATE events SET seats = 1 WHERE id = @; DELETE FROM events WHERE id = @", "23503", false},
		{"error from an old row", event + job, beginBranch, doJob + "UPDATE events SET seats = 1 WHERE id = @",
			myJob + "SELECT FROM events WHERE id = @; UPDATE events SET seats = seats - 1 WHERE id = @ RETURNING seats", "0", false},
		{"caught violation", job, beginBranch, doJob + event, myJob + "SELECT FROM events WHERE id = @; SELECT add_talk(@)", "t", false},
		{"trigger before a parent", event, "BEGIN", lockAndSell, "INSERT INTO tickets VALUES (@other, @)", "P0001", true},
		{"trigger before a parent, read committed", event, committed, lockAndSell, "INSERT INTO tickets VALUES (@other, @)", "P0001", true},
		{"trigger before a cascade", "INSERT INTO halls VALUES (@); INSERT INTO chairs VALUES (@other, @)", committed,
			"SELECT FROM chairs WHERE id = @other FOR UPDATE; INSERT INTO sales VALUES (@, @)", "DELETE FROM halls WHERE id = @", "P0001", true},
		{"holder that changes nothing that was read", event, committed + "; SELECT 1", "SELECT FROM events WHERE id = @ FOR UPDATE; INSERT INTO jobs VALUES (@, 0)",
			"INSERT INTO tickets VALUES (@other, @) RETURNING 1", "1", true},
		{"reads before a call", event, committed + "; SELECT 1", lockAndSell, "SELECT invite(@, @other)", "1", true},
		{"trigger before a global key", "INSERT INTO turns VALUES (@other, @)", committed,
			"DELETE FROM turns WHERE buyer = @other; INSERT INTO sales VALUES (@, @)", "INSERT INTO turns VALUES (@, @)", "P0001", true},
	} {
		for shard := range shards {
			t.Run(fmt.Sprint(k.name, "/", shard), func(t *testing.T) {
				holder, taker, watcher := c.Session(t, 0), c.Session(t, 0), c.Session(t, 0)
				keyOn := func(shard int) string {
					last = watcher.Int("SELECT min(g) FROM generate_series(%d, 9999) g WHERE sluice.shard_of(g) = %d", last+1, shard%shards)
					return fmt.Sprint(last)
				}
				fill := strings.NewReplacer("@other", keyOn(shard+1), "@", keyOn(shard)).Replace
				watcher.Run("%s", fill(k.rows))
				taker.Run("%s", fill(k.opens))
				if holder.Run("BEGIN; %s", fill(k.holds)); !k.waits {
					holder.Run("COMMIT")
				}
				var got string
				var err error
				for step := range strings.SplitSeq(fill(k.steps), ";") {
					id := taker.ID()
					answer := taker.Start("%s", step)
					if k.waits {
						watcher.AwaitBlocked(id)
						holder.Run("COMMIT")
					}
					if got, err = answer(); err != nil {
						got = testcluster.SQLState(err)
						break
					}
				}
				if got != k.want && (got != restart || k.waits) { // one that waits has had no result, and is retried silently
					t.Errorf("got %q (%v), want %q", got, err, k.want)
				}
			})
		}
	}
}
