package sql_test

import (
	"errors"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

func TestParsedLiteralsOutliveASetting(t *testing.T) {
	c := cluster.Connect(t, 0).PgConn()
	const sql = "SELECT extract(epoch FROM '1970-01-02'::timestamptz)::int, $d$02/01/1970$d$::date - date 'epoch'"
	for _, name := range []string{"named", ""} {
		if err := c.Exec(t.Context(), "SET timezone = 'UTC'; SET datestyle = 'ISO, DMY'; PREPARE change AS SELECT set_config('timezone', 'Asia/Tokyo', false), set_config('datestyle', 'MDY', false)").Close(); err != nil {
			t.Fatal(err)
		}
		if _, err := c.Prepare(t.Context(), name, sql, nil); err != nil {
			t.Fatal(err)
		}
		var batch pgconn.Batch
		batch.ExecPrepared(name, nil, nil, nil)
		batch.ExecPrepared("change", nil, nil, nil)
		batch.ExecPrepared(name, nil, nil, nil)
		results, err := c.ExecBatch(t.Context(), &batch).ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		for _, i := range []int{0, 2} {
			if row := results[i].Rows[0]; string(row[0]) != "86400" || string(row[1]) != "1" {
				t.Errorf("run %d of statement %q gave %q", i, name, row)
			}
		}
		if err := c.Exec(t.Context(), "DEALLOCATE ALL").Close(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestTextParameterIsNotCastToAShardsTime(t *testing.T) {
	const text = 25
	c := cluster.Connect(t, 0).PgConn()
	for value, want := range map[string]string{"now": "0A000", "2020-01-02": ""} {
		code := ""
		if e, ok := errors.AsType[*pgconn.PgError](c.ExecParams(t.Context(), "SELECT $1::timestamptz", [][]byte{[]byte(value)}, []uint32{text}, nil, nil).Read().Err); ok {
			code = e.Code
		}
		if code != want {
			t.Errorf("%q gave the error %q", value, code)
		}
	}
}

func TestPreparedMoneyIsNotReadUnderAnotherLocale(t *testing.T) {
	c := connect(t)
	c.RunEach("SET lc_monetary = 'C'", "PREPARE price AS SELECT '1.50'::money::numeric", "PREPARE label AS SELECT '1.50'", "SET timezone = 'Asia/Tokyo'")
	c.Want("1.50", "EXECUTE price")
	c.Run("SET lc_monetary = 'C.utf8'")
	c.Fails("0A000", "EXECUTE price")
	c.Want("1.50", "EXECUTE label")
	c.Run("SET lc_monetary = 'C'")
	c.Want("1.50", "EXECUTE price")
}

func TestPortalIsNotReadUnderLaterSettings(t *testing.T) {
	for set, want := range map[string]string{"timezone = 'Asia/Tokyo'": "0A000", "search_path = pg_catalog": "0A000", "work_mem = '5MB'": "86400"} {
		c := connect(t)
		c.RunEach("SET timezone = 'UTC'", "BEGIN")
		f := c.PgConn().Frontend()
		f.Send(&pgproto3.Parse{Query: "SELECT extract(epoch FROM $1::timestamptz)::int"})
		f.Send(&pgproto3.Bind{DestinationPortal: "early", Parameters: [][]byte{[]byte("1970-01-02")}})
		f.Send(&pgproto3.Parse{Query: "SET " + set})
		f.Send(&pgproto3.Bind{})
		f.Send(&pgproto3.Execute{})
		f.Send(&pgproto3.Execute{Portal: "early"})
		f.Send(&pgproto3.Sync{})
		if err := f.Flush(); err != nil {
			t.Fatal(err)
		}
		got := ""
		for ready := false; !ready; {
			m, err := f.Receive()
			if err != nil {
				t.Fatal(err)
			}
			switch m := m.(type) {
			case *pgproto3.DataRow:
				got = string(m.Values[0])
			case *pgproto3.ErrorResponse:
				got = m.Code
			case *pgproto3.ReadyForQuery:
				ready = true
			}
		}
		if got != want {
			t.Errorf("after SET %s: got %s, want %s", set, got, want)
		}
	}
}
