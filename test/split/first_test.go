package split_test

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestASchemaThatNeedsOneShardIsNotSplit(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Shards: 1, Splits: 1})
	s := c.Session(t, 0)
	s.RunEach("CREATE TABLE audit (id int, relation oid, name text)", "SELECT create_distributed_table('audit', 'id')",
		"CREATE FUNCTION name_it() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN NEW.name := NEW.relation::regclass::text; RETURN NEW; END$$",
		"CREATE TRIGGER name_it BEFORE INSERT ON audit FOR EACH ROW EXECUTE FUNCTION name_it()")
	if out, err := trySplit(c, 0); err == nil || !strings.Contains(out, "name_it") || c.Shards() != 1 {
		t.Fatalf("the split said: %s", out)
	}
	s.RunEach("INSERT INTO audit VALUES (1, 1259)", "DROP TRIGGER name_it ON audit")
	split(t, c, 0)
}
