package schema_test

import (
	"testing"

	"github.com/sluicedb/sluice/internal/sqlerr"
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

func TestCopyRejectsADefaultThatIsTooLong(t *testing.T) {
	s := begin(t)
	s.Run(`CREATE SEQUENCE invoices;
		CREATE TABLE beside_key (step int, code varchar(6) DEFAULT 'N-' || nextval('invoices'));
		SELECT create_distributed_table('beside_key', 'step');
		CREATE TABLE as_key (LIKE beside_key INCLUDING DEFAULTS);
		SELECT create_distributed_table('as_key', 'code');
		CREATE TABLE copied (LIKE beside_key INCLUDING DEFAULTS);
		SELECT create_reference_table('copied')`)
	for _, table := range []string{"beside_key", "as_key", "copied"} {
		if err := s.copySteps(table); err == nil || sqlerr.From(err).Code != "22001" {
			t.Errorf("%s gave %v, not 22001", table, err)
		}
	}

	s.Run("ALTER TABLE as_key ALTER code SET DEFAULT nextval('invoices') || '      '; ALTER SEQUENCE invoices RESTART")
	testcluster.Check(t, s.copySteps("as_key"))
	for _, step := range []int{1, 2, 3, 4, 5, 6} {
		s.Want("1", "SELECT count(*) FROM as_key WHERE code = '%-6d'", step)
	}
}
