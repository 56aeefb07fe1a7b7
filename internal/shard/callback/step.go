package callback

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// Context is what a statement would have got from its backend.
type Context struct {
	// Role and Settings are the session's, and Clock is the argument of sluice.set_clock.
	Role     string
	Settings shardwire.Settings
	Clock    string
	Token    []byte
}

// order is what pg_sluice.serve obeys.
type order struct {
	Kind string
	shardwire.Reply
	Height int
	Told   string `json:",omitempty"`

	// The rest is for a step, whose SQL is a format that takes the names of Types. Those and Settings are arrays as text.
	Types, Settings, Role, Prepares string `json:",omitempty"`
	Form                            form   `json:",omitempty"`
	Path                            string
	Token                           []byte     `json:",omitempty"`
	Hidden                          [][]string `json:",omitempty"`
	Depth, Triggers, Room           int
	Cued                            bool
	Posting                         shardwire.Posting
}

// form is what a step gives: a count, rows as text or in both formats, or the names and types of its columns.
type form string

const (
	counted    form = "count"
	textRows   form = "text"
	binaryRows form = "binary"
	shape      form = "shape"
	// anyRows is textRows if the statement turns out to have any, and else counted.
	anyRows form = "any"
)

// outcome is the result of pg_sluice.step.
type outcome struct {
	Count      int64
	Texts      []string
	Binaries   [][]byte
	Parameters []uint32
}

// step is a statement that PL/pgSQL runs with EXECUTE.
type step struct {
	order   order
	mayCall bool
	// appendReplies adds what the protocol would have given, but for the tag.
	appendReplies func([]byte, *outcome) (replies []byte, tag string, err error)
}

func stepsOf(s *shardwire.Statement, in Context) ([]*step, error) {
	o := orderFor(s, in)
	if s.Options&shardwire.Describe != 0 {
		return describing(s, o)
	}
	values, results, err := readBind(s)
	if err != nil {
		return nil, err
	}
	verb, hasRows := classify(s.SQL)
	if verb == "COPY" || s.Options&shardwire.WithRowDescription != 0 {
		return nil, sqlerr.Unsupported("Send it from the client.", "this statement cannot run across shards in stored code")
	}
	switch o.SQL = o.withConstants(s.SQL, values, s.ParamTypes, s.IsCalled()); {
	case verb == "CALL":
		o.Form = anyRows
	case !hasRows:
		o.Form = counted
	case slices.Contains(results, 1):
		o.Form = binaryRows
	default:
		o.Form = textRows
	}
	return []*step{{o, s.MayCall(), func(b []byte, got *outcome) ([]byte, string, error) {
		b, err := appendRows(b, got, results)
		return b, tagOf(verb, max(got.Count, int64(len(got.Texts)))), err
	}}}, nil
}

func orderFor(s *shardwire.Statement, in Context) order {
	n := cmp.Or(s.Nesting, &shardwire.Nesting{})
	o := order{Kind: "step", Role: cmp.Or(n.Caller.Get("role"), in.Settings.Get("role"), in.Role), Cued: n.Cued, Posting: n.Posting, Triggers: n.Triggers, Room: shardwire.MaxAnswer, Types: typeList(s.ParamTypes)}
	var found bool
	if o.Path, found = n.Caller.Lookup("search_path"); !found {
		o.Path = cmp.Or(in.Settings.Get("search_path"), "public")
	}
	var settings [][]byte
	for list := strings.Split(string(n.Caller), "\x00"); len(list) > 1; list = list[2:] {
		if list[0] != "role" && list[0] != "search_path" {
			settings = append(settings, []byte(list[0]), []byte(list[1]))
		}
	}
	if o.Told, o.Settings = in.Clock, sqltext.Array(settings); s.Options&shardwire.Privileged != 0 {
		o.Token = in.Token
	}
	return o
}

func typeList(types []uint32) string {
	return "{" + strings.ReplaceAll(strings.Trim(fmt.Sprint(types), "[]"), " ", ",") + "}"
}

var errBind = sqlerr.New(sqlerr.CodeInternal, "a step's parameters cannot be spelled as constants")

// value is a parameter as text. IsTexts says that it is an array of text, as gathered rows are.
type value struct {
	text    []byte
	isTexts bool
}

func readBind(s *shardwire.Statement) (values []value, results pgwire.Formats, err error) {
	if len(s.Bind) == 0 {
		return nil, nil, nil
	}
	formats, rest, hasFormats := pgwire.CutFormats(s.Bind)
	sent, rest, hasValues := pgwire.CutValues(nil, rest)
	results, _, ok := pgwire.CutFormats(rest)
	ok = ok && hasFormats && hasValues
	for i := 0; ok && i < len(sent); i++ {
		v, oid := value{text: sent[i]}, typeAt(s.ParamTypes, i)
		if v.isTexts = oid == pgtype.TextArrayOID; formats.Binary(i) && v.text != nil {
			v.isTexts = elementType(v.text, oid) == pgtype.TextOID
			v.text, ok = spell(v.text, oid)
		}
		values = append(values, v)
	}
	if !ok {
		return nil, nil, errBind
	}
	return values, results, nil
}

func typeAt(types []uint32, i int) uint32 {
	if i < len(types) {
		return types[i]
	}
	return 0
}

// spell covers the types that a gateway's own parameters have in binary format. Its arrays name none.
func spell(value []byte, oid uint32) (text []byte, ok bool) {
	const arrayHeaderSize = 20
	switch oid {
	case pgtype.TextOID:
		return value, true
	case pgtype.ByteaOID:
		return hex.AppendEncode([]byte(`\x`), value), true
	}
	element := elementType(value, oid)
	if element != pgtype.TextOID && element != pgtype.ByteaOID {
		return nil, false
	}
	var elements [][]byte
	for rest := value[min(len(value), arrayHeaderSize):]; len(rest) > 0; {
		if text, rest, ok = pgwire.CutValue(rest); !ok {
			return nil, false
		}
		if text != nil {
			text, _ = spell(text, element)
		}
		elements = append(elements, text)
	}
	return []byte(sqltext.Array(elements)), true
}

// elementType returns that of an array in binary format, or zero if a value is none.
func elementType(value []byte, oid uint32) uint32 {
	const at = 8
	if oid == pgtype.TextOID || oid == pgtype.ByteaOID || len(value) < at+4 {
		return 0
	}
	return binary.BigEndian.Uint32(value[at:])
}

// hidingPlaces is how many parameters of pg_sluice.stepper share a step's hidden values. Each use of one copies it whole,
// so only the first maxHidden values that are no gathered rows are hidden. A call has fewer variables, since they are the fields of a row.
const (
	hidingPlaces = 8
	maxHidden    = 2000
)

// quietly keeps a constant from looking like the start of a frame in an error's context.
var quietly = strings.NewReplacer(`"`, `\x22`, "%", "%%")

// unsampled are the types that PL/pgSQL cannot read a value as: none, unknown, cstring, void and anonymous rows.
var unsampled = []uint32{0, pgtype.UnknownOID, 2275, 2278, pgtype.RecordOID, pgtype.RecordArrayOID}

// withConstants returns a step's format. Code that the step runs can read its text, in PG_CONTEXT and pg_cursors. So gathered rows,
// which a view or policy may hide, stay parameters. So do a call's variables, and the token, which follows those with values.
func (o *order) withConstants(sql string, values []value, types []uint32, called bool) string {
	constants := make([]string, len(values))
	var sizes [hidingPlaces]int
	hide := func(text []byte) string {
		at := slices.Index(sizes[:], slices.Min(sizes[:]))
		if sizes[at] += len(text) + 1; at == len(o.Hidden) {
			o.Hidden = append(o.Hidden, nil)
		}
		o.Hidden[at] = append(o.Hidden[at], string(text))
		return fmt.Sprintf("$%d, %d", at+2, len(o.Hidden[at])-1)
	}
	for i, v := range values {
		switch {
		case v.text == nil:
			constants[i] = "NULL"
		case v.isTexts:
			constants[i] = "sluice.step_array(" + hide(v.text) + ")"
		case called && i < maxHidden && !slices.Contains(unsampled, typeAt(types, i)):
			// The sample of a domain has its base type, and is not checked.
			constants[i] = "sluice.step_value(" + hide(v.text) + ", CASE WHEN false THEN NULL::" + typeName(i) + " END)"
		default:
			constants[i] = quietly.Replace(sqltext.Literal(string(v.text)))
		}
		if typeAt(types, i) != 0 {
			constants[i] += "::" + typeName(i)
		}
	}
	return sqltext.ReplaceParams(escapeFormat(sql), func(n int) string {
		if n < 1 || n > len(values) {
			return "($1)"
		}
		return "(" + constants[n-1] + ")"
	})
}

// withDeclarations gives a call's parameters the modifiers and collations of their variables.
func withDeclarations(sql string, declarations []string) string {
	return sqltext.ReplaceParams(sql, func(n int) string {
		switch parameter := "$" + strconv.Itoa(n); {
		case n < 1 || n > len(declarations) || declarations[n-1] == "":
			return parameter
		case strings.Contains(declarations[n-1], " COLLATE "): // a subquery makes it implicit, as a variable's is
			return "(SELECT " + parameter + declarations[n-1] + ")"
		default:
			return "(" + parameter + declarations[n-1] + ")"
		}
	})
}

func escapeFormat(text string) string { return strings.ReplaceAll(text, "%", "%%") }
func typeName(i int) string           { return "%" + strconv.Itoa(i+1) + "$s" }

var (
	writeVerbs = []string{"INSERT", "UPDATE", "DELETE", "MERGE"}
	queryVerbs = []string{"SELECT", "VALUES", "TABLE", "("}
)

// classify returns a statement's verb, which comes first or right after the queries of WITH.
func classify(sql string) (verb string, hasRows bool) {
	depth, mayBegin := 0, true
	for t := sqltext.Scan(sql, 0); t.Kind != sqltext.End; t = sqltext.Scan(sql, t.End) {
		word := sql[t.Start:t.End]
		if depth == 0 && t.Kind == sqltext.Word {
			word = strings.ToUpper(word)
		}
		switch {
		case depth > 0:
		case slices.Contains(writeVerbs, verb):
			if word == "RETURNING" && sql[t.Start-1] != '.' {
				return verb, true
			}
		case mayBegin && slices.Contains(queryVerbs, word):
			return "SELECT", true
		case verb == "" || mayBegin && slices.Contains(writeVerbs, word):
			if verb = word; verb != "WITH" && !slices.Contains(writeVerbs, verb) {
				return verb, verb == "FETCH" || verb == "EXPLAIN" || verb == "SHOW"
			}
		}
		if mayBegin = word == ")"; mayBegin {
			depth--
		} else if word == "(" {
			depth++
		}
	}
	if verb == "WITH" { // its last query has SEARCH or CYCLE
		return "SELECT", true
	}
	return verb, false
}

func tagOf(verb string, count int64) string {
	switch verb {
	case "INSERT":
		verb += " 0"
	case "SELECT", "UPDATE", "DELETE", "MERGE", "FETCH":
	default:
		return verb
	}
	return verb + " " + strconv.FormatInt(count, 10)
}
