package catalog_test

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/test/testcluster"
)

// A function that runs as the superuser is a leaf: it runs fixed statements, finds nothing by a name that a session can
// influence, and does not go on after a user's code. See journal/superuser-leaves.md.

// functionsSQL lists Sluice's functions. The superuser enters those that are SECURITY DEFINER, and those that only it can call.
const functionsSQL = `SELECT pronamespace::regnamespace || '.' || proname, coalesce(pg_get_function_sqlbody(p.oid), prosrc),
		prosecdef OR pronamespace = 'pg_sluice'::regnamespace OR NOT has_function_privilege('public', p.oid, 'EXECUTE'),
		prosecdef AND prosqlbody IS NULL AND NOT coalesce('search_path=pg_catalog, pg_temp' = ANY (proconfig), false)
	FROM pg_proc p JOIN pg_language l ON l.oid = prolang
	WHERE p.oid >= 16384 AND lanname IN ('sql', 'plpgsql') AND proowner = 'postgres'::regrole`

type function struct {
	Name, Body string
	IsEntry    bool
	// LacksPath says that it runs as the superuser under its caller's search path.
	LacksPath bool
}

// lent are the functions that run as other roles, though these cannot name them.
var lent = []string{"pg_sluice.runner", "pg_sluice.stepper", "pg_sluice.passes"}

// harmless matches the start of the commands that may be built at run time. They plan no query, and evaluate none of a user's expressions.
var harmless = regexp.MustCompile(`^'\s*(LOAD|LOCK|TRUNCATE|GRANT|REVOKE|DROP|DEALLOCATE|REINDEX|SET CONSTRAINTS|ALTER (INDEX|SEQUENCE|PUBLICATION|MATERIALIZED VIEW)|` +
	`ALTER TABLE (ONLY )?%s (RESET|DISABLE|DROP|ALTER ctid)|CREATE (TRIGGER|TABLE sluice\.|VIEW sluice\.|FUNCTION))`)

// excuses says why a function is a leaf all the same, by its name and the rule that it seems to break.
var excuses = map[string]string{
	// The ways into a user's code.
	"pg_sluice.call_runner builds a statement":        "it calls a function of the owner's, and then only returns",
	"pg_sluice.delegate runs a user's code":           "that is the last thing that it and its caller do",
	"pg_sluice.list_other_rows runs a user's code":    "it rolls that back at once",
	"pg_sluice.write_as_owner runs a user's code":     "it fails at once if the path has changed",
	"pg_sluice.do_restricted_work runs a user's code": "it then looks up no name, and PostgreSQL puts the settings back",
	"pg_sluice.do_restricted_work fetches":            "no user's code has run since the cursor was opened",
	"pg_sluice.as_owner fetches":                      "likewise",
	"sluice.run_as_owner builds a statement":          "it reads its own view, which a restricted operation has filled",
	"pg_sluice.step builds a statement":               "it calls a function of the role's, and puts the path back",
	"sluice.install_extension builds a statement":     "the users' names are hidden from the script",

	// These are on Sluice's own tables, the catalogs or sequences.
	"pg_sluice.bind_stored builds a statement":     "it updates a catalog",
	"sluice.mend_expressions builds a statement":   "likewise",
	"pg_sluice.stored_trees builds a statement":    "it reads one",
	"sluice.become_shard builds a statement":       "it calls Sluice's functions",
	"sluice.compile_layout builds a statement":     "it defines Sluice's functions",
	"sluice.change_ranges builds a statement":      "it writes a key's entries",
	"sluice.hold_keys builds a statement":          "likewise",
	"sluice.reserve_keys builds a statement":       "likewise",
	"sluice.write_twin_entries builds a statement": "it writes their twin",
	"sluice.watch_key builds a statement":          "it makes their table",
	"sluice.next_values builds a statement":        "it reads a sequence",
	"sluice.read_sequence builds a statement":      "likewise",
	"sluice.field_types builds a statement":        "the superuser gives it only an empty row",

	// These are commands whose first words the rule does not see.
	"pg_sluice.add_relocation_trigger builds a statement": "it makes a trigger",
	"pg_sluice.create_hashing_trigger builds a statement": "likewise",
	"pg_sluice.copy_index builds a statement":             "it indexes an empty table by a constant",
	"pg_sluice.open_window builds a statement":            "it makes a view, which only the owner plans",
	"pg_sluice.make_twin builds a statement":              "it drops columns, and indexes an empty table",
	"sluice.align_indexes builds a statement":             "it renames or drops indexes",
	"sluice.catch_up builds a statement":                  "PostgreSQL builds an index as its owner, and a key has no constant with a check",
	"sluice.give_up_restrictions builds a statement":      "it drops constraints and indexes",
	"pg_sluice.take_turn builds a statement":              "it defers constraints",
	"sluice.defer_closed_constraints builds a statement":  "likewise",

	// These touch users' rows.
	"sluice.offer_rows builds a statement":        "it passes rows on without converting them",
	"pg_sluice.spell_rows builds a statement":     "likewise",
	"pg_sluice.store_arrivals builds a statement": "likewise",
	"sluice.take_changes builds a statement":      "likewise",
	"pg_sluice.watch builds a statement":          "it has checked the names and types of the columns",
	"sluice.list_keys builds a statement":         "sluice.undress_table has hidden the table's code",
	"sluice.delete_strays builds a statement":     "likewise",

	// These qualify every name, operators too.
	"pg_sluice.await_turn has its caller's path":   "it runs for each row",
	"pg_sluice.count_queued has its caller's path": "likewise",
	"pg_sluice.cue has its caller's path":          "likewise",
	"pg_sluice.post has its caller's path":         "likewise",
	"sluice.set_clock has its caller's path":       "it runs for each statement",
	"sluice.as_owner has its caller's path":        "it must read that path",
	"sluice.take_note has its caller's path":       "likewise",
}

// breaches returns each function that the superuser can reach, with each rule that it breaks.
func breaches(t *testing.T, s testcluster.Session) map[string]bool {
	rows, _ := s.Query(t.Context(), functionsSQL)
	all, err := pgx.CollectRows(rows, pgx.RowToStructByPos[function])
	testcluster.Check(t, err)
	found, reached := map[string]bool{}, map[string]bool{}
	var visit func(name string)
	visit = func(name string) {
		if reached[name] || slices.Contains(lent, name) {
			return
		}
		reached[name] = true
		for _, f := range all {
			if f.Name != name {
				continue
			}
			calls, rules := examine(f)
			for _, rule := range rules {
				found[name+" "+rule] = true
			}
			for _, callee := range calls {
				visit(callee)
			}
		}
	}
	for _, f := range all {
		if f.IsEntry {
			visit(f.Name)
		}
	}
	return found
}

func examine(f function) (calls, rules []string) {
	var words []string
	for token := sqltext.Scan(f.Body, 0); token.Kind != sqltext.End; token = sqltext.Scan(f.Body, token.End) {
		words = append(words, f.Body[token.Start:token.End])
	}
	if f.LacksPath {
		rules = append(rules, "has its caller's path")
	}
	for i, word := range words {
		rest := append(slices.Clip(words[i+1:]), "", "", "")
		switch word = strings.ToLower(word); {
		case (word == "sluice" || word == "pg_sluice") && rest[0] == "." && rest[2] == "(":
			callee := word + "." + rest[1]
			if calls = append(calls, callee); callee == "pg_sluice.call_runner" || slices.Contains(lent, callee) {
				rules = append(rules, "runs a user's code")
			}
		case word == "fetch" || word == "move":
			rules = append(rules, "fetches")
		case word == "execute":
			for len(rest) > 1 && slices.Contains([]string{"pg_catalog", ".", "format", "(", "SELECT"}, rest[0]) {
				rest = rest[1:]
			}
			if !harmless.MatchString(rest[0]) {
				rules = append(rules, "builds a statement")
			}
		}
	}
	return calls, rules
}

func TestEveryFunctionOfTheSuperusersIsALeaf(t *testing.T) {
	s := installed(t)
	found := breaches(t, s)
	for _, breach := range slices.Sorted(maps.Keys(found)) {
		if excuses[breach] == "" {
			t.Errorf("%s as the superuser: use pg_sluice.as_owner, or say why no user's code can run", breach)
		}
	}
	for breach := range excuses {
		if !found[breach] {
			t.Errorf("it is no longer so that %s", breach)
		}
	}

	// The bugs are planted in a function that the superuser reaches only by calls.
	for rule, code := range map[string]string{
		"fetches":            "DECLARE c refcursor := 'rest'; r record; BEGIN FETCH c INTO r; END",
		"builds a statement": "BEGIN EXECUTE format('SELECT FROM %s', message); END",
		"runs a user's code": "BEGIN PERFORM pg_sluice.call_runner(message, hint, NULL, NULL); END",
	} {
		s.Run("%s", fmt.Sprintf("CREATE OR REPLACE FUNCTION sluice.refuse(message text, hint text) RETURNS void LANGUAGE plpgsql AS $$%s$$", code))
		if !breaches(t, s)["sluice.refuse "+rule] {
			t.Errorf("a planted function that %s was missed", rule)
		}
	}
}
