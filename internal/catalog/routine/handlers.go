package routine

import (
	"regexp"
	"slices"
)

// uncatchable is a kind of error that a handler must raise again.
type uncatchable struct {
	// conditions are the names and codes that cover it.
	conditions []string
	passOn     string
}

var uncatchables = []uncatchable{
	// Sluice's own failures on a shard are raised as assert_failure in the schema sluice, which OTHERS does not cover.
	{
		[]string{"assert_failure", "plpgsql_error", "'P0004'", "'P0000'"},
		` DECLARE sluice_schema pg_catalog.text; BEGIN GET STACKED DIAGNOSTICS sluice_schema = SCHEMA_NAME; ` +
			`IF pg_catalog.texteq(sluice_schema, 'sluice') THEN RAISE; END IF; END; `,
	},
	// A fault of one member's disk reaches its node only if nothing catches it. Code that forges this text only fails itself.
	// sluice.own_text knows this check by its start.
	{
		[]string{
			"others", "system_error", "'58000'", "io_error", "'58030'", "undefined_file", "'58P01'", "internal_error", "'XX000'", "data_corrupted", "'XX001'",
			"syntax_error_or_access_rule_violation", "'42000'", "insufficient_privilege", "'42501'", "wrong_object_type", "'42809'",
		},
		` IF pg_catalog.starts_with(SQLERRM COLLATE pg_catalog."C", 'could not ') THEN ` +
			`IF pg_catalog.textregexeq(pg_catalog.textcat(SQLSTATE, SQLERRM) COLLATE pg_catalog."C", ` +
			`'^(58...|XX...|42501|42809)could not (access status of|[^"]+"(base|global)/)') THEN RAISE; END IF; END IF; `,
	},
}

// Handlers has those that cover such an error raise it again. It comes after the guards of flows, and does not count for Any.
func (g *Guards) Handlers() {
	g.innerBlocks()
	if !g.code.Catches {
		return
	}
	words, _ := Words(g.code.body)
	r := flowReader{Code: g.code, words: words}
	for i := range words {
		conditions, then := r.handlerAt(i)
		for _, kind := range uncatchables {
			if slices.ContainsFunc(conditions, func(c string) bool { return slices.Contains(kind.conditions, c) }) {
				g.insertFirst(r.at(then).End, kind.passOn)
				g.inHandlers++
			}
		}
	}
}

var blockThatMayCatch = regexp.MustCompile(`(?is)\bdo\b.*\b(exception|execute)\b`)

// innerBlocks has the DO blocks among the body's statements checked as they run, like those of EXECUTE.
func (g *Guards) innerBlocks() {
	if g.code.garbled || !blockThatMayCatch.MatchString(g.code.body) {
		return
	}
	words, _ := Words(g.code.body)
	r, tag := flowReader{Code: g.code, words: words}, g.code.unusedName("block")
	open, shut := "EXECUTE sluice.passing_faults($"+tag+"$", "$"+tag+"$)"
	if g.code.language == "sql" {
		open, shut = "DO $_"+tag+"$BEGIN "+open, shut+"; END$_"+tag+"$"
	}
	for i, w := range words {
		if !w.Is("do") || i > 0 && !startsStatement(words, i) {
			continue
		}
		end := r.find(i, ";")
		if text := r.text(i, end); Statement(text).GetDoStmt() != nil && blockThatMayCatch.MatchString(text) {
			g.insert(w.Start, open)
			g.insertFirst(r.at(end-1).End, shut)
			g.inHandlers += 2
		}
	}
}

// handlerAt returns the conditions of a handler that begins at word i, and the place of its THEN.
func (r flowReader) handlerAt(i int) (conditions []string, then int) {
	if !r.is(i, "when") || !r.is(i-1, "exception", ";", "then") {
		return nil, 0
	}
	for then = i; then == i || r.is(then, "or"); then += 2 {
		if r.is(then+1, "sqlstate") {
			then++
		} else if !r.at(then + 1).Name {
			return nil, 0
		}
		conditions = append(conditions, r.at(then+1).Text)
	}
	// A later branch of a CASE statement looks the same.
	isValue := func(name string) bool { return r.Variables[name] != nil || slices.Contains(r.header.Arguments, name) }
	if !r.is(then, "then") || !r.is(i-1, "exception") && slices.ContainsFunc(conditions, isValue) {
		return nil, 0
	}
	return conditions, then
}
