// Package routine reads stored code with PostgreSQL's own parsers: the bodies of functions, DO blocks, and the
// expressions in views, defaults, checks and policies. It lists what the code names and does, and leaves the meaning
// of those names to the catalog. Whatever it cannot read, or does not know, makes the code Dynamic.
package routine

import (
	"cmp"
	"context"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Code is what a piece of code holds. It is immutable.
type Code struct {
	// Steps are its statements, and its expressions as SELECTs. Control flow is left out.
	Steps []Step
	// Variables has the declared types of all variables of each name, in whatever block.
	Variables map[string][]string
	Labels    []string
	// ColumnsWin and VariablesWin say what a name means that is both. Without either it is an error.
	ColumnsWin, VariablesWin bool

	Tables []Table
	Calls  []Call
	// Operators and Types are those that it names.
	Operators, Types []Name
	// Samples are the methods in TABLESAMPLE.
	Samples []string
	Sets    []Setting
	Recalls []Recall

	// Dynamic, if set, completes "the function ..." and says why it may do anything.
	Dynamic string
	// Syntax is the parser's message if the code has a syntax error.
	Syntax string
	// Unshared, if set, completes "the function ..." and says why it cannot run on a backend that sessions share.
	Unshared string
	// DDL says that it changes the schema. The names in such statements are not listed.
	DDL bool
	// Writes says that it changes or locks rows, or changes the backend's state.
	Writes bool
	// LocksRows says that it has FOR UPDATE or its kin, and LocksTables that it has LOCK or TRUNCATE.
	LocksRows, LocksTables bool
	// SetsConstraints says that it has SET CONSTRAINTS.
	SetsConstraints bool
	// CatchesDuplicates says that it has an exception handler which covers the violation of a unique key or an
	// exclusion constraint, and CatchesOrphans one for that of a foreign key.
	CatchesDuplicates, CatchesOrphans bool
	// Catches says that it has any handler.
	Catches bool
	// SetsDefault says that it has the keyword DEFAULT.
	SetsDefault bool
	// Notices says that it sends messages other than errors.
	Notices bool
	// SystemColumns says that it uses ctid, xmin or their kin.
	SystemColumns bool
	// Unordered says that it takes the first rows of a whole table, or lists values, in no given order.
	Unordered bool
	// ClockKeywords says that it has CURRENT_TIMESTAMP or its kin.
	ClockKeywords bool
	// ClockTexts are its constants that may be read as a time from the clock.
	ClockTexts []ClockText

	// AsksSession says that it may read one of the SessionSettings. Shows, if set, is one that it reads with SHOW.
	AsksSession bool
	Shows       string
	// AsksRole says that it may read the current role, or its rights.
	AsksRole bool
	// Asks are the settings that its results may depend on.
	Asks SettingNames
	// NumbersObjects says that it takes a number for the id of an object.
	NumbersObjects bool

	Values

	header Header
	// lacksOurNames says that the body surely has no name like those of unusedName.
	lacksOurNames bool
	// body is the text that was read.
	body, language string
	// garbled says that the parsers did not take all of it.
	garbled bool
	// passed are the fields among the arguments of CALL.
	passed []Variable
	// ddl, notifies and constraints have the text of those statements.
	ddl, notifies, constraints []string
	// unread is the target of the INSERT that is being walked, if that reads none of its rows.
	unread *pg.RangeVar
	// scalars are the names in the current statement's FROM that may stand for one value, and not a row.
	scalars []string
}

// Step is a statement, or an expression as a SELECT.
type Step struct {
	// SQL is empty if the Targets get values that cannot be known.
	SQL string
	// Names are all the identifiers in SQL.
	Names []string
	// Targets receive the columns of the result.
	Targets []Variable
	// Returned marks the expression of RETURN.
	Returned bool
	// Query marks a statement whose columns get no types from outside, so that a constant among them is text.
	Query bool
}

// Variable is a variable, or a field of one.
type Variable struct{ Name, Field string }

// Name is a name as it was written. Schema may be empty.
type Name struct{ Schema, Name string }

// Table is the name of a table, or of a WITH query. One that is both read and written is listed twice.
type Table struct {
	Name
	Written, Inserted bool
	// Defined says that the name may be no table's, but that of a WITH query, an alias or a call's answer.
	Defined bool
	// Excludes says that its statement is LOCK or has FOR UPDATE, which keep out rows that would refer to this table's.
	Excludes bool
	// Locked says that it is the target of an upsert with a condition, which locks the rows that it leaves as they are.
	Locked bool
	// Deleted says that it is the target of DELETE or MERGE.
	Deleted bool
	// Cascades says that it is the target of TRUNCATE ... CASCADE.
	Cascades bool
	// Conflict is that of an insert's ON CONFLICT, or nil.
	Conflict *Conflict
	// Assigned lists the columns that an update sets.
	Assigned []string
	// Given lists the columns for which an insert surely has values.
	Given []string
	// Insertion says where an insert's values come from.
	Insertion Insertion
}

// Call is a call of a function.
type Call struct {
	Name
	Arguments int
	// Field marks x.name, which is a call only if x has no such field. OfRow adds that x is surely a row.
	Field, OfRow bool
}

// Setting is a setting that code may change, until the end of the transaction if Local.
// Name is empty if the code does not tell which setting it is, or for how long.
type Setting struct {
	Name  string
	Local bool
}

// Header is what PL/pgSQL needs to know of a function besides its body.
type Header struct {
	Name string
	// Arguments has all arguments in order, output ones too. Those without a name are empty.
	Arguments []string
	// Cursors are the positions in Arguments of the refcursors.
	Cursors []int
	// Outputs says that some arguments are results.
	Outputs bool
	// Types has the types of the input arguments, by name and as $1.
	Types map[string]string
	// Done, once it is closed, ends the reading of the body, its Layout and its variants. They are then unreadable.
	Done <-chan struct{}
}

// Abandoned reports whether nobody waits for the code any longer.
func (c *Code) Abandoned() bool {
	select {
	case <-c.header.Done:
		return true
	default:
		return false
	}
}

// Function reads a function's body, and further SQL that a call may run, such as the arguments' defaults.
func Function(h Header, language, body, further string) *Code {
	c := &Code{Variables: map[string][]string{}, Labels: []string{h.Name}, ColumnsWin: language != "plpgsql", header: h, body: body, language: language}
	c.Declared, c.lacksOurNames = map[string][]TypeRef{}, !strings.Contains(strings.ToLower(body), "sluice_")
	switch language {
	case "plpgsql":
		if c.readBlock(h, body) {
			c.findFlows()
		}
	case "sql":
		c.readSQL(body)
	default:
		c.Dynamic = "is written in " + language
	}
	c.add(further)
	return c
}

// Read reads a PL/pgSQL block, statements of SQL, or one expression.
func Read(source string) *Code { return ReadUntil(nil, source) }

// ReadUntil is Read with a Header's Done.
func ReadUntil(done <-chan struct{}, source string) *Code {
	language := "sql"
	if words, _ := Words(source); len(words) > 0 && slices.ContainsFunc([]string{"begin", "declare", "<<", "#"}, words[0].Is) {
		language = "plpgsql"
	} else if _, err := sqltext.Parse(source); err != nil {
		source = "SELECT " + source
	}
	return Function(Header{Done: done}, language, source, "")
}

// Statement returns the tree of one statement, or nil.
func Statement(sql string) *pg.Node {
	if parsed, err := sqltext.Parse(sql); err == nil && len(parsed) == 1 {
		return parsed[0].Stmt
	}
	return nil
}

// SQL reads statements.
func SQL(statements ...string) *Code {
	c := &Code{}
	for _, sql := range statements {
		c.add(sql)
	}
	return c
}

// readSQL reads a body that is kept as text, or one that PostgreSQL has printed as RETURN or BEGIN ATOMIC.
func (c *Code) readSQL(body string) {
	statements, err := sqltext.Parse("CREATE FUNCTION f() " + body)
	if err != nil || statements[0].Stmt.GetCreateFunctionStmt().GetSqlBody() == nil {
		c.addStep(Step{SQL: body, Query: c.header.Name != ""})
		return
	}
	c.addParsed(statements[0].Stmt.GetCreateFunctionStmt().SqlBody)
	for _, s := range statements[1:] {
		c.addParsed(s.Stmt)
	}
}

func (c *Code) addParsed(n *pg.Node) {
	if list := n.GetList(); list != nil || n.Node == nil {
		for _, item := range list.GetItems() {
			c.addParsed(item)
		}
		return
	}
	if r := n.GetReturnStmt(); r != nil {
		n = tree.Node(tree.Query([]*pg.Node{tree.Target("", r.Returnval)}))
	}
	sql, err := tree.Print(n)
	if err != nil {
		c.unreadable(err)
		return
	}
	c.addStatement(n, Step{SQL: sql})
}

// add reads statements whose result goes to the targets.
func (c *Code) add(sql string, targets ...Variable) {
	c.addStep(Step{SQL: sql, Targets: targets})
}

func (c *Code) addStep(step Step) {
	if c.Abandoned() {
		c.unreadable(context.Canceled)
		return
	}
	statements, err := sqltext.Parse(step.SQL)
	if err != nil {
		c.unreadable(err)
	}
	sql := step.SQL
	for _, s := range statements {
		step.SQL = sql[s.StmtLocation:]
		if s.StmtLen > 0 {
			step.SQL = step.SQL[:s.StmtLen]
		}
		c.addStatement(s.Stmt, step)
	}
}

// spoil notes that variables get values that cannot be known.
func (c *Code) spoil(targets ...Variable) { c.Steps = append(c.Steps, Step{Targets: targets}) }

func (c *Code) unreadable(err error) {
	c.garbled = true
	if c.Dynamic == "" && strings.HasPrefix(err.Error(), "syntax error") {
		c.Syntax = err.Error()
	}
	c.mayDoAnything("cannot be read: " + err.Error())
}

func (c *Code) mayDoAnything(why string) { c.Dynamic = cmp.Or(c.Dynamic, why) }

// Changes reports whether a trigger may return its row with another value in a column.
func (c *Code) Changes(column string) bool {
	return c.Dynamic != "" || c.Variables["new"] != nil || c.Variables["old"] != nil || slices.ContainsFunc(c.Steps, func(s Step) bool {
		return s.Returned && !returnsOwnRow(s) || slices.ContainsFunc(s.Targets, func(v Variable) bool {
			return (v.Name == "new" || v.Name == "old") && (v.Field == "" || v.Field == column)
		})
	})
}

// WithOutputs returns the code as it is if a procedure that it calls has output arguments, and so may assign to the fields that it is given.
func (c *Code) WithOutputs() *Code {
	with := *c
	with.Steps = append(slices.Clip(c.Steps), Step{Targets: c.passed})
	return &with
}

// Skips reports whether a trigger may return NULL, and so leave its row as it is. A DELETE has no NEW.
func (c *Code) Skips(deletes bool) bool {
	return c.Dynamic != "" || c.Variables["new"] != nil || c.Variables["old"] != nil || slices.ContainsFunc(c.Steps, func(s Step) bool {
		if words, _ := Words(s.SQL); s.Returned && len(words) > 1 { // the parser ends every body with a bare RETURN
			has := func(word string) bool { return slices.ContainsFunc(words, func(w Word) bool { return w.Is(word) }) }
			return !returnsOwnRow(s) || !has("old") && (deletes || !has("new"))
		}
		return slices.Contains(s.Targets, Variable{Name: "new"}) || slices.Contains(s.Targets, Variable{Name: "old"})
	})
}

// returnsOwnRow reports whether a trigger's RETURN gives NEW, OLD or NULL, or COALESCE of them.
func returnsOwnRow(s Step) bool {
	words, _ := Words(s.SQL)
	return !slices.ContainsFunc(words, func(w Word) bool {
		return !slices.ContainsFunc([]string{"select", "new", "old", "null", "coalesce", "(", ",", ")"}, w.Is)
	})
}
