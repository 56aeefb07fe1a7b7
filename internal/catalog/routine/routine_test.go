package routine

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func plpgsql(body string) *Code {
	return Function(Header{Name: "f", Arguments: []string{"own", "", "c"}, Cursors: []int{2}}, "plpgsql", body, "")
}

// Each body has one place where a query can stand.
var places = []string{
	"DECLARE r record := %s; BEGIN END", "DECLARE r rec DEFAULT %s; BEGIN END", "DECLARE d CURSOR FOR SELECT %s; BEGIN END",
	"DECLARE d CURSOR (a int) FOR SELECT a; BEGIN OPEN d(%s); FOR r IN d(1) LOOP END LOOP; END",
	"DECLARE d CURSOR (a int) FOR SELECT a; BEGIN FOR r IN d(a := %s) LOOP END LOOP; END",
	"DECLARE t things%%ROWTYPE; BEGIN t.a := %s; t.b.c := 1; SELECT 1 INTO t.d; END", "DECLARE a int[]; BEGIN a[%s] := 1; END",
	"#variable_conflict use_column\n<<l>> DECLARE a ALIAS FOR $2; BEGIN a = %s; END l;",
	"BEGIN IF false THEN ELSIF %s THEN END IF; END", "BEGIN CASE %s WHEN 1 THEN END CASE; END", "BEGIN CASE 1 WHEN 2, %s THEN END CASE; END",
	"BEGIN WHILE %s LOOP END LOOP; END", "BEGIN LOOP EXIT WHEN %s; END LOOP; END", "BEGIN FOR i IN REVERSE 1..2 BY %s LOOP END LOOP; END",
	"BEGIN FOR own IN SELECT %s LOOP END LOOP; END", "BEGIN FOREACH own IN ARRAY %s LOOP END LOOP; END",
	"BEGIN RETURN %s; END", "BEGIN RETURN NEXT %s; END", "BEGIN RETURN QUERY SELECT %s; END", "BEGIN ASSERT true, %s; END",
	"BEGIN RAISE NOTICE '%%', %s; END", "BEGIN RAISE USING HINT = %s; END", "BEGIN PERFORM %s; END", "BEGIN CALL p(%s); END",
	"BEGIN OPEN c FOR SELECT %s; END", "BEGIN MOVE ABSOLUTE %s FROM c; END", "BEGIN EXECUTE 'DROP TABLE t' USING %s; END",
	"BEGIN EXECUTE 'DROP TABLE ' || %s; END", "BEGIN EXCEPTION WHEN OTHERS THEN own := %s; END",
	"DECLARE t things; BEGIN t.b.c = %s; IF true THEN t.b.d.e = CASE WHEN true THEN 1 END; ELSE t.b.f[1] = 2; END IF; END",
	"DECLARE t things; BEGIN LOOP t.b.c[%s] := 1; END LOOP; END",
	"BEGIN SELECT CASE WHEN true THEN comment LIKE %s END INTO own; END",
}

func TestEveryQueryIsFound(t *testing.T) {
	for _, place := range places {
		c := plpgsql(fmt.Sprintf(place, `(SELECT g(1) FROM s.U&"h\0069dden")`))
		if c.Dynamic != "" || !slices.ContainsFunc(c.Tables, func(t Table) bool { return t.Name == Name{"s", "hidden"} }) ||
			!slices.Contains(c.Calls, Call{Name: Name{Name: "g"}, Arguments: 1}) {
			t.Errorf("%s: tables %v, calls %v, dynamic %q", place, c.Tables, c.Calls, c.Dynamic)
		}
	}
}

func TestWhatIsNotUnderstoodMayDoAnything(t *testing.T) {
	for _, body := range []string{
		"", "BEGIN", "BEGIN EXECUTE own; END", "BEGIN RETURN QUERY EXECUTE 'TABLE t'; END", "BEGIN OPEN c FOR EXECUTE 'TABLE t'; END",
		"BEGIN EXECUTE 'DROP TABLE a; TABLE t'; END",
		"BEGIN DO 'BEGIN END'; END", "BEGIN COPY t FROM '/f'; END", "BEGIN CHECKPOINT; END", "BEGIN nobody.knows := 1 +; END",
		"BEGIN RETURN " + strings.Repeat("1 + ", 5000) + "1; END", strings.Repeat("BEGIN ", 20000) + strings.Repeat("END; ", 20000),
	} {
		if c := plpgsql(body); c.Dynamic == "" {
			t.Errorf("%.80s passed for known", body)
		}
	}
}

func TestTriggersThatChangeAColumn(t *testing.T) {
	for body, changes := range map[string]bool{
		"NEW.v := NEW.k; RETURN NEW": false, "RETURN coalesce(NEW, OLD)": false, "SELECT 1 INTO NEW.v; RETURN NULL": false,
		"NEW.k := lower(NEW.k); RETURN NEW": true, "SELECT 1, 2 INTO NEW.v, NEW.k; RETURN NEW": true, "NEW := g(); RETURN NEW": true,
		"OLD.k = 1; RETURN OLD": true, "RETURN g(NEW)": true, "r := NEW; r.k := 1; RETURN r": true, "f.NEW.k := 1; RETURN NEW": true,
		"CALL p(NEW); RETURN NEW": true, "DECLARE n ALIAS FOR new; BEGIN n.k := 1; END; RETURN NEW": true,
		"EXECUTE 'SELECT 1' INTO NEW.k; RETURN NEW": true, "FOR NEW IN TABLE t LOOP RETURN NEW; END LOOP": true,
	} {
		c := plpgsql("DECLARE r record; BEGIN " + body + "; END")
		if c.Changes("k") != changes || strings.HasPrefix(c.Dynamic, "cannot") {
			t.Errorf("%s: changes is not %v (%s)", body, changes, c.Dynamic)
		}
	}
}

func TestRebind(t *testing.T) {
	for body, want := range map[string]string{
		"own := CURRENT_DATE; NOTIFY ch, 'p'":                                    "own := CAST(pg_catalog.now() AS pg_catalog.date); IF true WHERE pg_catalog.pg_notify(E'ch', 'p') IS NULL THEN END IF",
		"PERFORM pg_catalog.pg_notify(E'ch', '')":                                "IF true WHERE pg_catalog.pg_notify(E'ch', '') IS NULL THEN END IF",
		"PERFORM pg_catalog.pg_notify(E'ch', own)":                               "PERFORM pg_catalog.pg_notify(E'ch', own)",
		"CREATE TABLE t (a date DEFAULT CURRENT_DATE); own := 'now'::text::time": "CREATE TABLE t (a date DEFAULT CURRENT_DATE); own := (CASE WHEN true THEN pg_catalog.now() END)::time",
		"own := CASE WHEN a THEN notify END || 'now'::text":                      "own := CASE WHEN a THEN notify END || 'now'::text",
	} {
		body, want = "BEGIN "+body+"; END", "BEGIN "+want+"; END"
		if got := plpgsql(body).Rebind(body, "plpgsql"); got != want || plpgsql(got).Rebind(got, "plpgsql") != got {
			t.Errorf("%s became %s", body, got)
		}
	}
}

// The parser is C code that runs in the gateway, so no text may crash it.
func TestAnyBodyIsSafeToRead(t *testing.T) {
	words := strings.Fields(`declare begin end if then case when for foreach in loop into strict return query next raise using open cursor fetch get
		diagnostics call alias select execute exception collate constant not null record array slice notify current_date 'now' :: date
		<< >> # ( ) [ ] . .. , ; := = % type rowtype x own c new $1 $9 1 "C"`)
	rapid.Check(t, func(t *rapid.T) {
		parts := strings.Fields(fmt.Sprintf(rapid.SampledFrom(places).Draw(t, "body"), "1"))
		for range rapid.IntRange(1, 4).Draw(t, "changes") {
			at := rapid.IntRange(0, len(parts)-1).Draw(t, "at")
			more := rapid.SliceOfN(rapid.SampledFrom(words), 1, 4).Draw(t, "words")
			parts = slices.Replace(parts, at, at+rapid.IntRange(0, 1).Draw(t, "dropped"), more...)
		}
		body := strings.Join(parts, " ")
		plpgsql(body).Rebind(body, "plpgsql")
		Read(body).Rebind(body, "sql")
	})
}

func TestLongBodiesAreReadInLinearTime(t *testing.T) {
	took := func(n int) time.Duration {
		least := time.Duration(math.MaxInt64)
		for range 3 {
			var declarations, loops strings.Builder
			for i := range n {
				fmt.Fprintf(&declarations, "v%d int;", i)
				loops.WriteString("FOR r IN SELECT LOOP END LOOP;")
			}
			var before, after syscall.Rusage // a busy machine lengthens only the time on the clock
			_ = syscall.Getrusage(syscall.RUSAGE_SELF, &before)
			plpgsql("DECLARE r record; " + declarations.String() + " BEGIN " + loops.String() + " END")
			_ = syscall.Getrusage(syscall.RUSAGE_SELF, &after)
			least = min(least, time.Duration(after.Utime.Nano()-before.Utime.Nano()))
		}
		return least
	}
	if short, long := took(250), took(4000); long > 80*short {
		t.Errorf("16 times the body took %v, against %v", long, short)
	}
}
