package routine

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// PostgreSQL tells nobody which constraints are deferred. So code notes each SET CONSTRAINTS in a local setting, which
// rolls back with it, and the gateway has the other shards follow. A note is a line of JSON: the search path, the names
// and whether it defers. A repeated one moves to the end, so the code's text bounds the setting's length.
const constraintsNote = `pg_catalog.set_config('sluice.constraints', pg_catalog.concat(pg_catalog.replace(` +
	`pg_catalog.current_setting('sluice.constraints', true), sluice_note, ''), sluice_note), true) IS NULL ` +
	`FROM pg_catalog.concat(pg_catalog.json_build_array(pg_catalog.current_schemas(false), %s::pg_catalog.json, %t), pg_catalog.chr(10)) AS sluice_note`

// NotesCheck reports whether one of these notes is for IMMEDIATE.
func NotesCheck(notes string) bool { return strings.Contains(notes, "false]\n") }

// Constraints puts a note before each SET CONSTRAINTS. It comes after the other guards.
func (g *Guards) Constraints() {
	if !g.code.SetsConstraints {
		return
	}
	words, _ := Words(g.code.body)
	r, statements := rebinder{words: words}, allWords(g.code.constraints)
	for i, w := range words {
		n := r.startsWith(i, statements)
		if n == 0 {
			continue
		}
		set := Statement(g.code.body[w.Start:words[i+n-1].End]).GetConstraintsSetStmt()
		names := []Name{}
		for _, name := range set.GetConstraints() {
			names = append(names, Name{name.GetRangeVar().Schemaname, name.GetRangeVar().Relname})
		}
		list, _ := json.Marshal(names) // strings always encode
		form := "IF " + constraintsNote + " THEN END IF; "
		if g.code.language == "sql" {
			form = "SELECT " + constraintsNote + "; "
		}
		g.insert(w.Start, fmt.Sprintf(form, sqltext.Literal(string(list)), set.GetDeferred()))
	}
}

// NoteConstraints returns a DO block's body with those notes.
func NoteConstraints(body string) string {
	g := Read(body).NewGuards()
	g.Constraints()
	return g.Body()
}
