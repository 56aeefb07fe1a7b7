package plan

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/gateway/plan/scope"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

func (s source) copy(c *pg.CopyStmt) (Statement, error) {
	if c.Filename != "" || c.IsProgram {
		return nil, sqlerr.Unsupported(`Use STDIN or STDOUT, as psql's \copy does.`, "COPY cannot use a server's files or programs")
	}
	if c.IsFrom {
		return s.copyIn(c)
	}
	node := s.copiedQuery(c)
	if !slices.Contains([]string{"INSERT", "UPDATE", "DELETE", "MERGE"}, command(node)) && node.GetSelectStmt() == nil {
		return nil, sqlerr.Unsupported("Copy the result of a SELECT.", "COPY takes only a query")
	}
	q, err := s.query(node)
	if err != nil {
		return nil, err
	}
	if !q.Whole.Verbatim {
		// COPY takes no parameters, so only a Program can supply values to it.
		q.Whole.Route = physical.Route{All: true}
	}
	q.Whole.SQL, q.Whole.Verbatim, q.Whole.Args, q.CopyOut = s.sql, true, nil, new(copyFormat(c))
	q.Describe, q.Command, q.Split, q.Spreads = s.sql, "COPY", nil, q.Spreads || q.writesIdentity
	return q, nil
}

// copiedQuery returns the query whose rows COPY TO sends.
func (s source) copiedQuery(c *pg.CopyStmt) *pg.Node {
	if c.Query != nil {
		return c.Query
	}
	table := tree.Clone(c.Relation)
	table.Inh = false
	var targets []*pg.Node
	for _, name := range s.copiedColumns(c) {
		targets = append(targets, tree.Target("", tree.Ref(name)))
	}
	return tree.Node(tree.Query(targets, tree.Table(table)))
}

func (s source) copiedColumns(c *pg.CopyStmt) []string {
	names := tree.Strings(c.Attlist)
	if r := s.catalog.Relation(s.path, c.Relation.Schemaname, c.Relation.Relname); r != nil && len(names) == 0 {
		for _, column := range r.Columns {
			if !column.Generated {
				names = append(names, column.Name)
			}
		}
	}
	return names
}

func (s source) copyIn(c *pg.CopyStmt) (Statement, error) {
	in := &CopyIn{Columns: s.copiedColumns(c), Format: copyFormat(c), Freezes: copyOption(c, "freeze") != nil, catalog: s.catalog, path: s.path, tree: c}
	a := &analysis{source: s, effect: shardwire.Writes}
	r := s.catalog.Relation(s.path, c.Relation.Schemaname, c.Relation.Relname)
	if r == nil {
		if t := s.catalog.TemporaryTable(c.Relation.Schemaname, c.Relation.Relname); t != nil {
			a.reach.addTraits(a.traits(c.WhereClause))
			a.noteHidden()
			in.Access = a.temporaryCopyAccess(t)
		}
		in.Effect = a.effect
		return in, nil
	}
	if err := a.checkWrite(r, catalog.Insert, nil, false); err != nil {
		return nil, err
	}
	keys := a.catalog.KeyTouch(r, routine.Table{Inserted: true, Insertion: routine.Insertion{Columns: in.Columns, Rest: routine.Defaulted}})
	for i := range r.Columns {
		if column := &r.Columns[i]; in.Format.Default != nil || !slices.Contains(in.Columns, column.Name) {
			if err := a.copyDefault(in, r, column); err != nil {
				return nil, err
			}
		}
	}
	if t := s.traits(c.WhereClause); t.refusal != nil || r.Kind == catalog.Reference && (!t.movable() || tree.Any(c.WhereClause, s.mayReadClock)) ||
		r.Kind == catalog.Distributed && t.shardZero || s.catalog.Shards > 1 && !staysWithRow(r, t.keyed) {
		return nil, sqlerr.Unsupported("Filter the input before sending it.", "the WHERE clause of this COPY could give each shard another result")
	}
	if r.Kind == catalog.Distributed {
		key := r.KeyColumn().Name
		in.Format.ForceNull, in.Format.ForceNotNull = optionCovers(c, "force_null", key), optionCovers(c, "force_not_null", key)
	}
	a.reach.addTraits(a.traits(c.WhereClause))
	a.noteUse(r, catalog.Writes|keys, catalog.Insert)
	a.noteDefaults(r, func(column *catalog.Column) bool {
		return in.Format.Default != nil || !slices.Contains(in.Columns, column.Name)
	})
	a.noteHidden()
	reached := s.newFootprint()
	if reached.addInsert(r); reached.transition && s.catalog.Shards > 1 {
		return nil, errTransition(r.Name)
	}
	if a.setsConstraintsMidway() {
		return nil, errConstraintsAcrossShards
	}
	if err := cmp.Or(a.checkTemporaryInCode(), a.catalog.CheckAlike(a.reach.footprint)); err != nil {
		return nil, err
	}
	if a.sets != nil {
		return nil, sqlerr.Unsupported("Use INSERT.", "COPY cannot fire a trigger that changes a setting")
	}
	in.Relation, in.Effect, in.Sets, in.SetsConstraints = r.OID, a.effect, a.setsOnCopies, a.reach.SetsConstraints
	seen, mode := a.noteSeeing(in, r, c.WhereClause), copyOption(c, "on_error")
	in.Reached, in.InTurns = a.reached(nil), !s.awaitsLastRow(r) && !seen.meets(reached.changed)
	skipsBadRows := mode != nil && !strings.EqualFold(optionText(mode), "stop")
	if in.posts = a.catalog.Posts(a.reach.Effects, a.reach.footprint); !skipsBadRows {
		a.orderCopysNotifications(in, r, c.WhereClause)
	}
	in.Access, in.Compared = a.copyAccess(r), a.compareCopy(r, in.Freezes)
	in.Access.Care |= shardwire.If(in.keepsKeys(), shardwire.Sifted)
	in.ChangesGlobalKeys, in.Calls = a.leavesChecks(), a.reach.Calls
	if in.Calls && c.WhereClause != nil {
		in.Counted = s.countingRows()
	}
	if skipsBadRows && r.Kind == catalog.Distributed && s.catalog.Shards > 1 && a.catalog.CallsRowByRow(in.Reached) {
		return nil, sqlerr.Unsupported("Load a table without triggers, and insert its rows from there.",
			"across shards, the triggers of %s would lose the order of their rows once COPY has skipped one", r.Name)
	}
	if limit := copyOption(c, "reject_limit"); limit != nil {
		verbosity := copyOption(c, "log_verbosity")
		in.Drops, in.Silent = c.WhereClause != nil || !in.Access.NoCode(), verbosity != nil && strings.EqualFold(optionText(verbosity), "silent")
		in.RejectLimit, _ = strconv.ParseInt(optionText(limit), 10, 64) // or PostgreSQL refuses it
	}
	in.AsksTime = a.asksTime || c.WhereClause != nil
	return in, nil
}

// noteSeeing finds the parts of a COPY that read rows by its snapshot, and returns their tables. A volatile function takes snapshots of its own.
func (a *analysis) noteSeeing(in *CopyIn, r *catalog.Relation, where *pg.Node) tableSet {
	f := a.newFootprint()
	sees := func(kept catalog.Footprint) bool {
		f.addCode(f.used, kept)
		return mayRead(catalog.Effects{}, kept)
	}
	kept := a.traits(where).kept
	kept.Add(a.catalog.AnalyzeUse(r, catalog.Writes, catalog.Insert).Kept)
	for i := range r.Columns {
		c := &r.Columns[i]
		if t := a.catalog.TypeByOID(c.Type); t != nil && t.Kind != catalog.Enum || where != nil { // a value may be or hold a domain
			kept.Add(a.catalog.HiddenFootprint)
		}
		if (in.Format.Default != nil || !slices.Contains(in.Columns, c.Name)) && sees(a.traits(a.defaultExpr(c)).kept) {
			in.Seeing = append(in.Seeing, c.Name)
		}
	}
	in.Sees = sees(kept)
	return f.used
}

// KeepBindings makes a query that is put together from the table's defaults and types mean the same under the caller's search path.
func (in *CopyIn) KeepBindings(sql string) (string, error) {
	statements, err := sqltext.Parse(sql)
	if err != nil {
		return "", err
	}
	bound := tree.Clone(statements[0].Stmt)
	if scope.KeepBindings(in.catalog, in.path, bound); tree.Equal(bound, statements[0].Stmt, nil) {
		return sql, nil
	}
	return tree.Print(bound)
}

// staysWithRow reports whether each call takes the shard key of the row that is being copied.
func staysWithRow(r *catalog.Relation, calls []keyedCall) bool {
	return !slices.ContainsFunc(calls, func(call keyedCall) bool {
		_, name := tree.Name(call.key.GetColumnRef().GetFields())
		return r.Kind != catalog.Distributed || call.named && (name != r.KeyColumn().Name || !storesUnchanged(r.KeyColumn().Base, call.keyType))
	})
}

// checkCopyDefault refuses a default that neither the row's shard nor shard 0 can compute. Shard 0 does so for many rows, before they are stored.
func (a *analysis) checkCopyDefault(in *CopyIn, r *catalog.Relation, c *catalog.Column) error {
	expr := a.defaultExpr(c)
	t, why := a.traits(expr), ""
	switch {
	case a.catalog.Shards == 1:
		return nil
	case t.refusal != nil:
		return t.refusal
	case t.keyed != nil:
		why = "uses rows of another shard"
	case r.Kind == catalog.Reference && a.seesOwnRows(r, expr):
		why = "reads the rows before it"
	case r.Spread() && (r.Kind == catalog.Reference || c == r.KeyColumn() || t.shardZero) && a.takesTurnsWithTriggers(r, expr):
		why = "shares a table with a BEFORE trigger"
	case r.Kind == catalog.Distributed && c != r.KeyColumn() && !r.DrawsAnywhere(c) && t.shardZero && in.Format.Default != nil:
		why = "needs shard 0, with the DEFAULT option"
	default:
		return nil
	}
	return sqlerr.Unsupported("Give the column its values in the input, without the DEFAULT option.", "COPY cannot compute the default of %s, which %s", c.Name, why)
}

// copyDefault checks a default that COPY may use, and notes it if no shard can compute it alone.
func (a *analysis) copyDefault(in *CopyIn, r *catalog.Relation, c *catalog.Column) error {
	if err := a.checkCopyDefault(in, r, c); err != nil {
		return err
	}
	expr, err := a.explicitDefault(r, c)
	// A DEFAULT marker for the key needs the router's one way to ask for defaults, and one for this column is left to its shard.
	marked := func(c *catalog.Column) bool {
		return in.Format.Default != nil && c.Default != "" && slices.Contains(in.Columns, c.Name)
	}
	switch {
	case in.Format.Default == nil && r.Kind == catalog.Distributed && c != r.KeyColumn() && !r.DrawsAnywhere(c) && expr != nil && a.traits(expr).shardZero:
		in.Numbered = append(in.Numbered, c.Name)
	case !r.DrawsAnywhere(c) || marked(c) || marked(r.KeyColumn()):
	case expr != nil || !r.ColumnGrants:
		in.Numbered, expr = append(in.Numbered, c.Name), a.defaultExpr(c)
		a.supply(expr)
	case !a.supply(a.defaultExpr(c)):
		in.MayNumber = append(in.MayNumber, c.Name)
	}
	if err != nil || !tree.Any(expr, func(n *pg.Node) bool { return n.GetParamRef() != nil }) {
		return err
	}
	d := SuppliedDefault{Steady: a.traits(expr).movable()}
	eachRow := r.Kind == catalog.Reference || r.Kind == catalog.Distributed && c == r.KeyColumn() || slices.Contains(in.Numbered, c.Name)
	if a.asksTime = true; !eachRow && a.onlyTime(expr) {
		return nil
	}
	if !eachRow && (!d.Steady || slices.Contains(in.Columns, c.Name)) {
		return sqlerr.Unsupported("Give the column its values in the input, without the DEFAULT option, or use INSERT.",
			"COPY cannot give the default of %s a value that only the gateway knows", c.Name)
	}
	sql, err := tree.Print(tree.Node(tree.Query([]*pg.Node{tree.Target("", expr)})))
	if in.Supplied == nil {
		in.Supplied = map[string]SuppliedDefault{}
	}
	d.query = newTemplate(sql, a.arg)
	in.Supplied[c.Name] = d
	return err
}

func copyOption(c *pg.CopyStmt, name string) *pg.DefElem {
	for _, option := range c.Options {
		if o := option.GetDefElem(); o.Defname == name {
			return o
		}
	}
	return nil
}

func optionCovers(c *pg.CopyStmt, option, column string) bool {
	arg := copyOption(c, option).GetArg()
	return arg.GetAStar() != nil || slices.Contains(tree.Strings(arg.GetList().GetItems()), column)
}

// copyFormat leaves it to PostgreSQL to reject options that are invalid.
func copyFormat(c *pg.CopyStmt) physical.CopyFormat {
	text := func(name, otherwise string) string {
		if o := copyOption(c, name); o != nil {
			return optionText(o)
		}
		return otherwise
	}
	character := func(name string, otherwise byte) byte { return append([]byte(text(name, "")), otherwise)[0] }
	format := text("format", "text")
	f := physical.CopyFormat{CSV: format == "csv", Binary: format == "binary", Encoding: text("encoding", ""), Quote: character("quote", '"')}
	f.Delimiter, f.Null, f.Escape = character("delimiter", '\t'), text("null", `\N`), character("escape", f.Quote)
	if f.CSV {
		f.Delimiter, f.Null = character("delimiter", ','), text("null", "")
	}
	if header := copyOption(c, "header"); header != nil {
		f.Header, f.MatchHeader = optionIsOn(header), strings.EqualFold(optionText(header), "match")
	}
	if copyOption(c, "default") != nil {
		f.Default = new(text("default", ""))
	}
	return f
}

// copyEncoding says how the gateway must write the rows of a COPY whose query it had to change.
func copyEncoding(c *pg.CopyStmt, columns []Column) (*physical.CopyEncoding, error) {
	e := &physical.CopyEncoding{CopyFormat: copyFormat(c)}
	if e.Encoding != "" && !strings.EqualFold(strings.ReplaceAll(e.Encoding, "-", ""), "utf8") {
		return nil, sqlerr.Unsupported("Leave out ENCODING, and convert the output.", "COPY of a query that combines shards can only write UTF8")
	}
	for _, column := range columns {
		e.Names, e.ForceQuote = append(e.Names, column.Name), append(e.ForceQuote, optionCovers(c, "force_quote", column.Name))
	}
	return e, nil
}
