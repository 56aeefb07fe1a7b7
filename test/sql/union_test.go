package sql_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestLongSetOperations(t *testing.T) {
	c := connect(t)
	c.table("united", 900)
	var branches []string
	for k := range 900 {
		branches = append(branches, fmt.Sprintf("SELECT id FROM united WHERE k = %d", k%800+1))
	}
	c.Want("800", "SELECT count(*) FROM ("+strings.Join(branches, " UNION ")+") s")
	c.Want("900", "SELECT count(*) FROM ("+strings.Join(branches, " UNION ALL ")+") s")
	c.Want("1", strings.Join(branches[:100], " EXCEPT "))
	c.Fails("54001", strings.Join(branches, " EXCEPT "))
	c.Run("SET statement_timeout = 1")
	c.Fails("57014", strings.Join(branches, " INTERSECT "))
}
