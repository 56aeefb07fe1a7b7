package schema_test

import (
	"fmt"
	"testing"
)

func TestTablesThatHashAnEnumStayPlain(t *testing.T) {
	s := begin(t)
	s.RunEach("CREATE TYPE hall AS ENUM ('a', 'b')", "CREATE TYPE place AS (hall hall, seat int)", "CREATE TYPE halls AS RANGE (subtype = hall)",
		"CREATE DOMAIN visited AS hall[]", "CREATE TABLE parent (k int, h hall, p place, r halls, v visited) PARTITION BY RANGE (k)",
		"SELECT create_distributed_table('parent', 'k')")
	for _, key := range []string{"h", "k, h", "p", "r", "v", "((p).hall)", "lower(r)", "(ARRAY[h])"} {
		s.Run("CREATE TABLE hashed (LIKE parent) PARTITION BY HASH (%s)", key)
		s.refuses("SELECT create_distributed_table('hashed', 'k')", "SELECT create_reference_table('hashed')", "ALTER TABLE parent ATTACH PARTITION hashed DEFAULT",
			fmt.Sprintf("CREATE TABLE part PARTITION OF parent DEFAULT PARTITION BY HASH (%s)", key))
		s.Run("DROP TABLE hashed")
	}
	for _, key := range []string{"HASH (k)", "HASH (((p).seat))", "LIST (h)", "RANGE (h)"} {
		s.Run("CREATE TABLE part PARTITION OF parent DEFAULT PARTITION BY %s; DROP TABLE part", key)
	}
}
