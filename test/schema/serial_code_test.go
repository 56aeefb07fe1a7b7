package schema_test

import (
	"strconv"
	"testing"

	"github.com/sluicedb/sluice/internal/gateway/serial"
	"github.com/sluicedb/sluice/test/testcluster"
)

func TestSeasonedInsertsKeepTheOrderOfDraws(t *testing.T) {
	const trigger = "CREATE TRIGGER g BEFORE INSERT ON su FOR EACH ROW EXECUTE FUNCTION f()"
	function := func(value string) string {
		return "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN new.no = " + value + "; RETURN new; END$$; " + trigger
	}
	for name, c := range map[string]struct {
		ddl   string
		first int
	}{
		"trigger draws":   {function("nextval('invoices')"), 1000},
		"trigger recalls": {function("currval('su_id_seq')"), 1},
		"default draws":   {"ALTER TABLE su ALTER no SET DEFAULT nextval('invoices')", 1000},
	} {
		t.Run(name, func(t *testing.T) {
			s := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 1, Gateways: 1}).Session(t, 0)
			s.RunEach("CREATE TABLE su (id serial PRIMARY KEY, v text, no int); CREATE SEQUENCE invoices START 1000", "SELECT create_distributed_table('su', 'id')", c.ddl)
			var drawn string
			for i := range serial.Trial + 8 {
				drawn = strconv.Itoa(c.first + i)
				s.Want(drawn, "INSERT INTO su (v) VALUES ('a') RETURNING no")
			}
			if got, err := s.Try("SELECT lastval()"); got != drawn && testcluster.SQLState(err) != "0A000" {
				t.Errorf("lastval gave %s, %v after %s was drawn", got, err, drawn)
			}
		})
	}
}
