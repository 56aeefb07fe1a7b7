package session

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// assignmentsSQL takes arrays of the types of arguments, of their parameters, and of those without domains. For each it gives whether
// PostgreSQL would assign the one to the other, whether the binary form means the same on every shard, and the types' names.
const assignmentsSQL = `
	WITH RECURSIVE given AS (
		SELECT * FROM ROWS FROM (pg_catalog.unnest($1::pg_catalog.oid[]), pg_catalog.unnest($2::pg_catalog.oid[]), pg_catalog.unnest($3::pg_catalog.oid[]))
		WITH ORDINALITY AS given (source, target, bare, n)
	), pair AS (
		SELECT source, target, n FROM given
		UNION
		SELECT CASE WHEN s.typtype = 'd' THEN s.typbasetype WHEN t.typtype = 'd' THEN source ELSE s.typelem END,
		       CASE WHEN s.typtype = 'd' THEN target WHEN t.typtype = 'd' THEN t.typbasetype ELSE t.typelem END, n
		FROM pair JOIN pg_catalog.pg_type s ON s.oid = source JOIN pg_catalog.pg_type t ON t.oid = target
		WHERE 'd' IN (s.typtype, t.typtype) OR s.typcategory = 'A' AND t.typcategory = 'A'
	)
	SELECT EXISTS (
			SELECT FROM pair JOIN pg_catalog.pg_type s ON s.oid = source JOIN pg_catalog.pg_type t ON t.oid = target
			LEFT JOIN pg_catalog.pg_cast ON castsource = source AND casttarget = target
			WHERE n = given.n AND 'd' NOT IN (s.typtype, t.typtype) AND (source = target OR s.typname = 'unknown'
				OR coalesce(castcontext <> 'e', t.typcategory = 'S' OR t.typcategory = 'C' AND s.typcategory IN ('C', 'P')))),
		NOT EXISTS (
			SELECT FROM pg_catalog.pg_type t, pg_catalog.pg_type part
			WHERE t.oid = bare AND part.oid IN (t.oid, t.typelem) AND part.typsend::pg_catalog.text ~ '^(-|reg)'),
		pg_catalog.format_type(source, NULL), pg_catalog.format_type(target, NULL), pg_catalog.format_type(bare, -1)
	FROM given ORDER BY n`

// resolve turns a portal for EXECUTE into one for the statement that it names.
func (s *session) resolve(p *portal, e *plan.Execute) error {
	target, err := s.findStatement([]byte(e.Name))
	if err != nil {
		return err
	}
	if _, nested := target.plan.Statement.(*plan.Execute); nested {
		return sqlerr.Unsupported("Name the statement that it runs.", "EXECUTE cannot run another EXECUTE")
	}
	if len(e.Args) != len(target.params) {
		wrong := sqlerr.New(codeSyntax, `wrong number of parameters for prepared statement "%s"`, e.Name)
		wrong.Detail = fmt.Sprintf("Expected %d parameters but got %d.", len(target.params), len(e.Args))
		return wrong
	}
	if err := s.reuse(target); err != nil {
		return withoutPosition(err)
	}
	p.whole = true
	if values, ok := constants(e.Args, target.params); ok {
		p.statement, p.bind = target, textBind(values, p.formats)
		return nil
	}
	if err := s.runQueue(); err != nil {
		return err
	}
	s.startStatement(p.statement.text, s.executed)
	s.work.speakFor(p)
	if err := s.fixTypes(target); err != nil {
		return withoutPosition(err)
	}
	casts, formats, err := s.assignments(p.statement, e.Args, target.params)
	if err != nil {
		return err
	}
	arguments, err := s.evaluate(casts, formats)
	if err != nil {
		return withoutPosition(err)
	}
	p.statement, p.bind = target, pgwire.AppendFormats(arguments, p.formats)
	return nil
}

// constants returns the arguments as text, if their parameters' types read that text as PostgreSQL would assign them.
func constants(args []plan.Expression, types []uint32) ([][]byte, bool) {
	values := make([][]byte, len(args))
	for i, arg := range args {
		v := arg.Value
		switch {
		case v == nil || v.Param > 0:
			return nil, false
		case v.Null:
		case v.Type == 0 || v.Type == types[i] || v.Type == pgtype.Int4OID && (types[i] == pgtype.Int8OID || types[i] == pgtype.NumericOID):
			values[i] = append([]byte{}, v.Text...)
		default:
			return nil, false
		}
	}
	return values, true
}

// evaluate has a shard compute the arguments of an EXECUTE. It returns the start of a Bind, with their formats and values.
// They travel in binary where they can, since text does not always read back: a time zone's abbreviation may name another.
func (s *session) evaluate(casts []string, formats pgwire.Formats) ([]byte, error) {
	messages, err := s.collect("SELECT "+strings.Join(casts, ", "), nil, textBind(nil, formats))
	if err != nil {
		return nil, err
	}
	rows, err := pgwire.Rows(messages)
	if err != nil {
		return nil, err
	}
	if len(rows) != 1 {
		return nil, sqlerr.New(sqlerr.CodeUnsupported, "set-returning functions are not allowed in EXECUTE parameters")
	}
	return pgwire.AppendValues(pgwire.AppendFormats(nil, formats), rows[0]), nil
}

// assignments returns each argument cast to its parameter's type, and the format to fetch it in.
// Where an assignment is allowed, it does the same as a cast to the type with no size. A cast to
// a domain would cut a long value short, so domains are left to the Bind, which checks them as an assignment does.
func (s *session) assignments(execute *statement, args []plan.Expression, types []uint32) (casts []string, formats pgwire.Formats, err error) {
	sources, err := s.argumentTypes(args)
	if err != nil {
		return nil, nil, withoutPosition(err)
	}
	bare, brackets := make([]uint32, len(types)), make([]string, len(types))
	for i, oid := range types {
		bare[i], brackets[i] = withoutDomains(s.env.Catalog, oid)
	}
	bind := pgwire.TextBind(oidArray(sources), oidArray(types), oidArray(bare))
	shard := anyShard
	if slices.ContainsFunc(slices.Concat(sources, types), func(oid uint32) bool { return oid >= catalog.FirstUserOID }) {
		shard = 0 // the others have ids of their own for such types
	}
	messages, err := s.ask(shard, s.settings.Current, shardwire.Statement{SQL: assignmentsSQL, Bind: bind, Access: shardwire.Harmless})
	if err != nil {
		return nil, nil, err
	}
	rows, err := pgwire.Rows(messages)
	for i, row := range rows {
		assignable, inBinary, source, target, unsized := row[0][0] == 't', row[1][0] == 't', row[2], row[3], row[4]
		if !assignable {
			e := sqlerr.New("42804", "parameter $%d of type %s cannot be coerced to the expected type %s", i+1, source, target)
			e.Hint = "You will need to rewrite or cast the expression."
			e.Position = argumentPosition(execute.text, args[:i+1])
			return nil, nil, execute.locate(e)
		}
		casts = append(casts, "("+args[i].SQL+"\n)::"+string(unsized)+brackets[i])
		formats = pgwire.AppendFormat(formats, inBinary)
	}
	return casts, formats, err
}

// withoutDomains returns the type beneath a domain, or beneath an array of one and then with "[]".
func withoutDomains(cat *catalog.Catalog, oid uint32) (bare uint32, brackets string) {
	for t := cat.TypeByOID(oid); t != nil && (t.Kind == catalog.Domain || t.Kind == catalog.Array); t = cat.TypeByOID(oid) {
		if oid = t.Element; t.Kind == catalog.Array {
			brackets = "[]"
		}
	}
	return oid, brackets
}

// argumentPosition returns the place of the last of an EXECUTE's first arguments, as errors give it.
func argumentPosition(text string, args []plan.Expression) int32 {
	start, end := 0, strings.IndexByte(text, '(')
	for _, arg := range args {
		start = end + strings.Index(text[end:], arg.SQL)
		end = start + len(arg.SQL)
	}
	return int32(utf8.RuneCountInString(text[:start]) + 1)
}

func (s *session) argumentTypes(args []plan.Expression) (types []uint32, err error) {
	list := make([]string, len(args))
	for i, arg := range args {
		list[i] = "(" + arg.SQL + "\n)"
	}
	probe, err := s.newStatement("SELECT "+strings.Join(list, ", "), "", nil, nil)
	if err == nil {
		err = s.describeFirst(probe)
	}
	if err != nil {
		return nil, err
	}
	for i, column := range columns(probe.row) {
		if v := args[i].Value; v != nil && v.Type == 0 { // a SELECT takes a quoted literal for text
			column.DataTypeOID = pgtype.UnknownOID
		}
		types = append(types, column.DataTypeOID)
	}
	return types, nil
}

func oidArray(oids []uint32) string {
	items := make([]string, len(oids))
	for i, oid := range oids {
		items[i] = strconv.FormatUint(uint64(oid), 10)
	}
	return "{" + strings.Join(items, ",") + "}"
}
