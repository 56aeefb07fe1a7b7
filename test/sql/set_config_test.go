package sql_test

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
)

func TestSetConfigCastsItsParameter(t *testing.T) {
	s := connect(t)
	const id = "00010203-0405-0607-0809-0a0b0c0d0e0f"
	for _, c := range []struct {
		argument   string
		oid        uint32
		format     int16
		sent, want string
	}{
		{"$1::text", pgtype.BoolOID, 0, "FALSE", "false"},
		{"$1::varchar", pgtype.UUIDOID, 0, "000102030405060708090a0b0c0d0e0f", id},
		{"CAST($1 AS text)", pgtype.UUIDOID, 1, "\x00\x01\x02\x03\x04\x05\x06\x07\x08\x09\x0a\x0b\x0c\x0d\x0e\x0f", id},
		{"$1::text", pgtype.Int4OID, 1, "\x00\x00\x00\x07", "7"},
		{"$1::text", 0, 0, "FALSE ", "FALSE "},
		{"$1::bpchar", 0, 0, "a  ", "a"},
		{"$1", pgtype.BPCharOID, 0, "b  ", "b"},
	} {
		for _, local := range []string{"false", "true"} {
			s.Run("BEGIN")
			sql := "SELECT set_config('app.value', " + c.argument + ", " + local + ")"
			if err := s.PgConn().ExecParams(t.Context(), sql, [][]byte{[]byte(c.sent)}, []uint32{c.oid}, []int16{c.format}, nil).Read().Err; err != nil {
				t.Fatalf("%s with %q: %v", sql, c.sent, err)
			}
			s.Run("SET TRANSACTION ISOLATION LEVEL READ COMMITTED") // which fails once there is a snapshot
			s.Want(c.want+".", "SELECT current_setting('app.value') || '.'")
			s.Run("ROLLBACK")
		}
	}
	s.Want("c", "SELECT set_config('app.value', 'c  '::bpchar, false)")
}
