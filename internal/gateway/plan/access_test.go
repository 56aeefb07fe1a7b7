package plan

import (
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan/confine"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// codeCatalog has tables of the columns k and v, each with one thing that a statement does not show.
func codeCatalog() *catalog.Catalog {
	contents := catalog.Contents{Prover: confine.Prover{}}
	table := func(name string, kind catalog.Kind) *catalog.Relation {
		number := shardkey.Type{OID: pgtype.Int8OID, Modifier: -1}
		r := &catalog.Relation{
			OID: uint32(20000 + len(contents.Relations)), Schema: "public", Name: name, Kind: kind,
			Columns: []catalog.Column{{Name: "k", Type: number.OID, Base: number}, {Name: "v", Type: number.OID, Base: number}},
			Unique:  []catalog.Unique{{Name: name + "_pkey", Columns: []string{"k"}, Primary: true, Exact: true}},
		}
		contents.Relations = append(contents.Relations, r)
		return r
	}
	function := func(name, body string) *catalog.Function {
		f := &catalog.Function{OID: uint32(30000 + len(contents.Functions)), Schema: "public", Name: name, Language: "plpgsql", Source: "BEGIN " + body + "; END"}
		contents.Functions = append(contents.Functions, f)
		return f
	}
	triggered := func(name, body string) {
		f := function(name+"_trigger", body+"; RETURN NEW")
		f.Trigger = true
		table(name, catalog.Distributed).Triggers = []catalog.Trigger{{Name: "t", Function: f.OID, On: catalog.Insert | catalog.Update, Row: true, Before: true}}
	}
	parent := table("parent", catalog.Distributed)
	table("child", catalog.Distributed).ForeignKeys = []catalog.ForeignKey{{Columns: []string{"k"}, Parent: parent.OID, ParentColumns: []string{"k"}, OnDelete: "c", OnUpdate: "a"}}
	table("trail", catalog.Distributed)
	table("notes", catalog.Plain).Columns[1].Default = "nextval('public.s'::regclass)"
	whole := table("whole", catalog.Distributed)
	whole.Partitioned = true
	table("part", catalog.Distributed).Parent = whole.OID
	triggered("stamped", "NEW.v := extract(epoch FROM now())")
	triggered("rekeyed", "NEW.k := abs(NEW.k)")
	triggered("audited", "INSERT INTO trail VALUES (NEW.k, NEW.v)")
	triggered("guarded", "PERFORM FROM parent WHERE k = NEW.k FOR UPDATE")
	function("next_id", "RETURN nextval('s')")
	function("take", "PERFORM pg_advisory_xact_lock(1)")
	function("remember", "PERFORM set_config('app.x', '1', true)").Volatility = catalog.Volatile
	return catalog.New(1, 4, contents)
}

func showAccess(c *catalog.Catalog, q *Query) string {
	a := q.Access
	var words []string
	for word, present := range map[string]bool{
		"unproved": !a.Proved(), "traces": !a.Care.Has(shardwire.Traceless), "code": !a.NoCode(), "blind": a.Blind(), "pointed": a.Pointed(), "skips": a.Waits.Has(shardwire.Skips),
		"locking": !a.Lockless() || a.Locks != "", "draws": a.Draws(), "recalls": a.Sequences.Has(shardwire.Recalls), "anykey": a.Keys.All, "row": q.Row != nil,
	} {
		if present {
			words = append(words, word)
		}
	}
	for way, tables := range map[string]shardwire.Tables{"reads:": a.Reads, "writes:": a.Writes, "locks:": a.Locks, "refers:": a.Refers} {
		for _, r := range c.Relations() {
			if tables.Has(r.OID) {
				words = append(words, way+r.Name)
			}
		}
	}
	slices.Sort(words)
	return strings.Join(words, " ")
}

func TestAccess(t *testing.T) {
	c := codeCatalog()
	for sql, want := range map[string]string{
		"SELECT v FROM trail WHERE k = $1":                        "pointed reads:trail row",
		"SELECT v FROM trail WHERE k = $1 FOR UPDATE":             "locking locks:trail pointed reads:trail row",
		"SELECT v FROM trail WHERE k = $1 FOR SHARE":              "locking locks:trail reads:trail",
		"SELECT v FROM trail WHERE k = $1 FOR UPDATE SKIP LOCKED": "locking locks:trail reads:trail skips",
		"SELECT v FROM part WHERE k = $1":                         "reads:whole",
		"UPDATE trail SET v = 1 WHERE k = $1":                     "pointed reads:trail row writes:trail",
		"UPDATE trail SET k = 1 WHERE k = $1":                     "reads:trail row writes:trail",
		"UPDATE trail SET v = (SELECT 1 FROM notes) WHERE k = $1": "reads:notes reads:trail row writes:trail",
		"UPDATE parent SET v = 1 WHERE k = $1":                    "pointed reads:parent row writes:parent",
		"DELETE FROM parent WHERE k = $1":                         "reads:child reads:parent refers:parent row writes:child writes:parent",
		"INSERT INTO child VALUES ($1, 1)":                        "blind refers:parent writes:child",
		"INSERT INTO notes VALUES (1, 1)":                         "blind writes:notes",
		"INSERT INTO notes VALUES (1)":                            "blind draws writes:notes",
		"UPDATE stamped SET v = 1 WHERE k = $1":                   "code pointed reads:stamped row writes:stamped",
		"DELETE FROM stamped WHERE k = $1":                        "pointed reads:stamped row writes:stamped",
		"INSERT INTO rekeyed VALUES ($1, 1)":                      "anykey blind code writes:rekeyed",
		"UPDATE rekeyed SET v = 1 WHERE k = $1":                   "anykey code reads:rekeyed row writes:rekeyed",
		"INSERT INTO audited VALUES ($1, 1)":                      "anykey blind code writes:audited writes:trail",
		"INSERT INTO guarded VALUES ($1, 1)":                      "anykey code locking locks:parent reads:parent writes:guarded",
		"SELECT next_id()":                                        "code draws",
		"SELECT lastval()":                                        "recalls",
		"SELECT take()":                                           "anykey code locking unproved",
		"SELECT pg_advisory_xact_lock($1)":                        "anykey blind locking row unproved",
		"SELECT remember()":                                       "code traces",
		"SELECT unheard_of()":                                     "anykey traces unproved",
	} {
		p, err := New(c, testPath, sql)
		if err != nil {
			t.Errorf("%s: %v", sql, err)
		} else if got := showAccess(c, p.Statement.(*Query)); got != want {
			t.Errorf("%s\ngot:  %s\nwant: %s", sql, got, want)
		}
	}
}
