package globalkey

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// This file writes the SQL for a catalog.Crossing. Values travel as text that no setting affects.

// carriers has, by base type, SQL that makes such a text, and SQL that reads it under any search path.
var carriers = map[uint32]struct{ out, in string }{
	pgtype.Int2OID:        {"%s::int2::text", "%s::pg_catalog.int2"},
	pgtype.Int4OID:        {"%s::int4::text", "%s::pg_catalog.int4"},
	pgtype.Int8OID:        {"%s::int8::text", "%s::pg_catalog.int8"},
	pgtype.NumericOID:     {"%s::numeric::text", "%s::pg_catalog.numeric"},
	pgtype.TextOID:        {"%s::text", "%s"},
	pgtype.VarcharOID:     {"%s::text", "%s"},
	pgtype.BPCharOID:      {"%s::text", "%s::pg_catalog.bpchar"},
	pgtype.UUIDOID:        {"%s::uuid::text", "%s::pg_catalog.uuid"},
	pgtype.BoolOID:        {"%s::bool::text", "%s::pg_catalog.bool"},
	pgtype.ByteaOID:       {"sluice.key_text(%s::bytea)", "%s::pg_catalog.bytea"},
	pgtype.DateOID:        {"sluice.key_text(%s::date)", "%s::pg_catalog.date"},
	pgtype.TimestampOID:   {"sluice.key_text(%s::timestamp)", "%s::pg_catalog.timestamp"},
	pgtype.TimestamptzOID: {"sluice.key_text(%s::timestamptz)", "(%s::pg_catalog.timestamp AT TIME ZONE 'UTC')"},
}

// subjectOf returns SQL for the texts of a side's columns in some rows.
func subjectOf(side catalog.KeySide, rows ...string) string {
	var texts []string
	for _, row := range rows {
		for _, c := range side.Columns {
			out := carriers[c.Base.OID].out
			if c.Base.Caseless {
				out = "%s::text"
			} else if out == "" { // that of a key within shards is only compared
				out = "CASE WHEN num_nulls(%s) = 0 THEN concat(%[1]s) END"
			}
			texts = append(texts, bytewise(fmt.Sprintf(out, row+"."+sqltext.Quote(c.Name))))
		}
	}
	return "ARRAY[" + strings.Join(texts, ", ") + "]"
}

// read returns SQL for the value of a column of c's type, given its text.
func read(cat *catalog.Catalog, c *catalog.Column, text string) string {
	if c.Base.Caseless {
		return text + "::" + catalog.Name{Schema: cat.TypeByOID(c.Base.OID).Schema, Name: "citext"}.String()
	}
	return fmt.Sprintf(carriers[c.Base.OID].in, text)
}

func isComplete(side catalog.KeySide, row string) string {
	var tests []string
	for _, c := range side.Columns {
		tests = append(tests, row+"."+sqltext.Quote(c.Name)+" IS NOT NULL")
	}
	return strings.Join(tests, " AND ")
}

// trigger is an element of the argument of sluice.watch_key and watch_reference. Later, if set, is evaluated when the constraint is due.
type trigger struct {
	OnParent               bool
	Name, Event, Condition string
	Later                  string `json:",omitempty"`
	// Table, if set, takes the place of the constraint's own.
	Table string `json:",omitempty"`
	// guard takes the place of Condition if that is put off.
	guard string
}

// WatchReference returns the statement that has a shard note what it would have checked of a foreign key.
func WatchReference(x *catalog.Crossing) shardwire.Statement {
	var triggers []trigger
	add := func(onParent bool, write string, e event, row string) {
		side, name := x.From, "child"
		if onParent {
			side, name = x.To, "parent"
		}
		t := trigger{OnParent: onParent, Name: name + "_" + write, Event: write, Condition: isComplete(side, row)}
		if write == "update" {
			t.Condition += " AND " + subjectOf(side, "old") + " <> " + subjectOf(side, "new")
		}
		note := func(rows ...string) string {
			return fmt.Sprintf("pg_sluice.note(%s, %d, NULL, NULL, NULL, %s)", sqltext.Literal(x.ID), e, subjectOf(side, rows...))
		}
		switch {
		case x.Deferrable && e >= lost:
			t.Later = note(firedRows[row])
		case e == updated:
			t.Condition = "CASE WHEN " + t.Condition + " THEN " + note("old", "new") + " END"
		default:
			t.Condition = "CASE WHEN " + t.Condition + " THEN " + note(row) + " END"
		}
		triggers = append(triggers, t)
	}
	if !x.From.Table.Partitioned {
		add(false, "insert", refers, "new")
		add(false, "update", refers, "new")
	}
	if x.Overtaking != nil {
		triggers = append(triggers, trigger{Name: "child_delete", Event: "delete", Condition: noteRemoval(x)})
	}
	triggers = append(triggers, tracesOf(x)...)
	if !x.Inherited {
		add(true, "delete", eventFor(x.OnDelete, deleted), "old")
		add(true, "update", eventFor(x.OnUpdate, updated), "old")
		if x.Early {
			triggers = append(triggers, trigger{OnParent: true, Name: "early", Event: "delete", Condition: "pg_sluice.is_tidy()"})
		}
	}
	return catalog.Privileged("watch_reference", x.From.Table.QualifiedName(), x.Name, x.ID, asJSON(triggers))
}

// tracesOf returns the triggers that note the deleted rows of other tables than the key's own.
func tracesOf(x *catalog.Crossing) (triggers []trigger) {
	add := func(r *catalog.Relation, condition string) {
		triggers = append(triggers, trigger{Table: r.QualifiedName(), Name: fmt.Sprint("trace_", len(triggers)), Event: "delete", Condition: condition})
	}
	note := func(key *catalog.Crossing, e event, subject string) string {
		return fmt.Sprintf("pg_sluice.note(%s, %d, NULL, NULL, NULL, %s)", sqltext.Literal(key.ID), e, subject)
	}
	for _, key := range append([]*catalog.Crossing{x}, x.Guards...) {
		if key.Inner && key.Overtaking != nil {
			add(key.From.Table, noteRemoval(key))
		}
		if key.Inner && !key.Inherited {
			add(key.To.Table, "CASE WHEN "+isComplete(key.To, "old")+" THEN "+note(key, eventFor(key.OnDelete, deleted), subjectOf(key.To, "old"))+" END")
		}
		for i, l := range key.Links {
			byCascade := "NULL"
			if l.Whole { // no key has more than 32 columns
				byCascade = `CASE WHEN pg_trigger_depth() = 0 THEN NULL WHEN pg_sluice.is_cascade('%DELETE FROM %" WHERE $1% OPERATOR(%', 32) THEN '' END`
			}
			add(l.Row.Table, note(key, unlinked, fmt.Sprintf("ARRAY['%d', %s]::text[] || %s", i, byCascade, subjectOf(l.Row, "old"))))
		}
	}
	return triggers
}

var likeLiteral = strings.NewReplacer(`\`, `\\`, `%`, `\%`, `_`, `\_`, `"`, `""`)

// noteRemoval returns the condition that notes a child which a cascade within its shard deletes. It knows those by PostgreSQL's queries.
func noteRemoval(x *catalog.Crossing) string {
	condition := "CASE WHEN pg_trigger_depth() = 0 OR NOT (" + isComplete(x.From, "old") + ") THEN false"
	for i, columns := range x.Overtaking.Cascades {
		var tests []string
		for n, name := range columns {
			tests = append(tests, fmt.Sprintf(`$%d%% OPERATOR(%%) "%s"%%`, n+1, likeLiteral.Replace(name)))
		}
		condition += fmt.Sprintf(" WHEN pg_sluice.is_cascade(%s, %d) THEN pg_sluice.note(%s, %d, NULL, NULL, NULL, '%d'::text || %s)",
			sqltext.Literal(`%DELETE FROM %" WHERE `+strings.Join(tests, " AND ")), len(columns), sqltext.Literal(x.ID), removed, i, subjectOf(x.Overtaking.Row, "old"))
	}
	return condition + " END"
}

// UnwatchReference returns the statement that leaves a foreign key to PostgreSQL again.
func UnwatchReference(child *catalog.Relation, name string) shardwire.Statement {
	return catalog.Privileged("watch_reference", child.QualifiedName(), name, "", "null")
}

// NoteReferences returns the statement that notes the parents of all the rows that a shard has.
func NoteReferences(x *catalog.Crossing) shardwire.Statement {
	query := fmt.Sprintf("SELECT DISTINCT ('{NULL,NULL,NULL}'::text[] || %s)::text FROM %s stored WHERE %s",
		subjectOf(x.From, "stored"), scanOf(x.From.Table), isComplete(x.From, "stored"))
	return catalog.Privileged("note_rows", x.From.Table.QualifiedName(), x.ID, fmt.Sprint(refers), query)
}

func eventFor(action string, acting event) event {
	switch action {
	case "a":
		return lost
	case "r":
		return restricted
	}
	return acting
}

func scanOf(r *catalog.Relation) string {
	if r.Partitioned {
		return r.QualifiedName()
	}
	return "ONLY " + r.QualifiedName()
}

// subject is the texts of a key's values, and after an update those of its new ones too. Only those can be NULL.
type subject []*string

// search finds the rows of one side of a key that have some subjects.
type search struct {
	cat *catalog.Catalog
	in  catalog.KeySide
	// of is the side that the subjects are from.
	of       catalog.KeySide
	subjects []subject
	// privilege, if set, lets the statement's role run it in the owner's place. It is the one that the role would need.
	privilege string
}

// rows is the subjects as a FROM item v, with columns c1, c2 and so on, and their position n.
func (s search) rows() string {
	var columns, names []string
	for i := range len(s.subjects[0]) {
		columns, names = append(columns, fmt.Sprintf("pg_catalog.unnest($1[%d:%[1]d])", i+1)), append(names, fmt.Sprint("c", i+1))
	}
	return fmt.Sprintf("ROWS FROM (%s) WITH ORDINALITY AS v (%s, n)", strings.Join(columns, ", "), strings.Join(names, ", "))
}

// value returns column i of v.
func (s search) value(i int) string {
	return read(s.cat, s.of.Columns[i%len(s.of.Columns)], fmt.Sprint("v.c", i+1))
}

// match compares a row t with v. If the shard may have strays, it leaves those out.
func (s search) match(shard int, strays bool) string {
	var tests []string
	for i, c := range s.in.Columns {
		schema := "pg_catalog"
		if c.Base.Caseless {
			schema = sqltext.Quote(s.cat.TypeByOID(c.Base.OID).Schema)
		}
		tests = append(tests, fmt.Sprintf("t.%s OPERATOR(%s.=) %s", sqltext.Quote(c.Name), schema, s.value(i)))
	}
	if r := s.in.Table; strays && r.Kind == catalog.Distributed {
		first, last := s.cat.Ranges.Bounds(shard)
		tests = append(tests, fmt.Sprintf("sluice.owns(%s, %d, %d)", r.KeyColumn().Base.Hashable("t."+sqltext.Quote(r.KeyColumn().Name)), first, last))
	}
	return strings.Join(tests, " AND ")
}

// query gives the positions of the subjects that some row has.
func (s search) query(match, lock string) string {
	return fmt.Sprintf("SELECT pg_catalog.array_agg(v.n) FROM %s WHERE EXISTS (SELECT FROM %s t WHERE %s%s)", s.rows(), scanOf(s.in.Table), match, lock)
}

// assignments returns what an action sets, given PostgreSQL's code for it. It returns no columns for a deletion.
func (s search) assignments(x *catalog.Crossing, e event) (columns, sets []string) {
	action := x.OnUpdate
	if e == deleted {
		action = x.OnDelete
	}
	for i, name := range x.Columns {
		value := map[string]string{"n": "NULL", "d": "DEFAULT"}[action]
		if e == updated && action == "c" {
			value = s.value(len(x.Columns) + i)
		}
		if value != "" && (e == updated || x.Sets == nil || slices.Contains(x.Sets, name)) {
			columns, sets = append(columns, name), append(sets, sqltext.Quote(name)+" = "+value)
		}
	}
	return columns, sets
}

// action changes the rows that have the subjects, or deletes them if there is nothing to set.
func (s search) action(match string, sets []string, returning string) string {
	write := fmt.Sprintf("DELETE FROM %s t USING", scanOf(s.in.Table))
	if sets != nil {
		write = fmt.Sprintf("UPDATE %s t SET %s FROM", scanOf(s.in.Table), strings.Join(sets, ", "))
	}
	return fmt.Sprintf("WITH done AS (%s %s WHERE %s%s) SELECT NULL::pg_catalog.int8[]", write, s.rows(), match, returning)
}

// standIn is a statement that the planner can take, and that touches all that the action does.
func (s search) standIn(columns []string) string {
	if columns == nil {
		return "DELETE FROM " + scanOf(s.in.Table)
	}
	var sets []string
	for _, name := range columns {
		sets = append(sets, fmt.Sprintf("%s = %[1]s", sqltext.Quote(name)))
	}
	return fmt.Sprintf("UPDATE %s SET %s", scanOf(s.in.Table), strings.Join(sets, ", "))
}

// statement runs SQL as the table's owner, for the subjects at some positions.
func (s search) statement(sql string, positions []int) shardwire.Statement {
	columns := make([][]*string, len(s.subjects[0]))
	for _, at := range positions {
		for i, text := range s.subjects[at] {
			columns[i] = append(columns[i], text)
		}
	}
	if s.privilege != "" {
		return catalog.Privileged("act_for_key", s.in.Table.Schema, s.in.Table.Name, s.privilege, sql, asJSON(columns))
	}
	return catalog.Privileged("run_for_key", s.in.Table.QualifiedName(), sql, asJSON(columns))
}

// key returns value i of a subject.
func (s search) key(of subject, i int) shardkey.Value {
	v := shardkey.Value{Data: []byte(*of[i]), OID: s.of.Columns[i].Base.OID}
	if v.Data == nil {
		v.Data = []byte{}
	}
	return v
}

func asJSON[T []trigger | [][]*string | []string | []map[string]string](value T) string {
	text, _ := json.Marshal(value) // cannot fail for these types
	return string(text)
}
