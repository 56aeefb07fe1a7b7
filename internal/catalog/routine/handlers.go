package routine

import "slices"

// Sluice's own failures on a shard are raised as assert_failure in the schema sluice, which OTHERS does not cover.
const passOnSQL = ` DECLARE sluice_schema pg_catalog.text; BEGIN GET STACKED DIAGNOSTICS sluice_schema = SCHEMA_NAME; ` +
	`IF pg_catalog.texteq(sluice_schema, 'sluice') THEN RAISE; END IF; END; `

// Handlers has those that name that condition, or its class, raise such an error again.
func (g *Guards) Handlers() {
	if !g.code.catchesAssertions {
		return
	}
	words, _ := Words(g.code.body)
	r := flowReader{words: words}
	for i, w := range words {
		named := w.Name && slices.Contains([]string{"assert_failure", "plpgsql_error"}, w.Text) && r.is(i-1, "when", "or")
		if named || r.is(i-1, "sqlstate") && r.is(i, "'P0004'", "'P0000'") {
			g.insert(r.at(r.find(i, "then")).End, passOnSQL)
		}
	}
}
