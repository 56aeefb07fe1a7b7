package client

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func FuzzRowAgreesWithPgproto(f *testing.F) {
	encoded, _ := (&pgproto3.DataRow{Values: [][]byte{[]byte("-12"), nil, {}, []byte("x7")}}).Encode(nil)
	f.Add(encoded[5:])
	f.Add([]byte{0, 1, 0, 0, 0, 9, '1'})
	f.Fuzz(func(t *testing.T, body []byte) {
		row := Row{data: body}
		row.Int(3)
		Row{data: body, line: true}.Int(3)
		var want pgproto3.DataRow
		if want.Decode(body) != nil {
			return
		}
		for i, value := range want.Values {
			if got := row.Text(i); !bytes.Equal(got, value) || (got == nil) != (value == nil) {
				t.Fatalf("column %d is %q, not %q", i, got, value)
			}
			if n, err := strconv.ParseInt(string(value), 10, 64); row.Int(i) != NoInt && (err != nil || n != row.Int(i)) {
				t.Fatalf("%q was read as %d", value, row.Int(i))
			}
		}
	})
}

func TestLiteralText(t *testing.T) {
	got := NewStatement("UPDATE t SET a = a - $2, b = $1 WHERE c = $1").appendLiteral(nil, []int64{7, -3})
	if want := "UPDATE t SET a = a - -3, b = 7 WHERE c = 7"; string(got) != want {
		t.Errorf("got %s", got)
	}
}
