package shardkey_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/test/plainpg"
)

// Stored rows depend on these values, which are from sha256sum.
func TestHashesNeverChange(t *testing.T) {
	for _, c := range []struct {
		oid  uint32
		text string
		hash uint64
	}{
		{pgtype.Int4OID, "5", 0xef2d127de37b942b},
		{pgtype.NumericOID, "0.50e1", 0xef2d127de37b942b},
		{pgtype.BPCharOID, "5  ", 0xef2d127de37b942b},
		{pgtype.TextOID, "", 0xe3b0c44298fc1c14},
		{pgtype.BoolOID, "YES", 0xb5bea41b6c623f7c},
	} {
		hash, ok := shardkey.Type{OID: c.oid, Modifier: -1}.Hash(shardkey.Value{Data: []byte(c.text)})
		if !ok || hash != c.hash {
			t.Errorf("%q as type %d hashes to %x, %v; want %x", c.text, c.oid, hash, ok, c.hash)
		}
	}
	if got := []int{shardkey.EvenRanges(7).Shard(0), shardkey.EvenRanges(8).Shard(0xef2d127de37b942b), shardkey.EvenRanges(7).Shard(1<<64 - 1)}; !slices.Equal(got, []int{0, 7, 6}) {
		t.Errorf("shards are %v", got)
	}
}

const (
	numbers = ` ?[-+]?(0{0,2}[0-9]{1,4}|[0-9]{0,3}\.[0459]{0,4}|[19]{1,3}(\.[0-9]{1,2})?[eE][-+]?[0-9]|9223372036854775807|NaN|-?Infinity|0x1F|1_0) ?`
	strs    = `[ab5é\\ ]{0,4} {0,3}`
	times   = `((0001|1999|2000|2024|9999)-(01|02|12)-(01|28|29|31)([ T](00|23|24):(00|59):(00|59|60)(\.[0459]{1,7})?(Z|[-+](00|05|15)(:30)?)?)?( BC)?|-?infinity|Jan 2 2020|12345-01-02)`
	uuids   = `\{?[0-9a-fA-F]{8}-?[0-9a-f]{4}-?[0-9a-f]{4}-?([0-9a-f]{4}-?){3}[0-9A-F]{4}\}?`
)

// families lists column types, the types that values for them may have, and a pattern of inputs.
var families = []struct {
	columns []string
	values  []uint32
	inputs  string
}{
	{
		[]string{"int2", "int4", "int8", "numeric", "numeric(12,2)", "numeric(8)", "numeric(8,-2)"},
		[]uint32{0, pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.NumericOID, pgtype.Float8OID},
		numbers,
	},
	{[]string{"text", "varchar(4)", "char(6)"}, []uint32{0, pgtype.TextOID, pgtype.VarcharOID, pgtype.BPCharOID}, strs},
	{
		[]string{"date", "timestamp", "timestamp(0)", "timestamp(2)", "timestamptz", "timestamptz(1)"},
		[]uint32{0, pgtype.DateOID, pgtype.TimestampOID, pgtype.TimestamptzOID},
		times,
	},
	{[]string{"uuid"}, []uint32{0, pgtype.UUIDOID}, uuids},
	{[]string{"bool"}, []uint32{0, pgtype.BoolOID}, ` ?(t|TRUE|tr|y|Yes|on|1|f|false|n|no|of|OFF|0) ?`},
	{[]string{"bytea"}, []uint32{0}, `(\\x([0-9a-fA-F]{2} ?){0,3}|([aé]|\\\\|\\001){0,3})`},
	{[]string{"mood"}, []uint32{0}, `(sad|ok |é)`},
}

type database struct {
	*pgconn.PgConn
	t *testing.T
}

func (db database) query(sql string, params [][]byte, oids []uint32, format, result int16) ([][]byte, error) {
	r := db.ExecParams(db.t.Context(), sql, params, oids, []int16{format}, []int16{result}).Read()
	if r.Err != nil || len(r.Rows) == 0 {
		return nil, r.Err
	}
	return r.Rows[0], nil
}

func open(t *testing.T) database {
	conn, err := pgconn.Connect(t.Context(), plainpg.Start(t))
	if err != nil {
		t.Fatal(err)
	}
	// Unusual settings must not matter.
	setup := `SET DateStyle = 'SQL, DMY'; SET TimeZone = 'Asia/Kolkata'; SET bytea_output = escape;
		CREATE SCHEMA sluice; CREATE TYPE mood AS ENUM ('sad', 'ok ', 'é');
		CREATE FUNCTION sluice.shard_of_hash(v bigint) RETURNS integer RETURN (((v >> 32) & 4294967295) * 7) >> 32;` + shardkey.SQL()
	if _, err := conn.Exec(t.Context(), setup).ReadAll(); err != nil {
		t.Fatal(err)
	}
	return database{conn, t}
}

func (db database) column(name string) shardkey.Type {
	r, err := db.Exec(db.t.Context(), `DROP TABLE IF EXISTS t; CREATE TABLE t (k `+name+`);
		SELECT atttypid, atttypmod FROM pg_attribute WHERE attrelid = 't'::regclass AND attname = 'k'`).ReadAll()
	if err != nil {
		db.t.Fatal(err)
	}
	oid, _ := strconv.Atoi(string(r[2].Rows[0][0]))
	modifier, _ := strconv.Atoi(string(r[2].Rows[0][1]))
	return shardkey.Type{OID: uint32(oid), Modifier: int32(modifier), Enum: name == "mood"}
}

func TestHashAgreesWithPostgreSQL(t *testing.T) {
	db := open(t)
	for _, family := range families {
		for _, name := range family.columns {
			column, read := db.column(name), 0
			t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
				for range 2 {
					v := shardkey.Value{
						Data: []byte(rapid.StringMatching(family.inputs).Draw(t, "input")),
						OID:  rapid.SampledFrom(family.values).Draw(t, "type"),
					}
					read += db.compare(t, column, v)
				}
			}))
			if read == 0 {
				t.Errorf("no value for %s was read", name)
			}
		}
	}
}

// compare stores v in both formats, and returns how many of them Hash could read.
func (db database) compare(t *rapid.T, column shardkey.Type, v shardkey.Value) (read int) {
	for format := range int16(2) {
		if v.Binary = format == 1; v.Binary {
			oid := v.OID
			if oid == 0 {
				oid = column.OID
			}
			row, err := db.query("SELECT $1", [][]byte{v.Data}, []uint32{oid}, 0, 1)
			if err != nil {
				t.Fatal(err)
			}
			v.Data = append([]byte{}, row[0]...)
		}
		row, err := db.query("INSERT INTO t VALUES ($1) RETURNING sluice.key_hash(k), sluice.shard_of(k)", [][]byte{v.Data}, []uint32{v.OID}, format, 1)
		if err != nil {
			return read // any shard rejects it
		}
		want, shard := binary.BigEndian.Uint64(row[0]), int(binary.BigEndian.Uint32(row[1]))
		if shardkey.EvenRanges(7).Shard(want) != shard {
			t.Fatalf("hash %x is on shard %d in SQL", want, shard)
		}
		if got, ok := column.Hash(v); ok {
			if read++; got != want {
				t.Fatalf("%+v hashes to %x, and to %x in SQL", v, got, want)
			}
		}
		if v.OID == 0 {
			db.checkHashQuery(t, column, v, want)
		}
	}
	return read
}

func (db database) checkHashQuery(t *rapid.T, column shardkey.Type, v shardkey.Value, want uint64) {
	sql, element := column.HashQuery(v.Binary)
	params := [][]byte{binaryArray(element, v.Data), []byte("UTF8")}
	if v.Binary {
		params = params[:1]
	}
	row, err := db.query(sql, params, nil, 1, 1)
	if err != nil || binary.BigEndian.Uint64(row[0]) != want {
		t.Fatalf("%s gives %x, %v for %+v; want %x", sql, row, err, v, want)
	}
}

func binaryArray(element uint32, values ...[]byte) (b []byte) {
	for _, word := range []uint32{1, 0, element, uint32(len(values)), 1} {
		b = binary.BigEndian.AppendUint32(b, word)
	}
	for _, v := range values {
		b = append(binary.BigEndian.AppendUint32(b, uint32(len(v))), v...)
	}
	return b
}

func TestArraysAgreeWithPostgreSQL(t *testing.T) {
	db, column := open(t), shardkey.Type{OID: pgtype.TextOID, Modifier: -1}
	rapid.Check(t, func(t *rapid.T) {
		elements := rapid.SliceOfN(rapid.StringMatching(` ?(a|a b|NULL|"NULL"|""|"a,b"|" a"|"a\\"b"|\{a\}) ?`), 0, 3).Draw(t, "elements")
		text := []byte("{" + strings.Join(elements, ",") + "}")
		row, err := db.query(`SELECT $1::text[], (SELECT string_agg(int8send(sluice.key_hash(e)), '') FROM unnest($1) e WHERE e IS NOT NULL)`,
			[][]byte{text}, nil, 0, 1)
		if err != nil {
			return
		}
		for _, v := range []shardkey.Value{{Data: text}, {Data: row[0], Binary: true}} {
			hashes, ok := column.AppendHashes(nil, v)
			got, _ := binary.Append(nil, binary.BigEndian, hashes)
			if ok && fmt.Sprintf("%x", got) != fmt.Sprintf("%x", row[1]) || !ok && !strings.ContainsAny(string(text[1:]), `{\N`) {
				t.Fatalf("%+v gives %x, %v; want %x", v, got, ok, row[1])
			}
		}
	})
}

func FuzzHash(f *testing.F) {
	f.Add([]byte("2024-02-29 13:00:00.5+01"), false, int32(2))
	f.Add([]byte("\x00\x01\x00\x00\x00\x00\x00\x02\x00\x05"), true, int32(786438))
	f.Add([]byte(`{1.5e3,"2"}`), false, int32(-1))
	f.Fuzz(func(t *testing.T, data []byte, isBinary bool, modifier int32) {
		for _, oid := range []uint32{16, 17, 20, 23, 25, 1082, 1114, 1184, 1700, 2950} {
			column, v := shardkey.Type{OID: oid, Modifier: modifier}, shardkey.Value{Data: slices.Clone(data), Binary: isBinary}
			column.Hash(v)
			column.AppendHashes(nil, v)
			if !slices.Equal(v.Data, data) {
				t.Fatalf("type %d changed its input", oid)
			}
		}
	})
}

func BenchmarkHash(b *testing.B) {
	column, v := shardkey.Type{OID: pgtype.Int8OID, Modifier: -1}, shardkey.Value{Data: []byte("\x00\x00\x00\x00\x01\x02\x03\x04"), Binary: true}
	b.ReportAllocs()
	for b.Loop() {
		column.Hash(v)
	}
}
