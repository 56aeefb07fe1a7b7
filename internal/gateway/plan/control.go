package plan

import (
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

func transaction(t *pg.TransactionStmt) (Statement, error) {
	switch t.Kind {
	case pg.TransactionStmtKind_TRANS_STMT_BEGIN:
		return &Begin{modes(t.Options), "BEGIN"}, nil
	case pg.TransactionStmtKind_TRANS_STMT_START:
		return &Begin{modes(t.Options), "START TRANSACTION"}, nil
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT:
		return &Commit{t.Chain}, nil
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		return &Rollback{t.Chain}, nil
	case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT:
		return &Savepoint{t.SavepointName}, nil
	case pg.TransactionStmtKind_TRANS_STMT_RELEASE:
		return &Release{t.SavepointName}, nil
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		return &RollbackTo{t.SavepointName}, nil
	}
	return nil, sqlerr.Unsupported("Use COMMIT, which is atomic across shards.", "clients cannot prepare transactions or finish prepared ones")
}

func modes(options []*pg.Node) Modes {
	var m Modes
	for _, option := range options {
		o := option.GetDefElem()
		switch value := o.Arg.GetAConst(); o.Defname {
		case "transaction_isolation":
			m.Isolation = value.GetSval().GetSval()
		case "transaction_read_only":
			m.ReadOnly = new(value.GetIval().GetIval() != 0)
		case "transaction_deferrable":
			m.Deferrable = new(value.GetIval().GetIval() != 0)
		}
	}
	return m
}

// nameLists are the settings whose items SET quotes as identifiers.
var nameLists = []string{"search_path", "temp_tablespaces", "local_preload_libraries", "session_preload_libraries"}

func set(v *pg.VariableSetStmt) (Statement, error) {
	s := &Set{Name: strings.ToLower(v.Name), Local: v.IsLocal, Tag: "SET"}
	switch v.Kind {
	case pg.VariableSetKind_VAR_SET_MULTI:
		if v.Name == "TRANSACTION SNAPSHOT" {
			return &SetTransaction{Snapshot: new(v.Args[0].GetAConst().GetSval().GetSval())}, nil
		}
		return &SetTransaction{Modes: modes(v.Args), Session: v.Name != "TRANSACTION"}, nil
	case pg.VariableSetKind_VAR_RESET_ALL:
		return &ResetAll{}, nil
	case pg.VariableSetKind_VAR_RESET:
		s.Default, s.Tag = true, "RESET"
	case pg.VariableSetKind_VAR_SET_DEFAULT:
		s.Default = true
	case pg.VariableSetKind_VAR_SET_CURRENT:
		s.Current = true
	}
	quoted := slices.Contains(nameLists, s.Name)
	if len(v.Args) > 1 && !quoted && s.Name != "datestyle" {
		return nil, sqlerr.New("22023", "SET %s takes only one argument", v.Name)
	}
	var items []string
	for _, arg := range v.Args {
		cast := arg.GetTypeCast()
		value, _ := valueOf(arg)
		switch {
		case cast != nil: // SET TIME ZONE INTERVAL '...'
			value.Text = "INTERVAL '" + cast.Arg.GetAConst().GetSval().GetSval() + "'"
			if cast.TypeName.Typmods != nil {
				var err error
				if s.Interval, err = tree.Print(tree.Node(tree.Select("SELECT sluice.spell($1)", arg))); err != nil {
					return nil, err
				}
			}
		case value.Param != 0:
			return nil, sqlerr.New("42601", `syntax error at or near "$%d"`, value.Param)
		case quoted && value.Type == 0:
			value.Text = quoteIfNeeded(value.Text)
		}
		items = append(items, value.Text)
	}
	s.Value = strings.Join(items, ", ")
	return s, nil
}

func quoteIfNeeded(name string) string {
	scan, err := pg.Scan(name)
	if err == nil && len(scan.Tokens) == 1 && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789_") == "" {
		if t := scan.Tokens[0]; t.Token == pg.Token_IDENT || t.KeywordKind == pg.KeywordKind_UNRESERVED_KEYWORD {
			return name
		}
	}
	return sqltext.Quote(name)
}

func (s source) prepare(p *pg.PrepareStmt) (Statement, error) {
	afterName := s.next(s.next(s.first()))
	prepare := &Prepare{Name: p.Name, SQL: s.rest(s.next(s.find(afterName, "as")))}
	if len(p.Argtypes) > 0 {
		prepare.Types = s.list(s.find(afterName, "("))
	}
	return prepare, nil
}

func (s source) execute(e *pg.ExecuteStmt) (Statement, error) {
	if tree.Any(e, func(n *pg.Node) bool { return n.GetSubLink() != nil }) {
		return nil, sqlerr.Unsupported("Get its value first.", "cannot use subquery in EXECUTE parameter")
	}
	if tree.Any(e, s.isAggregate) {
		return nil, sqlerr.New("42803", "aggregate functions are not allowed in EXECUTE parameters")
	}
	execute := &Execute{Name: e.Name}
	for i, text := range s.list(s.find(s.first(), "(")) {
		arg := Expression{SQL: text}
		if value, ok := valueOf(e.Params[i]); ok && e.Params[i].GetTypeCast() == nil {
			arg.Value = &value
		}
		execute.Args = append(execute.Args, arg)
	}
	return execute, nil
}

func (s source) isAggregate(n *pg.Node) bool {
	schema, name := tree.Name(n.GetFuncCall().GetFuncname())
	functions := s.catalog.Functions(s.path, schema, name)
	return functions != nil && !slices.ContainsFunc(functions, func(f *catalog.Function) bool { return !f.Aggregate })
}

// The bits of DeclareCursorStmt.Options.
const (
	cursorBinary = 0x01
	cursorScroll = 0x02
	cursorHold   = 0x20
)

func (s source) declare(d *pg.DeclareCursorStmt) Statement {
	return &Declare{
		Name: d.Portalname, SQL: s.rest(s.next(s.find(s.first(), "for"))),
		Binary: d.Options&cursorBinary != 0, Scroll: d.Options&cursorScroll != 0, Hold: d.Options&cursorHold != 0,
	}
}
