package schema_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAnothersColumnGrantKeepsRowsNumberedInOrder(t *testing.T) {
	s := begin(t)
	s.Run(`CREATE TABLE granted (step int, id serial);
		SELECT create_distributed_table('granted', 'step');
		CREATE ROLE onlooker;
		GRANT SELECT (step) ON granted TO onlooker`)
	testcluster.Check(t, s.copySteps("granted"))
	s.Run("INSERT INTO granted (step) VALUES (48001), (48002), (48003), (48004), (48005), (48006), (48007), (48008)")
	s.Run("INSERT INTO granted (step) SELECT generate_series(48009, 48100)")
	s.Want("48100|0", "SELECT count(*), count(*) FILTER (WHERE id <> step) FROM granted")
}
