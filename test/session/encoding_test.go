package session

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestClientEncodings(t *testing.T) {
	plain := besidePostgres(t)
	create := "create table words (k text primary key, v text)"
	testcluster.Dial(t, plain).Run(create)
	c := connect(t, 0)
	c.Run(create + "; select create_distributed_table('words', 'k')")
	defer c.Run("drop table words")

	t.Run("every byte", func(t *testing.T) {
		var lines []string
		for _, name := range []string{"latin1", "ISO-8859-15", "win1250", "WIN1251", "windows1252"} {
			lines = append(lines, "Q set client_encoding = '"+name+"'", "Q select pg_client_encoding()")
			for char := 0x80; char <= 0xff; char++ {
				lines = append(lines, fmt.Sprintf("Q select '%s', ascii('%[1]s')", []byte{byte(char)}))
			}
		}
		compare(t, plain, lines)
	})
	t.Run("statements", func(t *testing.T) {
		compare(t, plain, []string{
			"Q insert into words values ('é', 'utf8'), ('€', '€uro'), ('z', 'ж')",
			"Q set client_encoding = win1252",
			"Q select v as \"\xe9\" from words where k = '\xe9'",
			"P \xe4 select k, v, 200 + length(v) from words where k = $1", "DS \xe4", "B \xf6 \xe4 \x80", "E \xf6", "b - \xe4 \x80", "E -", "S",
			"B - \xe4 \x81", "E -", "S",
			"Q insert into words values ('\xe9', 'again')",
			"Q select \xe9\xe9, 1 from words",
			"X update words set v = v || '!' where k = 'z' returning v", "S",
			"Q select length(v) from words where k = 'z'",
			"Q copy words from stdin", "d \xe0\t\xff", "d \xe8\t\x9c", "c",
			"Q copy words from stdin (encoding 'utf8')", "d ñ\tß", "c",
			"Q copy (select * from words where k <> 'z' order by k collate \"C\") to stdout",
			"Q copy (select * from words where k = '\xe0') to stdout (encoding 'utf8')",
			"Q begin; declare c binary cursor for select k, 255 from words order by k collate \"C\"", "Q fetch 3 c", "Q commit",
			"Q set client_encoding = utf8",
			"Q select v from words where k = 'à'", "Q select v from words where k = 'è'",
		})
	})

	latin := testcluster.Dial(t, cluster.DSNs()[0]+"?client_encoding=latin1")
	latin.Fails("0A000", "copy words to stdout (format binary)")
	result := latin.PgConn().ExecParams(t.Context(), "select array['\xe9']", nil, nil, nil, []int16{1}).Read()
	if testcluster.SQLState(result.Err) != "0A000" {
		t.Errorf("a binary array of text: %v", result.Err)
	}
	result = latin.PgConn().ExecParams(t.Context(), "select v from words where k = $1 and $2::int2 < 0", [][]byte{{0xe0}, {0xff, 0xff}}, nil, []int16{1}, nil).Read()
	if len(result.Rows) != 1 || !slices.Equal(result.Rows[0][0], []byte{0xff}) {
		t.Errorf("binary parameters: %q, %v", result.Rows, result.Err)
	}
}
