package ddl

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// checkCommandSettings refuses a block whose commands may have changed a setting. Their text is known only now, too late for the session to watch it.
func (c *change) checkCommandSettings() error {
	code := interimCode{before: c.before, functions: map[string][]string{}}
	for _, done := range c.notes.Commands {
		path := c.Path
		if own := done.Settings["search_path"]; own != nil {
			path = slices.Concat(c.after.Path(c.Options.Role, *own), path)
		}
		statements, _ := sqltext.Parse(done.SQL) // the client's own statement has no text here
		for _, s := range statements {
			if plan.DefinitionSets(c.before, path, s.Stmt) != nil || plan.DefinitionSets(c.after, path, s.Stmt) != nil ||
				code.sets(slices.Concat(code.computedBy(done, path, s.Stmt), code.unnamed)) {
				return sqlerr.Unsupported("Run that command as a statement of its own.", "DDL in a block or function cannot run code that changes a setting")
			}
			code.add(s.Stmt)
		}
	}
	return nil
}

// interimCode is the text of what a block's commands have stored so far. No catalog shows that, since a later command may drop it.
// It goes by words, because a body cannot be compiled without its function's types.
type interimCode struct {
	before    *catalog.Catalog
	functions map[string][]string
	// checks have not been run yet, and views may be read by any function.
	checks, views []string
	// unnamed has the calls that operators, casts, aggregates and domains make, which no text shows.
	unnamed []string
}

func (k *interimCode) add(statement *pg.Node) {
	tree.Each(statement, func(f *pg.CreateFunctionStmt) {
		_, name := tree.Name(f.Funcname)
		k.functions[name] = append(k.functions[name], callsIn(f)...)
		if slices.ContainsFunc(k.before.Functions(k.before.SchemasWith(name), "", name), func(old *catalog.Function) bool { return old.Implicit }) {
			k.unnamed = append(k.unnamed, callOf(name))
		}
		for _, option := range f.Options {
			for _, body := range option.GetDefElem().GetArg().GetList().GetItems() {
				k.functions[name] = append(k.functions[name], body.GetString_().GetSval())
			}
		}
	})
	if rename := statement.GetRenameStmt(); rename.GetObject().GetObjectWithArgs() != nil {
		_, was := tree.Name(rename.Object.GetObjectWithArgs().Objname)
		k.functions[rename.Newname] = append(k.functions[rename.Newname], callOf(was))
	}
	if statement.GetDefineStmt() != nil || statement.GetCreateCastStmt() != nil || statement.GetCreateOpClassStmt() != nil || statement.GetCreateRangeStmt() != nil {
		tree.Each(statement, func(name *pg.String) { k.unnamed = append(k.unnamed, callOf(name.Sval)) })
	}
	k.unnamed = slices.Concat(k.unnamed, callsIn(statement.GetCreateDomainStmt()), callsIn(statement.GetAlterDomainStmt()))
	tree.Each(statement, func(view *pg.ViewStmt) { k.views = append(k.views, callsIn(view)...) })
	tree.Each(statement, func(check *pg.Constraint) {
		if check.SkipValidation {
			k.checks = append(k.checks, callsIn(check)...)
		}
	})
}

func callOf(name string) string { return sqltext.Quote(name) + "()" }

func callsIn(m proto.Message) (texts []string) {
	tree.Each(m, func(call *pg.FuncCall) {
		_, name := tree.Name(call.Funcname)
		texts = append(texts, callOf(name))
	})
	// A field of a row may be a function of that row.
	tree.Each(m, func(column *pg.ColumnRef) {
		if table, name := tree.Name(column.Fields); table != "" {
			texts = append(texts, callOf(name))
		}
	})
	tree.Each(m, func(fields *pg.A_Indirection) {
		for _, field := range fields.Indirection {
			texts = append(texts, callOf(field.GetString_().GetSval()))
		}
	})
	return texts
}

// computedBy returns the code that a statement of a command may run.
func (k *interimCode) computedBy(done command, path catalog.Path, statement *pg.Node) []string {
	texts, alter := callsIn(statement.GetCreateStmt().GetPartbound()), statement.GetAlterTableStmt()
	for _, n := range alter.GetCmds() {
		cmd := n.GetAlterTableCmd()
		if !plan.OnlyStores(cmd) {
			texts = append(texts, callsIn(cmd)...)
		}
		if cmd.Subtype == pg.AlterTableType_AT_ValidateConstraint || cmd.Subtype == pg.AlterTableType_AT_AlterColumnType {
			texts = append(texts, k.checks...)
			if r := k.before.Relation(path, alter.Relation.Schemaname, alter.Relation.Relname); r != nil {
				texts = append(texts, r.Checks...)
			}
		}
	}
	for _, table := range done.Tables {
		for _, column := range table.Added {
			texts = append(texts, column.TypeDefault)
		}
	}
	return texts
}

// sets reports whether any of these texts, or of the functions behind them, may change a setting.
func (k *interimCode) sets(texts []string) bool {
	called := map[string]bool{}
	for next := 0; next < len(texts); next++ {
		words, _ := routine.Words(texts[next]) // PostgreSQL cannot run what cannot be read
		for i, w := range words {
			startsStatement := i == 0 || slices.ContainsFunc([]string{";", "begin", "then", "else", "loop"}, words[i-1].Is)
			if startsStatement && (w.Is("set") || w.Is("reset")) || w.Text == "set_config" {
				return true
			}
			if routine.At(words, i+1).Is("(") && !called[w.Text] {
				called[w.Text] = true
				texts = append(texts, k.bodies(w.Text)...)
			}
		}
	}
	return false
}

// bodies returns the code that a function of this name may have had at any time.
func (k *interimCode) bodies(name string) []string {
	texts := slices.Clone(k.functions[name])
	for _, f := range k.before.Functions(k.before.SchemasWith(name), "", name) {
		if f.Sets != nil {
			texts = append(texts, callOf("set_config"))
		} else if f.Source != "" {
			texts = append(texts, f.Source)
		}
	}
	if len(texts) == 0 {
		return nil
	}
	return append(texts, k.views...)
}
