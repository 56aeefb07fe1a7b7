package spool

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
)

type memory struct{ data []byte }

func (m *memory) Len() int64 { return int64(len(m.data)) }

func (m *memory) Append(p []byte) error {
	m.data = append(m.data, p...)
	return nil
}

func (m *memory) ReadAt(p []byte, at int64) (int, error) {
	return bytes.NewReader(m.data).ReadAt(p, at)
}

// column reads one as a shard would.
func column(t *testing.T, f *File, i int) (values []pgtype.Text) {
	var file memory
	if err := f.Each(file.Append); err != nil {
		t.Fatal(err)
	}
	for parts := f.Directory(i)[4:]; len(parts) > 0; parts = parts[2:] {
		var block []pgtype.Text
		if err := pgtype.NewMap().Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, file.data[parts[0]:][:parts[1]], &block); err != nil {
			t.Fatal(err)
		}
		values = append(values, block...)
	}
	return values
}

func TestEachShareGivesItsRowsBackInOrder(t *testing.T) {
	const shares, columns = 3, 2
	random, words := rand.New(rand.NewPCG(1, 2)), []string{"NULL", "", `"`, `\`, " {é,} ", "plain"}
	s := New(new(memory), []string{"text", "text"}, shares)
	var want [shares][columns][]pgtype.Text
	for range 5000 {
		share, row := random.IntN(shares-1), make([][]byte, columns) // the last share stays empty
		for i := range row {
			var value pgtype.Text
			if random.IntN(5) > 0 {
				value = pgtype.Text{String: strings.Repeat(words[random.IntN(len(words))], random.IntN(100)), Valid: true}
				row[i] = append([]byte{}, value.String...)
			}
			want[share][i] = append(want[share][i], value)
		}
		if err := s.Add(share, row); err != nil {
			t.Fatal(err)
		}
	}
	if err := s.Finish(); err != nil || len(s.Share(0).blocks) < 2 {
		t.Fatalf("Finish gave %v, and %d blocks", err, len(s.Share(0).blocks))
	}
	for share := range shares {
		for i := range columns {
			if f := s.Share(share); !reflect.DeepEqual(column(t, f, i), want[share][i]) || int(f.Rows) != len(want[share][i]) {
				t.Errorf("column %d of share %d differs", i, share)
			}
		}
	}
}
