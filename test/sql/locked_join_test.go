package sql_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAJoinAcrossShardsLocksJustItsRows(t *testing.T) {
	c, other := connect(t), connect(t)
	c.Run(`CREATE TABLE sold (buyer int, id int, state int); CREATE TABLE paid (sold int, ref text);
		SELECT create_distributed_table('sold', 'buyer'), create_distributed_table('paid', 'sold');
		INSERT INTO sold SELECT g * 7, g, 0 FROM generate_series(1, 12) g; INSERT INTO paid SELECT g, g FROM generate_series(1, 12) g`)
	const join = "SELECT buyer, state FROM sold JOIN paid ON paid.sold = id WHERE ref = '5' FOR UPDATE"
	for _, level := range []string{"REPEATABLE READ", "READ COMMITTED"} {
		c.Want("35|0", "BEGIN ISOLATION LEVEL "+level+"; "+join)
		other.Fails("55P03", "SELECT FROM sold WHERE id = 5 FOR UPDATE NOWAIT", "SELECT FROM paid WHERE sold = 5 FOR UPDATE NOWAIT", join+" NOWAIT")
		other.RunEach("SELECT FROM sold WHERE id <> 5 FOR UPDATE NOWAIT", "SELECT FROM paid WHERE sold <> 5 FOR UPDATE NOWAIT")
		c.Run("ROLLBACK")
	}
	c.Fails("0A000", join+" SKIP LOCKED", "SELECT FROM sold JOIN paid ON paid.sold = id AND buyer > length(ref) FOR UPDATE")

	other.Run("BEGIN; UPDATE sold SET state = 1 WHERE buyer = 35")
	c.Run("BEGIN ISOLATION LEVEL READ COMMITTED")
	id := c.ID()
	wait := c.Start(join)
	other.AwaitBlocked(id)
	other.Run("COMMIT")
	got, err := wait()
	if testcluster.Check(t, err); got != "35|1" {
		t.Errorf("after waiting it got %q", got)
	}
}
