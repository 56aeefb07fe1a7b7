package sql_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestDistinctAggregatesMoveTheirRowsOnce(t *testing.T) {
	s := testcluster.Start(t, testcluster.Options{Shards: 2, GatewayFlags: []string{"--buffer-size=16MiB"}}).Session(t, 0)
	s.RunEach("CREATE TABLE visits (k int, who text, day int)", "SELECT create_distributed_table('visits', 'k')",
		"INSERT INTO visits SELECT g, repeat(md5(g::text), 4), mod(g, 7) FROM generate_series(1, 15000) g")
	s.Want("15007", "SELECT count(DISTINCT who) + count(DISTINCT day) FROM visits")
	s.Want("1920000", "SELECT length(string_agg(DISTINCT who, '')) FROM visits")
	if spilled := s.Stat("spill_written_bytes"); spilled > 30<<20 {
		t.Errorf("two queries over 2 MB wrote %d bytes to disk", spilled)
	}
}
