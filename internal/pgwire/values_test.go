package pgwire

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestRowIsWhatPgxWrites(t *testing.T) {
	values := [][]byte{[]byte("a"), nil, {}}
	want, _ := (&pgproto3.DataRow{Values: values}).Encode(nil)
	row := Message(AppendRow(nil, values...))
	if !bytes.Equal(row, want) {
		t.Fatalf("got %q, want %q", row, want)
	}
	if got, _, _ := CutValues(nil, row.Body()); !reflect.DeepEqual(got, values) || string(FirstValue(row)) != "a" {
		t.Errorf("read back %q", got)
	}
}

func TestTextBindIsWhatPgxWrites(t *testing.T) {
	want, _ := (&pgproto3.Bind{Parameters: [][]byte{[]byte("a"), {}}}).Encode(nil)
	if got := TextBind("a", ""); !bytes.Equal(got, want[HeaderSize+2:]) {
		t.Errorf("got %q, want the end of %q", got, want)
	}
}

func FuzzCutValues(f *testing.F) {
	f.Add(AppendValues(nil, [][]byte{[]byte("a"), nil, {}}))
	f.Add([]byte{0, 1, 0, 0, 0, 9, 'a'})
	f.Fuzz(func(t *testing.T, b []byte) {
		values, rest, ok := CutValues(nil, b)
		if ok && !bytes.Equal(append(AppendValues(nil, values), rest...), b) {
			t.Errorf("%q was read as %q", b, values)
		}
	})
}
