package catalog

import (
	"slices"
	"testing"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

func function(name, source string) *Function {
	return &Function{Schema: "public", Name: name, Language: "plpgsql", Source: source}
}

// trusting leaves only the checks that this package makes itself.
type trusting struct{}

func (trusting) Function(*Catalog, *Function, *Relation) string            { return "" }
func (trusting) Stores(*Catalog, *Function, *Relation) string              { return "" }
func (trusting) Site(*Catalog, *Function, *Relation, *routine.Code) string { return "" }
func (trusting) Names(*Catalog, *Function, *routine.Code) routine.Resolver { return nil }
func (trusting) Copies(*Catalog, *Function, *Relation) string              { return "" }
func (trusting) Policy(*Catalog, *Relation, string) string                 { return "" }

func shop(functions ...*Function) *Catalog {
	key := []Column{{Name: "k"}}
	return New(1, 4, Contents{Prover: trusting{}, Functions: functions, Relations: []*Relation{
		{OID: 1, Schema: "public", Name: "orders", Kind: Distributed, Columns: key},
		{OID: 2, Schema: "public", Name: "country", Kind: Reference},
		{OID: 3, Schema: "public", Name: "Notes"},
		{OID: 4, Schema: "public", Name: "recent", Kind: View, Reads: []uint32{1}},
	}})
}

func TestReach(t *testing.T) {
	for want, sources := range map[Reach][]string{
		Anywhere: {
			"BEGIN NEW.orders := 1; RETURN NEW; END", "SELECT a, orders FROM country", "SELECT 'FROM orders' -- FROM orders",
			"SELECT * FROM other.orders", "SELECT CASE WHEN a THEN comment ELSE b END FROM country",
		},
		ShardZero: {`INSERT INTO "Notes" VALUES (1)`, "SELECT nextval('s')", "SELECT 1 FROM pg_class", "SELECT 1 FROM country FOR UPDATE"},
		Unknown: {
			"SELECT 1 FROM ORDERS", "SELECT 1 FROM country c, public.orders", "SELECT 1 FROM country JOIN country b ON (true), orders",
			"SELECT 1 FROM (SELECT 1 WHERE true) s, orders", "SELECT 1 FROM (orders CROSS JOIN country)", "SELECT 1 FROM ONLY (orders)",
			"SELECT (TABLE orders)", "SELECT 1 FROM recent", "UPDATE ONLY country SET a = 1", "DELETE FROM country", "TRUNCATE a, country",
			"MERGE INTO country USING x ON true", "BEGIN EXECUTE q; END", "SELECT helper()", "BEGIN CREATE TABLE t (); END",
			"SELECT query_to_xml('x', true, true, '')", `SELECT 1 FROM U&"orders"`, "SELECT 'unclosed",
			"SELECT CASE WHEN a THEN comment || 'x' END FROM orders", "SELECT CASE WHEN a THEN comment LIKE 'x' END FROM orders",
		},
	} {
		for _, source := range sources {
			c := shop(function("f", source), function("helper", "SELECT f(), k FROM orders"))
			if got := c.Functions(Path{"public"}, "", "f")[0].Reach; got != want {
				t.Errorf("%s: reach %d, want %d", source, got, want)
			}
		}
	}
}

func TestDeclaredReach(t *testing.T) {
	for source, want := range map[string]Reach{
		"UPDATE orders SET v = (SELECT 1 FROM country) WHERE k = $1": OneKey, "BEGIN EXECUTE q; END": Unknown,
		`SELECT 1 FROM "Notes"`: Unknown, "DELETE FROM country": Unknown, "SELECT nextval('s')": Unknown,
	} {
		f := function("f", source)
		f.Declared = true
		if got := shop(f).Functions(nil, "public", "f")[0].Reach; got != want {
			t.Errorf("%s: reach %d, want %d", source, got, want)
		}
	}
}

func TestPath(t *testing.T) {
	c := New(1, 1, Contents{Roles: []*Role{{Name: "ann", Closed: []string{"secret"}}}})
	if got, want := c.Path("ann", `"$user",Secret, "A, ""b""" ,PUBLIC`), (Path{"ann", `A, "b"`, "public"}); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
