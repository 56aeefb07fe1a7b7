package schema_test

import (
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAWriterBesideTheRefreshOfAnUnrelatedView(t *testing.T) {
	s, other := begin(t), cluster.Session(t, 0)
	s.RunEach("CREATE TABLE own (k int PRIMARY KEY)", "CREATE MATERIALIZED VIEW m AS SELECT 1 AS n", "BEGIN", "SELECT FROM own WHERE k = 1")
	other.Run("REFRESH MATERIALIZED VIEW %s.m", schemaOf(t))
	_, err := s.Try("INSERT INTO own VALUES (1); SELECT FROM own WHERE k = 1")
	s.Run("ROLLBACK")
	testcluster.Check(t, err)
}
