package sql_test

import (
	"strconv"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// JDBC sends {? = call f(?)} with a parameter of type void for the result.
func TestACallWithVoidParameters(t *testing.T) {
	const void, integer = 2278, 23
	c := connect(t)
	c.RunEach("CREATE TABLE purses (id int PRIMARY KEY, coins int); SELECT create_distributed_table('purses', 'id'); CREATE TABLE purse_notes (n int)",
		"INSERT INTO purses SELECT g, 100 * g FROM generate_series(1, 12) g",
		"CREATE FUNCTION coins_in(k int, more int DEFAULT 0) RETURNS int STABLE LANGUAGE sql AS 'SELECT coins + more FROM purses WHERE id = k'",
		"CREATE FUNCTION spend_coin(k int, OUT remaining int) LANGUAGE sql AS 'UPDATE purses SET coins = coins - 1 WHERE id = k RETURNING coins'",
		"CREATE PROCEDURE add_coin(k int, OUT total int) LANGUAGE sql AS 'UPDATE purses SET coins = coins + 1 WHERE id = k RETURNING coins'",
		"CREATE FUNCTION note_purse(k int) RETURNS int LANGUAGE sql AS 'INSERT INTO purse_notes VALUES (k) RETURNING n'",
		"CREATE FUNCTION all_coins() RETURNS bigint LANGUAGE sql AS 'SELECT sum(coins) FROM purses'")
	call := func(sql string, k int, first uint32) (string, error) {
		result := c.PgConn().ExecParams(t.Context(), sql, [][]byte{nil, []byte(strconv.Itoa(k))}, []uint32{first, integer}, nil, nil).Read()
		if len(result.Rows) == 0 {
			return "", result.Err
		}
		return string(result.Rows[0][0]), result.Err
	}
	c.Run("PREPARE coins_of(void, int) AS SELECT coins_in($1, $2)")
	for k := 1; k <= 12; k++ {
		c.Run("BEGIN; UPDATE purses SET coins = coins WHERE id = 1")
		for _, want := range []struct {
			sql   string
			value int
		}{
			{"SELECT * FROM coins_in($1, $2) AS result", 100 * k}, {"SELECT * FROM spend_coin($2, $1) AS result", 100*k - 1},
			{"CALL add_coin($2, $1)", 100 * k}, {"SELECT * FROM note_purse($1, $2) AS result", k},
			{"SELECT max(coins_in($1, id)) FROM purses WHERE id <= $2", 100 * k}, {"SELECT all_coins($1), $2", 7800},
		} {
			if got, err := call(want.sql, k, void); err != nil || got != strconv.Itoa(want.value) {
				t.Fatalf("%s gave %q and %v for %d", want.sql, got, err, k)
			}
		}
		if c.Run("COMMIT"); c.Int("EXECUTE coins_of(NULL, %d)", k) != 100*k {
			t.Errorf("EXECUTE is wrong for %d", k)
		}
	}
	if n := c.Int("SELECT count(*) FROM purse_notes"); n != 12 {
		t.Errorf("%d notes are left", n)
	}
	for sql, first := range map[string]uint32{
		"SELECT coins_in($1::void, $2)": 0, "SELECT $1::void, coins_in($1, $2)": 0,
	} {
		_, err := call(sql, 1, first)
		testcluster.WantError(t, err, "0A000")
	}
	_, err := call("SELECT coins_in($1, $2, 3)", 1, integer)
	testcluster.WantError(t, err, "42883")
}
