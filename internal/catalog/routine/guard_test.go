package routine

import (
	"fmt"
	"strings"
	"testing"
)

func TestFlowsAreFoundAndGuardsComeOffAgain(t *testing.T) {
	const body = `<<top>> DECLARE a date := x; b t.c%TYPE; r record; c CURSOR (since date) FOR SELECT 1; BEGIN
		IF a = b THEN b = 1; ELSIF (CASE WHEN a THEN b = 2 END) THEN r.f[1 * 2] /* why */ := 3; END IF;
		CASE a WHEN 1 THEN INSERT INTO t SELECT CASE WHEN a THEN b = 3 END RETURNING c INTO STRICT a, r.f; ELSE NULL; END CASE;
		<<inner>> FOR a IN SELECT 1 LOOP FOR i IN 1..2 LOOP FETCH c INTO b; END LOOP; END LOOP inner;
		RETURN QUERY SELECT 1; RETURN NEXT a % 2; RETURN;
	EXCEPTION WHEN OTHERS THEN top.a := y FROM t; END`
	code := Function(Header{}, "plpgsql", body, "")
	var found []string
	guards := code.NewGuards()
	for _, f := range code.Flows {
		var targets []string
		for _, target := range f.Targets {
			targets = append(targets, strings.Join(target.Path, "."))
		}
		found = append(found, fmt.Sprint(f.Kind, targets))
		switch f.Kind {
		case Default:
			guards.Default(f, "NULL")
		case Into, Loop:
			guards.Columns(f, []int{0}, false)
		default:
			guards.Expression(f, "NULL")
		}
	}
	if got, want := strings.Join(found, " "), "2 [a] 0 [b] 0 [r.f] 3 [a r.f] 4 [a] 3 [b] 1 [] 0 [top.a]"; got != want {
		t.Errorf("found %s, want %s (%s)", got, want, code.Dynamic)
	}
	guarded := guards.Body()
	if why := Function(Header{}, "plpgsql", guarded, "").Dynamic; why != "" {
		t.Errorf("the guarded body %s:\n%s", why, guarded)
	}
	if Unguarded(guarded) != body || strings.Count(guarded, "\n") != strings.Count(body, "\n") {
		t.Errorf("the guards do not keep the text and its lines:\n%s", guarded)
	}
}

func TestOnlyHandlersThatCoverAFaultOfTheDiskPassItOn(t *testing.T) {
	for body, want := range map[string]int{
		"BEGIN CASE 'a' WHEN 'b' THEN NULL; WHEN '42000' THEN NULL; END CASE; EXCEPTION WHEN no_data_found THEN END": 0,
		"BEGIN EXCEPTION WHEN OTHERS THEN END":                                                                                 1,
		"BEGIN EXCEPTION WHEN unique_violation THEN NULL; END":                                                                 0,
		"BEGIN EXCEPTION WHEN unique_violation THEN WHEN no_data_found OR SQLSTATE '58030' THEN WHEN others THEN END":          2,
		"BEGIN EXCEPTION WHEN io_error THEN BEGIN EXCEPTION WHEN no_data_found THEN NULL; WHEN OTHERS THEN END; END":           2,
		"BEGIN PERFORM CASE WHEN a OR others THEN 1 WHEN others THEN 2 END FROM t; EXCEPTION WHEN no_data_found THEN END":      0,
		"DECLARE others bool; BEGIN CASE WHEN true THEN NULL; WHEN others THEN NULL; END CASE; EXCEPTION WHEN OTHERS THEN END": 1,
	} {
		guards := Function(Header{}, "plpgsql", body, "").NewGuards()
		guards.Handlers()
		guarded := guards.Body()
		if why := Function(Header{}, "plpgsql", guarded, "").Dynamic; why != "" || guards.Any() || strings.Count(guarded, "RAISE") != want {
			t.Errorf("want %d guards %s in\n%s", want, why, guarded)
		}
	}
}
