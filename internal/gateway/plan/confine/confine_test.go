package confine

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardkey"
)

// shop has the distributed tables orders and lines, of which f is a trigger if it has no arguments.
func shop(f *catalog.Function) *catalog.Catalog {
	number := shardkey.Type{OID: pgtype.Int4OID, Modifier: -1}
	columns := []catalog.Column{{Name: "k", Base: number}, {Name: "v", Base: number}}
	f.OID, f.Schema, f.Name, f.Trigger = 9, "public", "f", f.Arguments == nil
	orders := &catalog.Relation{OID: 1, Schema: "public", Name: "orders", Kind: catalog.Distributed, Columns: columns}
	if f.Trigger {
		orders.Triggers = []catalog.Trigger{{Name: "t", Function: 9, On: catalog.Update, Row: true}}
	}
	total := &catalog.Function{
		OID: 10, Schema: "public", Name: "total", Language: "sql", Declared: true, KeyArgument: 1, Arguments: []catalog.Argument{{Type: pgtype.Int8OID}},
		Source: "SELECT sum(v) FROM lines WHERE k = $1",
	}
	const tens int32 = 5<<16 | 0x7ff + 4 // numeric(5, -1)
	types := []*catalog.Type{
		{OID: 20020, Schema: "other", Name: "id", Kind: catalog.Domain, Element: pgtype.Int8OID},
		{OID: 20021, Schema: "other", Name: "rough", Kind: catalog.Domain, Element: pgtype.Float4OID},
		{OID: 20022, Schema: "public", Name: "tens", Kind: catalog.Domain, Element: pgtype.NumericOID, Modifier: new(tens)},
		{OID: 20023, Schema: "public", Name: "dozens", Kind: catalog.Domain, Element: 20022},
	}
	return catalog.New(1, 4, catalog.Contents{Prover: Prover{}, Types: types, Functions: []*catalog.Function{f, total}, Relations: []*catalog.Relation{
		orders,
		{OID: 2, Schema: "public", Name: "lines", Kind: catalog.Distributed, Columns: columns},
		{OID: 3, Schema: "public", Name: "country", Kind: catalog.Reference, Columns: []catalog.Column{
			{Name: "id", Base: number}, {Name: "area", Base: shardkey.Type{OID: pgtype.Float4OID, Modifier: -1}},
			{Name: "people", Base: shardkey.Type{OID: pgtype.NumericOID, Modifier: tens}},
		}},
		{OID: 4, Schema: "public", Name: "recent", Kind: catalog.View, Columns: columns, Reads: []uint32{1}, Definition: "SELECT k, v FROM public.orders"},
	}})
}

func declared(source string) bool {
	f := &catalog.Function{
		Language: "plpgsql", Source: source, Declared: true, KeyArgument: 1,
		Arguments: []catalog.Argument{{Name: "own", Type: pgtype.Int4OID}, {Name: "other", Type: pgtype.Int4OID}},
	}
	return shop(f).Functions(nil, "public", "f")[0].Reach == catalog.OneKey
}

func TestDeclaredFunctions(t *testing.T) {
	const use = "; DELETE FROM lines WHERE k = x"
	for body, proven := range map[string]bool{
		"UPDATE orders SET v = (SELECT 1 FROM country) WHERE k = $1":                                          true,
		"PERFORM FROM orders o JOIN lines l USING (k) WHERE o.k = f.own::bigint":                              true,
		"RETURN QUERY SELECT * FROM recent WHERE k = own":                                                     true,
		"RAISE NOTICE 'n %', (SELECT count(*) FROM lines WHERE k = own) USING HINT = 'h'":                     true,
		"PERFORM total(own), total(k) FROM orders WHERE k = own":                                              true,
		"FOR r IN SELECT * FROM orders WHERE k = own LOOP DELETE FROM lines WHERE k = r.k; END LOOP":          true,
		"SELECT * INTO STRICT o FROM orders WHERE k = own; DELETE FROM lines WHERE k = o.k":                   true,
		"FOR i IN 1..3 LOOP INSERT INTO lines VALUES (other, i); END LOOP; EXCEPTION WHEN OTHERS THEN RETURN": true,
		"x := own" + use: true,
		"INSERT INTO orders VALUES (own) RETURNING v, k INTO y, x" + use:                                                                    true,
		"IF y THEN x = coalesce(own, x); ELSE x := NULL; END IF" + use:                                                                      true,
		"x := own; IF y THEN x := other; END IF" + use:                                                                                      false,
		"DECLARE c CURSOR (a int, b int) FOR SELECT * FROM orders WHERE k = b; BEGIN FOR n IN c(1, own) LOOP x := n.k; END LOOP; END" + use: true,
		"DECLARE c CURSOR (a int) FOR SELECT v, k FROM orders WHERE k = a; BEGIN OPEN c(own); FETCH NEXT FROM c INTO y, x; END" + use:       true,
		"DECLARE c CURSOR FOR SELECT v, k FROM orders WHERE k = own; BEGIN OPEN c; FETCH c INTO x, y; END" + use:                            false,
		"DECLARE c CURSOR (a int, b int) FOR SELECT * FROM orders WHERE k = b; BEGIN OPEN c(own, 1); END":                                   false,
		"DECLARE c CURSOR (a int, b int) FOR SELECT * FROM orders WHERE k = b; BEGIN OPEN c(b := 1, a := own); END":                         false,
		"<<l>> DECLARE c CURSOR (a int) FOR SELECT * FROM orders WHERE k = a; BEGIN OPEN l.c(1); END":                                       false,
		"<<l>> DECLARE c CURSOR (a int) FOR SELECT * FROM orders WHERE k = a; BEGIN FOR n IN l.c(1) LOOP NULL; END LOOP; END":               false,
		"DECLARE n numeric(2, -1) := own; BEGIN x := n; END" + use:                                                                          false,
		"DECLARE n CONSTANT real := own; BEGIN x := n; END" + use:                                                                           false,
		"x := own + 1" + use:                                                                 false,
		"SELECT v INTO x FROM orders WHERE k = own" + use:                                    false,
		"FOR x IN 1..3 LOOP NULL" + use + "; END LOOP":                                       false,
		"FOREACH x IN ARRAY ARRAY[own] LOOP NULL" + use + "; END LOOP":                       false,
		"FETCH c INTO x" + use:                                                               false,
		"CALL p(x)" + use:                                                                    false,
		"<<l>> DECLARE x int := 1; BEGIN NULL" + use + "; END":                               false,
		"DECLARE a ALIAS FOR $1; BEGIN a := 1; x := own; END" + use:                          false,
		"DECLARE c CURSOR (own int) FOR TABLE country; BEGIN OPEN c(1); x := own; END" + use: false,
		"$1 := 2; DELETE FROM orders WHERE k = own":                                          false,
		"f.own := 2; DELETE FROM orders WHERE k = $1":                                        false,
		"SELECT v, k INTO o FROM orders WHERE k = own; x := o.k" + use:                       false,
		"SELECT v AS k INTO r FROM orders WHERE k = own; x := r.k" + use:                     false,
		"PERFORM FROM orders o JOIN lines l ON l.k = o.v WHERE o.k = own":                    false,
		"PERFORM FROM orders WHERE k = own OR v = 1":                                         false,
		"PERFORM FROM country FOR UPDATE":                                                    false,
		"PERFORM pg_advisory_xact_lock(own)":                                                 false,
		"PERFORM query_to_xml('TABLE lines', true, true, '')":                                false,
		"PERFORM total(other)":                                                               false,
		"WHILE EXISTS (SELECT FROM recent) LOOP EXIT; END LOOP":                              false,
		"RAISE NOTICE 'n' USING HINT = (SELECT count(*) FROM lines)":                         false,
		"DELETE FROM recent WHERE k = own":                                                   false,
		"EXECUTE 'DELETE FROM orders WHERE k = $1' USING own":                                false,
	} {
		if declared("DECLARE x int; y int; r record; o orders%ROWTYPE; BEGIN "+body+"; END") != proven {
			t.Errorf("%s: proven is not %v", body, proven)
		}
	}
}

func TestTypesThatMayRoundAKey(t *testing.T) {
	for name, proven := range map[string]bool{
		"orders.k%TYPE": true, "public.orders.k % type": true, "CONSTANT country.id%TYPE NOT NULL": true, "own%TYPE": true, "x%TYPE": true, "f.own%TYPE": true,
		"id": true, "other.id": true, "numeric(12, 2)": true, "pg_catalog.int8": true,
		"country.area%TYPE": false, "public.country.people%TYPE": false, "z%TYPE": false, "n%TYPE": false, "missing.k%TYPE": false,
		"rough": false, "other.rough": false, "tens": false, "dozens": false, `"char"`: false, "int[]": false, "record": false,
	} {
		if declared("DECLARE x int; z real; n "+name+" := own; BEGIN x := n; DELETE FROM lines WHERE k = x; END") != proven {
			t.Errorf("%s: proven is not %v", name, proven)
		}
	}
	for body, proven := range map[string]bool{
		"c.id := own; x := c.id": true, "c.area := own; x := c.area": false, "x := own; z := x; x := z": false,
	} {
		if declared("DECLARE x int; z real; c country%ROWTYPE; BEGIN "+body+"; DELETE FROM lines WHERE k = x; END") != proven {
			t.Errorf("%s: proven is not %v", body, proven)
		}
	}
}

func TestAnyWordsAreSafeToRead(t *testing.T) {
	words := []string{
		"declare", "begin", "end", "if", "then", "case", "when", "for", "foreach", "in", "loop", "into", "strict", "return", "query", "next", "raise", "using",
		"open", "cursor", "fetch", "get", "call", "alias", "select", "<<", "#", "(", ")", "[", ".", "..", ",", ";", ":=", "x", "own", "$1", "orders", "total", "reverse", "by", "%", "type",
	}
	rapid.Check(t, func(t *rapid.T) {
		source := ""
		for _, w := range rapid.SliceOf(rapid.SampledFrom(words)).Draw(t, "words") {
			source += w + " "
		}
		declared(source)
		if declared("BEGIN DELETE FROM orders WHERE k = other; " + source) {
			t.Fatal("proven")
		}
	})
}

func TestTriggersThatNeedNoDeclaration(t *testing.T) {
	for body, proven := range map[string]bool{
		"INSERT INTO orders VALUES (NEW.k)":                                                  true,
		"UPDATE orders SET v = v + 1 WHERE k = NEW.k":                                        true,
		"DELETE FROM orders o WHERE (a OR b) AND OLD.k = o.k RETURNING v INTO NEW.v":         true,
		"NEW.v := (SELECT max(v) FROM orders WHERE orders.k = NEW.k AND v > 0)":              true,
		"UPDATE orders SET v = 1 WHERE k = NEW.v":                                            false,
		"UPDATE orders SET v = 1 WHERE k = NEW.k + 1":                                        false,
		"UPDATE orders SET v = 1 WHERE a AND k = NEW.k AND b OR c":                           false,
		"UPDATE orders SET v = 1 WHERE a BETWEEN b AND k = NEW.k":                            false,
		"UPDATE orders SET v = (SELECT max(v) FROM orders) WHERE k = NEW.k":                  false,
		"PERFORM FROM orders a, orders b WHERE a.k = NEW.k":                                  false,
		"PERFORM FROM orders UNION SELECT FROM country WHERE k = NEW.k":                      false,
		"PERFORM FROM orders o (v, k) WHERE k = NEW.k":                                       false,
		"INSERT INTO orders SELECT * FROM orders":                                            false,
		"NEW.k := 1; DELETE FROM orders WHERE k = NEW.k":                                     false,
		"SELECT 1, 2 INTO NEW.v, NEW.k; DELETE FROM orders WHERE k = NEW.k":                  false,
		"DELETE FROM recent WHERE k = NEW.k":                                                 false,
		"UPDATE orders SET v = CASE WHEN a THEN 1 ELSE 2 END WHERE k = NEW.k":                true,
		"IF count(*) > 9 FROM orders THEN DELETE FROM orders WHERE k = NEW.k; END IF":        false,
		"CASE count(*) FROM orders WHEN 9 THEN DELETE FROM orders WHERE k = NEW.k; END CASE": false,
		"DELETE FROM orders WHERE k = NEW.k AND v > NEW.limit OR v < 0":                      false,
		"f.NEW.k := 1; DELETE FROM orders WHERE k = NEW.k":                                   false,
		"GET DIAGNOSTICS NEW.k = ROW_COUNT; DELETE FROM orders WHERE k = NEW.k":              false,
		"CALL change(NEW); DELETE FROM orders WHERE k = NEW.k":                               false,
		"r := coalesce(NEW, OLD); DELETE FROM lines WHERE k = r.k":                           true,
		"r := coalesce(NEW, g()); DELETE FROM lines WHERE k = r.k":                           false,
		"r := NEW; DELETE FROM lines WHERE k = r.k":                                          true,
		"PERFORM total(coalesce(NEW.k, OLD.k))":                                              true,
		"DECLARE n ALIAS FOR new; BEGIN n.k := 1; DELETE FROM lines WHERE k = NEW.k; END":    false,
		"EXECUTE q": false,
	} {
		c := shop(&catalog.Function{Language: "plpgsql", Source: "DECLARE r record; BEGIN " + body + "; RETURN NEW; END"})
		if err := c.RelationByOID(1).CheckWrite(catalog.Update, nil); (err == nil) != proven {
			t.Errorf("%s: %v", body, err)
		}
	}
}
