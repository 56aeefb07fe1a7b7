package calls

import (
	"fmt"
	"math"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// Answer turns a statement's result into a SELECT of constants, with as much of it as the code wants.
type Answer struct {
	Want routine.Want
	// Command is the statement's. HasRows says that it returns any, with these Columns.
	Command string
	HasRows bool
	Columns []plan.Column
	// Declarations, unless nil, is the row of DeclarationsSQL.
	Declarations [][]byte

	// values has those of each column, for the rows that are kept.
	values [][][]byte
	kept   int
	// formats and codecs are set by ChooseFormats.
	formats pgwire.Formats
	codecs  *pgtype.Map
}

// Wants reports whether the code would look at another row.
func (a *Answer) Wants() bool { return a.kept < a.limit() }

// Reads reports whether the statement would still be running, for PostgreSQL stops a query that has given enough.
func (a *Answer) Reads() bool {
	return a.Wants() || a.Command != "SELECT" || a.Want == routine.WantCount
}

func (a *Answer) limit() int {
	switch a.Want {
	case routine.WantRows, routine.WantReturned, routine.WantExecuted, routine.WantLoop, routine.WantCursor, routine.WantLocks,
		routine.WantHandedOn, routine.WantEach, routine.WantUnfetched:
		return math.MaxInt
	case routine.WantStrict, routine.WantValue:
		return 2
	case routine.WantFirst, routine.WantInto:
		return 1
	}
	return 0
}

// Add keeps a copy of a row that is wanted.
func (a *Answer) Add(row [][]byte) error {
	if len(row) < len(a.Columns) {
		return sqlerr.New("XX000", "a shard has answered a call with %d of its %d columns", len(row), len(a.Columns))
	}
	if a.kept++; a.values == nil {
		a.values = make([][][]byte, len(a.Columns))
	}
	for i := range a.values {
		value, err := a.spell(i, row[i])
		if err != nil {
			return err
		}
		a.values[i] = append(a.values[i], value)
	}
	return nil
}

// SQL returns the SELECT, or the error that PL/pgSQL has for such a result. Count is that of the statement's tag.
func (a *Answer) SQL(cat *catalog.Catalog, count int64) (string, error) {
	if err := a.misuse(count); err != nil {
		return "", err
	}
	switch {
	case a.limit() == 0:
		return countOnly(count), nil
	case len(a.Columns) == 0:
		return countOnly(int64(a.kept)), nil
	}
	var items, arrays, names []string
	for i, c := range a.Columns {
		cast, err := castTo(cat, c.Type)
		if err != nil {
			return "", err
		}
		value := "NULL"
		if a.kept > 1 {
			value = fmt.Sprintf("sluice_rows.c%d", i)
			arrays, names = append(arrays, "pg_catalog.unnest("+sqltext.Literal(sqltext.Array(a.values[i]))+"::pg_catalog.text[])"), append(names, fmt.Sprintf("c%d", i))
		} else if a.kept == 1 && a.values[i][0] != nil {
			value = sqltext.Literal(string(a.values[i][0]))
		}
		if a.Want == routine.WantValue {
			c.Name = "value"
		}
		items = append(items, a.declared(cat, i, value+cast)+" AS "+sqltext.Quote(c.Name))
	}
	switch sql := "SELECT " + strings.Join(items, ", "); a.kept {
	case 0:
		return sql + " WHERE false", nil
	case 1:
		return sql, nil
	default:
		return fmt.Sprintf("%s FROM ROWS FROM (%s) AS sluice_rows (%s)", sql, strings.Join(arrays, ", "), strings.Join(names, ", ")), nil
	}
}

func (a *Answer) misuse(count int64) error {
	var e *sqlerr.Error
	switch {
	case a.Command == "CALL" && a.HasRows && a.limit() > 0 && a.kept != 1:
		e = sqlerr.New(sqlerr.CodeInternal, "a procedure's output arguments are missing")
	case a.Want == routine.WantNothing && a.HasRows:
		if e = sqlerr.New("42601", "query has no destination for result data"); a.Command == "SELECT" {
			e.Hint = "If you want to discard the results of a SELECT, use PERFORM instead."
		}
	case a.limit() > 0 && !a.HasRows:
		e = sqlerr.New("42601", "INTO used with a command that cannot return data")
	case a.Want == routine.WantInto && a.Command != "SELECT" && count > 1:
		e = sqlerr.New("P0003", "query returned more than one row")
		e.Hint = "Make sure the query returns a single row, or use LIMIT 1."
	case a.Want == routine.WantValue && len(a.Columns) != 1:
		e = sqlerr.New("42601", "query returned %d columns", len(a.Columns))
	case a.Want == routine.WantValue && a.kept > 1:
		e = sqlerr.New("21000", "query returned more than one row")
	default:
		return nil
	}
	return e
}

// CheckScript comes before the first of a call's several statements runs.
func CheckScript(want routine.Want, sql string) error {
	if _, err := sqltext.Parse(sql); err != nil {
		return err
	}
	switch want {
	case routine.WantCount, routine.WantStrict, routine.WantExecuted:
		return nil
	case routine.WantReturned:
		return sqlerr.Unsupported("Give each its own EXECUTE.", "across shards, RETURN QUERY takes one statement")
	}
	return sqlerr.New("42P11", "cannot open multi-query plan as cursor")
}

func countOnly(count int64) string {
	if count == 1 {
		return "SELECT"
	}
	return fmt.Sprintf("SELECT FROM pg_catalog.generate_series(1, %d)", count)
}

const voidOID = 2278

func castTo(cat *catalog.Catalog, oid uint32) (string, error) {
	name := cat.TypeName(oid)
	if oid == voidOID {
		name.Name = "void"
	}
	if name.Name == "" {
		return "", ErrAnonymous
	}
	return "::" + name.String(), nil
}

// ErrAnonymous is for a value whose type cannot be read back from text.
var ErrAnonymous = sqlerr.Unsupported("Use its fields one by one, or give it a declared row type.", "stored code cannot pass an anonymous record between shards")
