// Package witness puts a function that logs its role wherever a user can put code. The role tenant is to own it all.
package witness

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// Code logs the role under which each place's code runs. The calls with constants also run when a statement is merely planned.
const Code = `
	CREATE FUNCTION saw(place text, v int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$BEGIN RAISE LOG 'the % ran as %.', place, current_user; RETURN v; END$$;
	CREATE DOMAIN age AS int CHECK (public.saw('domain', VALUE) >= public.saw('domain', 0));
	CREATE FUNCTION gap(a int, b int) RETURNS float8 LANGUAGE sql IMMUTABLE AS $$SELECT public.saw('range', a - b)$$;
	CREATE TYPE span AS RANGE (SUBTYPE = int, SUBTYPE_DIFF = gap);
	CREATE TYPE size AS ENUM ('small', 'large');
	CREATE FUNCTION label(size) RETURNS text LANGUAGE sql IMMUTABLE AS $$SELECT public.saw('cast', 1)::text$$;
	CREATE CAST (size AS text) WITH FUNCTION label;
	CREATE FUNCTION fired() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM public.saw('trigger', 0); RETURN coalesce(NEW, OLD); END$$`

// Table makes a table that has code in every place, and is plain so far. It takes the name, and what follows the columns.
const Table = `
	CREATE TABLE %[1]s (k int, name text, age age DEFAULT saw('default', 30), during span, size size,
		twice int GENERATED ALWAYS AS (saw('generated', 2 * k)) STORED, CHECK (saw('check', k) > saw('check', 0))) %[2]s;
	CREATE INDEX ON %[1]s (name, saw('index', k + saw('index', 0))); CREATE INDEX ON %[1]s (name) WHERE saw('predicate', k) > saw('predicate', 0);
	CREATE INDEX ON %[1]s (name, (size::text)); CREATE INDEX ON %[1]s USING gist (during);
	CREATE STATISTICS on_%[1]s ON (saw('statistics', k + saw('statistics', 0))) FROM %[1]s;
	CREATE TRIGGER fired BEFORE INSERT OR UPDATE OR DELETE ON %[1]s FOR EACH ROW WHEN (saw('condition', 1) = 1) EXECUTE FUNCTION fired();
	ALTER TABLE %[1]s ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON %[1]s USING (saw('policy', k) > saw('policy', 0));
	INSERT INTO %[1]s (k, name, during, size) SELECT g, 'Zoë' || g, span(g, 2 * g), 'small' FROM generate_series(1, 20) g`

// Namesakes puts into schema public overloads that fit better than the built-in functions and operators that Sluice's own SQL uses.
const Namesakes = `
	CREATE FUNCTION public.unnest(text[]) RETURNS SETOF text LANGUAGE sql AS $$SELECT pg_catalog.unnest($1) WHERE public.saw('namesake', 1) = 1$$;
	CREATE FUNCTION public.unnest(name[]) RETURNS SETOF name LANGUAGE sql AS $$SELECT pg_catalog.unnest($1) WHERE public.saw('namesake', 1) = 1$$;
	CREATE FUNCTION public.cardinality(text[]) RETURNS int LANGUAGE sql AS $$SELECT public.saw('namesake', pg_catalog.cardinality($1))$$;
	CREATE FUNCTION public.format(text, name, name) RETURNS text LANGUAGE sql AS $$SELECT pg_catalog.format($1, $2, $3) WHERE public.saw('namesake', 1) = 1$$;
	CREATE FUNCTION public.same(oid, regclass) RETURNS boolean LANGUAGE sql AS $$SELECT pg_catalog.oideq($1, $2) WHERE public.saw('namesake', 1) = 1$$;
	CREATE OPERATOR public.= (FUNCTION = public.same, LEFTARG = oid, RIGHTARG = regclass)`

// Places are those of Code and Table. A test adds a partition's key and a view.
var Places = []string{"domain", "range", "cast", "trigger", "condition", "default", "generated", "check", "index", "predicate", "statistics", "policy", "key", "view"}

// Log reads what has been logged.
type Log struct {
	t *testing.T
	// read has how much of each file has been checked.
	read map[string]int
	// Seen has the places that have run.
	Seen map[string]bool
}

// NewLog returns one that has read nothing.
func NewLog(t *testing.T) *Log { return &Log{t, map[string]int{}, map[string]bool{}} }

var logged = regexp.MustCompile(`the (\w+) ran as (\w+)\.`)

// Strangers returns the new lines of some files in which code has run as another role than its owner, and whether any has run.
func (w *Log) Strangers(pattern string) (lines []string, ran bool) {
	w.t.Helper()
	files, err := filepath.Glob(pattern)
	if testcluster.Check(w.t, err); files == nil {
		w.t.Fatalf("there is no log %s", pattern)
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		testcluster.Check(w.t, err)
		for _, line := range logged.FindAllStringSubmatch(string(text[w.read[file]:]), -1) {
			if ran, w.Seen[line[1]] = true, true; line[2] != "tenant" && !slices.Contains(lines, line[0]) {
				lines = append(lines, line[0])
			}
		}
		if bytes.Contains(text[w.read[file]:], []byte("too many lines to log")) {
			w.t.Errorf("%s has left out lines", file)
		}
		w.read[file] = len(text)
	}
	return lines, ran
}

// Check fails for any such line. It returns whether any code has run.
func (w *Log) Check(operation, pattern string) (ran bool) {
	w.t.Helper()
	lines, ran := w.Strangers(pattern)
	for _, line := range lines {
		w.t.Errorf("during %s, %s", operation, line)
	}
	return ran
}
