package plan

import (
	"testing"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardwire"
)

func statementOf(t *testing.T, sql string) *shardwire.Statement {
	t.Helper()
	p, err := New(codeCatalog(), testPath, sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	q := p.Statement.(*Query)
	s := &shardwire.Statement{Effect: q.Effect, Access: q.Access}
	if q.Row != nil {
		s.Access.Row = shardwire.RowOf(q.Row.Key, 1)
	}
	return s
}

func TestOnlyALockPinsARowOrTakesItsTurn(t *testing.T) {
	for sql, want := range map[string]bool{
		"SELECT v FROM trail WHERE k = $1 FOR UPDATE":                          true,
		"UPDATE trail SET v = 1 WHERE k = $1":                                  true,
		"INSERT INTO trail VALUES ($1, 1) ON CONFLICT (k) DO UPDATE SET v = 2": true,
		"SELECT v FROM trail WHERE k = $1":                                     false,
		"SELECT v, pg_notify('a', 'b') FROM trail WHERE k = $1":                false,
		"SELECT v, next_id() FROM notes WHERE k = $1":                          false,
		"SELECT (SELECT 1 FROM parent FOR SHARE) FROM trail WHERE k = $1":      false,
	} {
		if s := statementOf(t, sql); s.Pins() != want || (s.Turn() != 0) != want {
			t.Errorf("%s: pins %v, with the turn %x", sql, s.Pins(), s.Turn())
		}
	}
}

func TestQueryGivenAsTextNeedsASnapshot(t *testing.T) {
	p, err := New(catalog.New(1, 1, catalog.Contents{}), testPath, "SELECT query_to_xml('TABLE t', true, true, '')")
	if err != nil || p.Statement.(*Query).Access.Blind() {
		t.Errorf("it is blind, or failed: %v", err)
	}
}

// Listeners' reads wait only for the commits that claim to have written something.
func TestNotificationIsAWrite(t *testing.T) {
	if a := statementOf(t, "SELECT pg_notify('a', 'b')").Access; a.Proved() && a.Writes == "" {
		t.Errorf("it claims %+v", a)
	}
}
