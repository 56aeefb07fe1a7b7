package catalog_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

const createTrusted = `DO $$ DECLARE e name; BEGIN
	FOR e IN SELECT DISTINCT name FROM pg_available_extension_versions WHERE trusted AND name !~ '(^|_)pl' LOOP
		EXECUTE format('CREATE EXTENSION %I', e);
	END LOOP; END $$`

// compiled has a row for each function that needs a class. Unnamed marks those that PostgreSQL calls by itself.
const compiled = `SELECT coalesce(nullif(extname, 'plpgsql'), ''), proname, pronargs, pronargdefaults, provolatile::text, prokind::text, proretset,
		'internal'::regtype = ANY (proargtypes),
		p.oid IN (SELECT oprcode::oid FROM pg_operator UNION SELECT castfunc FROM pg_cast
			UNION SELECT unnest(ARRAY[typinput, typoutput])::oid FROM pg_type
			UNION SELECT unnest(ARRAY[aggtransfn, aggfinalfn])::oid FROM pg_aggregate)
	FROM pg_proc p JOIN pg_language l ON l.oid = prolang
	LEFT JOIN pg_depend ON classid = 'pg_proc'::regclass AND objid = p.oid AND deptype = 'e' LEFT JOIN pg_extension e ON e.oid = refobjid
	WHERE pronamespace = 'pg_catalog'::regnamespace OR extname IS NOT NULL AND lanname IN ('c', 'internal')`

// TestEveryFunctionHasAClass covers the PostgreSQL that SLUICE_PG_BIN names.
func TestEveryFunctionHasAClass(t *testing.T) {
	s := testcluster.Dial(t, plainpg.Start(t))
	s.Run(createTrusted)
	listed := map[string][]catalog.Listed{}
	for _, l := range catalog.Listing() {
		listed[l.Extension+":"+l.Name] = append(listed[l.Extension+":"+l.Name], l)
	}
	rows, err := s.Query(t.Context(), compiled)
	testcluster.Check(t, err)
	builtins, extensions := 0, 0
	for rows.Next() {
		var extension, name, volatility, kind string
		var arguments, defaults int
		var returnsSet, internal, unnamed bool
		testcluster.Check(t, rows.Scan(&extension, &name, &arguments, &defaults, &volatility, &kind, &returnsSet, &internal, &unnamed))
		if extension == "" {
			builtins++
		} else {
			extensions++
		}
		name = extension + ":" + name
		i := slices.IndexFunc(listed[name], func(l catalog.Listed) bool { return l.Arguments < 0 || l.Arguments == arguments && defaults == 0 })
		if i < 0 {
			t.Errorf("%s with %d arguments has no class", name, arguments)
			continue
		}
		l := listed[name][i]
		switch {
		case internal:
		case l.Class == "internal":
			t.Errorf("%s can be called from SQL", name)
		case strings.Index("isv", l.Traits[:1]) < strings.Index("isv", volatility),
			(kind == "a" || kind == "w") && !strings.Contains(l.Traits, kind), returnsSet && !strings.Contains(l.Traits, "r"):
			t.Errorf("%s is listed as %s, and has the volatility %s and the kind %s, and returns a set: %v", name, l.Traits, volatility, kind, returnsSet)
		case l.Class == "pure" && volatility == "v" && !isTrigger(name):
			t.Errorf("%s is volatile, and listed as pure", name)
		case unnamed && l.Class != "pure" && (l.Class != "input" || !strings.HasSuffix(name, "_in")) && !namesObjects(name):
			t.Errorf("%s is called by an operator, cast, type or aggregate, and is of the class %s", name, l.Class)
		}
	}
	testcluster.Check(t, rows.Err())
	if builtins < 3000 || extensions < 500 {
		t.Errorf("only %d built-in functions and %d of extensions were found", builtins, extensions)
	}
}

func isTrigger(name string) bool {
	return strings.HasPrefix(name, ":RI_FKey_") || strings.Contains(name, "_trigger") || name == ":unique_key_recheck"
}

// namesObjects covers the types that stand for catalogs' contents, which the planner knows by their names.
func namesObjects(name string) bool {
	return strings.HasPrefix(name, ":reg") || strings.HasPrefix(name, ":aclitem") || strings.HasPrefix(name, ":pg_")
}
