package sql_test

import "testing"

func TestCustomSettingsExistOnlyWhereTheyWereSet(t *testing.T) {
	c, other := connect(t), connect(t)
	c.table("customs", 20)
	const read = "SELECT DISTINCT quote_nullable(current_setting('app.tenant', true)) FROM customs"
	c.Want("'a'", "BEGIN; SET LOCAL app.tenant = 'a'; "+read)
	c.Run("ROLLBACK")
	for range 3 {
		other.Want("NULL", read)
		c.Want("''", read)
	}
	other.Fails("42704", "SELECT current_setting('app.tenant') FROM customs")
}
