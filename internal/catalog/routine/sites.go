package routine

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// Site is a statement or an expression that a call back to the gateway can stand in for.
type Site struct {
	// Code is what the site holds by itself.
	Code *Code
	// Opens says that it is the query of a cursor, whose rows may never be fetched.
	Opens bool
	// Loops says that it is the query of a loop.
	Loops bool
	// For that, Body counts the sites within the loop, which come just before. Leaves says that the loop may end early.
	Body   int
	Leaves bool
	// OfCursor says that the loop was one over a declared cursor, which fetches no rows ahead.
	OfCursor bool

	kind siteKind
	want Want
	// sql is a statement or, for EXECUTE, the expression that gives one. Using then has the parameters.
	sql, using string
	dynamic    bool
	// into is the INTO clause of a statement.
	into string
	// names are the variables in scope, and labels the names that may qualify one.
	names, labels []string
	// The site is the text of span. That of a value lies within the statement or declaration of around.
	span, around span

	// Each change of the schema goes through all sites again, so what depends on their text alone is kept.
	statement     func() *pg.Node
	insertsOneRow func() bool
}

type siteKind byte

const (
	statementSite siteKind = iota
	// A querySite follows FOR ... IN, RETURN QUERY or OPEN ... FOR.
	querySite
	conditionSite
	valueSite
	defaultSite
	// The statements of an SQL function are sqlSites, but for the last.
	sqlSite
	resultSite
)

// span is some bytes of a body.
type span struct{ start, end int }

// handled is a block with an EXCEPTION clause. Its statements begin at a position, within depth blocks.
type handled struct{ at, depth int }

// Layout is where a body can be given calls.
type Layout struct {
	Sites []Site

	code   *Code
	blocks []handled
	loops  []queryLoop
	// whole is the outermost block.
	whole span
	// counts says that the body may ask how many rows a statement has touched.
	counts bool

	mu       sync.Mutex
	variants map[[2]string]*Code
}

// Layout returns nil for code that is not kept as text, or could not be read.
func (c *Code) Layout(trigger bool) *Layout {
	if c.garbled || c.language != "plpgsql" && c.language != "sql" {
		return nil
	}
	r := c.newSiteReader()
	if c.language == "sql" {
		r.sqlBody()
	} else {
		r.plpgsqlBody(trigger)
	}
	if edits := r.unbound(); edits != nil {
		return Function(c.header, c.language, applied(c.body, edits), "").Layout(trigger)
	}
	for i := range r.layout.Sites {
		if c.Abandoned() {
			return nil
		}
		s := &r.layout.Sites[i]
		if s.Code = SQL(s.sql); s.dynamic {
			s.Code = &Code{Dynamic: runTimeSQL}
		}
		s.Code.CatchesDuplicates, s.Code.CatchesOrphans = c.CatchesDuplicates, c.CatchesOrphans
		s.statement, s.insertsOneRow = parsedOnce(s.sql), sync.OnceValue(s.findOneRowInsert)
	}
	body := strings.ToLower(c.body)
	r.layout.counts = strings.Contains(body, "found") || strings.Contains(body, "row_count")
	return r.layout
}

// parsedOnce gives a new Statement at each call. It keeps the tree encoded, which is small, and several times quicker to read than SQL.
func parsedOnce(sql string) func() *pg.Node {
	encoded := sync.OnceValues(func() ([]byte, error) { return proto.Marshal(Statement(sql)) })
	return func() *pg.Node {
		n := new(pg.Node)
		if b, err := encoded(); err != nil || len(b) == 0 || proto.Unmarshal(b, n) != nil {
			return nil
		}
		return n
	}
}

// Targets returns the variables that get the values of a site.
func (l *Layout) Targets(site int) (targets []Target) {
	at := l.Sites[site].span
	for _, f := range l.code.Flows {
		if f.Kind == Loop {
			f.end = f.inner
		}
		if f.start <= at.start && at.end <= f.end {
			targets = append(targets, f.Targets...)
		}
	}
	return targets
}

// siteReader follows PL/pgSQL's grammar through a body that its parser has accepted.
// Each method takes the first word of what it reads, and returns the word after that.
type siteReader struct {
	flowReader
	layout *Layout
	// declared has all cursors that have a query, and cursors those in scope.
	declared *[]*boundCursor
	cursors  map[string]*boundCursor
	// names, labels and depth are those of the place, and first is the first word of its statement. A method changes only its own copy.
	names, labels []string
	depth, first  int
}

func (c *Code) newSiteReader() siteReader {
	words, _ := Words(c.body)
	return siteReader{flowReader: flowReader{Code: c, words: words}, layout: &Layout{code: c}, declared: new([]*boundCursor), cursors: map[string]*boundCursor{}}
}

func (r siteReader) with(names ...string) siteReader {
	r.names = append(slices.Clip(r.names), names...)
	return r
}

func (r siteReader) labelled(label string) siteReader {
	r.labels = append(slices.Clip(r.labels), label)
	return r
}

func (r siteReader) spanOf(i, end int) span {
	return span{r.at(i).Start, r.at(min(end, len(r.words)) - 1).End}
}

func (r siteReader) addSite(s Site, i, end int) {
	if i < end {
		s.names, s.labels, s.span = r.names, r.labels, r.spanOf(i, end)
		r.layout.Sites = append(r.layout.Sites, s)
	}
}

func (r siteReader) sqlBody() {
	r = r.labelled(r.header.Name)
	for name := range r.header.Types {
		r = r.with(name)
	}
	for statement := range sqltext.Split(r.body).All {
		words, _ := Words(statement.Text)
		if words = slices.DeleteFunc(words, func(w Word) bool { return w.Is(";") }); len(words) > 0 {
			at := span{statement.Offset + words[0].Start, statement.Offset + words[len(words)-1].End}
			r.layout.Sites = append(r.layout.Sites, Site{kind: sqlSite, want: WantCount, sql: r.body[at.start:at.end], names: r.names, labels: r.labels, span: at})
		}
	}
	if n := len(r.layout.Sites); n > 0 {
		r.layout.Sites[n-1].kind = resultSite
	}
}

func (r siteReader) plpgsqlBody(trigger bool) {
	if r = r.labelled(r.header.Name).with("found").with(r.header.Arguments...); trigger {
		r = r.with("new", "old").with(triggerVariables...)
	}
	i := 0
	for r.is(i, "#") {
		i += 3
	}
	r.layout.whole = r.spanOf(i, r.anyStatement(i)-1)
}

func (r siteReader) statements(i int) int {
	for i < len(r.words) && (!r.is(i, "end", "else", "elsif", "elseif", "when", "exception") || r.assigns(i)) {
		i = r.anyStatement(i)
	}
	return i
}

func (r siteReader) assigns(i int) bool {
	_, after := r.target(i)
	return r.is(after, ":=", "=")
}

func (r siteReader) anyStatement(first int) int {
	i, earlier := first, len(r.layout.Sites)
	if r.first = first; r.is(i, "<<") {
		r, i = r.labelled(r.at(i+1).Text), i+3
	}
	end := r.find(r.unlabelled(i), ";")
	for n := earlier; n < len(r.layout.Sites); n++ {
		if s := &r.layout.Sites[n]; s.around == (span{}) {
			s.around = r.spanOf(first, end)
		}
	}
	return end + 1
}

// unlabelled returns any word from which the next semicolon ends the statement.
func (r siteReader) unlabelled(i int) int {
	switch {
	case r.assigns(i):
		_, after := r.target(i)
		return r.value(valueSite, after+1, ";")
	case r.is(i, "declare", "begin"):
		return r.block(i)
	case r.is(i, "if"):
		return r.branches(i, conditionSite)
	case r.is(i, "case") && r.is(i+1, "when"):
		return r.branches(i+1, conditionSite)
	case r.is(i, "case"):
		return r.branches(r.value(valueSite, i+1, "when"), valueSite)
	case r.is(i, "loop"):
		return r.statements(i + 1)
	case r.is(i, "while"):
		return r.statements(r.value(conditionSite, i+1, "loop") + 1)
	case r.is(i, "foreach"):
		return r.statements(r.value(valueSite, r.find(i, "in")+2, "loop") + 1)
	case r.is(i, "for"):
		return r.forLoop(i)
	}
	r.simple(i, r.find(i, ";"))
	return i
}

// value reads an expression up to one of some keywords.
func (r siteReader) value(kind siteKind, i int, until ...string) int {
	end := r.find(i, until...)
	r.addSite(Site{kind: kind, want: WantValue, sql: "SELECT " + r.text(i, end)}, i, end)
	return end
}

func (r siteReader) block(i int) int {
	for i < len(r.words) && !r.is(i, "begin") {
		if r.is(i, "declare") {
			i++
			continue
		}
		end := r.find(i, ";")
		if sign := r.find(i+1, ":=", "=", "default", "cursor", ";"); r.is(sign, "cursor") {
			r = r.declareCursor(i, sign, end)
		} else if sign < end {
			r.addSite(Site{kind: defaultSite, want: WantValue, sql: "SELECT " + r.text(sign+1, end), around: r.spanOf(i, end)}, sign+1, end)
		}
		r, i = r.with(r.at(i).Text), end+1
	}
	r.depth++
	begin := handled{r.at(i).End, r.depth}
	if i = r.statements(i + 1); r.is(i, "exception") {
		r.layout.blocks = append(r.layout.blocks, begin)
		for i++; r.is(i, "when"); {
			i = r.with("sqlstate", "sqlerrm").statements(r.find(i, "then") + 1)
		}
	}
	return i
}

// branches reads those of IF or CASE. The lists of a simple CASE are no sites, since PostgreSQL may not come to them.
func (r siteReader) branches(i int, tests siteKind) int {
	for r.is(i, "if", "elsif", "elseif", "when") {
		if tests == conditionSite {
			r.value(conditionSite, i+1, "then")
		}
		i = r.statements(r.find(i, "then") + 1)
	}
	if r.is(i, "else") {
		i = r.statements(i + 1)
	}
	return i
}

func (r siteReader) forLoop(i int) int {
	source := r.find(i, "in") + 1
	loop := r.find(source, "loop")
	earlier := len(r.layout.Sites)
	end := r.with(r.at(i + 1).Text).statements(loop + 1)
	switch {
	case r.find(source, "..", "loop") < loop:
		if r.is(source, "reverse") {
			source++
		}
		for source < loop {
			source = r.value(valueSite, source, "..", "by", "loop") + 1
		}
	case r.is(source, "execute") || Statement(r.text(source, loop)) != nil:
		r.layout.loops = append(r.layout.loops, queryLoop{r.first, i, source, loop, r.find(end, ";"), (&Site{names: r.names}).declared("found") > 1})
		r.query(Site{Loops: true, Body: len(r.layout.Sites) - earlier, Leaves: r.mayLeave(loop, end), OfCursor: strings.HasSuffix(r.body[:r.at(source).Start], cursorMark)}, source, loop)
	default:
		r.useCursor(source, loop, r.spanOf(r.first, r.find(end, ";")), r.text(i+1, i+2))
	}
	return end
}

// mayLeave reports whether some words have a statement that could end the loop around them.
func (r siteReader) mayLeave(i, end int) bool {
	for ; i < end; i++ {
		if r.is(i, "exit") || r.is(i, "return") && !r.is(i+1, "next", "query") || r.is(i, "continue") && !r.is(i+1, "when", ";") {
			return true
		}
	}
	return false
}

func (r siteReader) query(s Site, i, end int) {
	s.kind, s.want, s.sql = querySite, cmp.Or(s.want, WantRows), r.text(i, end)
	if r.is(i, "execute") {
		using := min(r.find(i, "using"), end)
		s.dynamic, s.sql, s.using = true, r.text(i+1, using), r.text(using+1, end)
	}
	r.addSite(s, i, end)
}

// simple reads a statement that holds no others.
func (r siteReader) simple(i, end int) {
	switch {
	case r.is(i, "return") && r.is(i+1, "query"):
		r.query(Site{want: WantReturned}, i+2, end)
	case r.is(i, "return") && r.is(i+1, "next"):
		r.value(valueSite, i+2, ";")
	case r.is(i, "return"):
		r.value(valueSite, i+1, ";")
	case r.is(i, "exit", "continue"):
		r.value(conditionSite, min(r.find(i, "when", ";")+1, end), ";")
	case r.is(i, "assert"):
		r.value(conditionSite, i+1, ",", ";")
	case r.is(i, "raise"):
		r.raise(i)
	case r.is(i, "open") && r.find(i, "for", ";") == end:
		r.useCursor(i+1, end, r.spanOf(i, end), "")
	case r.is(i, "open"):
		r.query(Site{Opens: true}, r.find(i, "for")+1, end)
	case r.is(i, "perform"):
		r.addSite(Site{want: WantCount, sql: "SELECT " + r.text(i+1, end)}, i, end)
	case r.is(i, "execute"):
		r.execute(i, end)
	case r.is(i, "select", "insert", "update", "delete", "merge", "with", "values", "table", "call", "("):
		r.command(i, end)
	}
}

func (r siteReader) raise(i int) {
	for i = r.find(i, ",", "using", ";"); r.is(i, ","); {
		i = r.value(valueSite, i+1, ",", "using", ";")
	}
	for r.is(i, "using", ",") {
		i = r.value(valueSite, i+3, ",", ";")
	}
}

// intoClause reads the clause that starts at word i.
func (r siteReader) intoClause(s *Site, i int) (after int) {
	first := i + 1
	if s.want = WantInto; r.is(first, "strict") {
		s.want, first = WantStrict, first+1
	}
	_, after = r.targets(first)
	s.into = oneLine(r.text(i, after))
	return after
}

func (r siteReader) command(i, end int) {
	s := Site{want: WantNothing, sql: r.text(i, end)}
	for into := i + 1; into < end && s.into == ""; into++ {
		if r.is(into, "into") && !r.is(into-1, "insert", "merge") {
			s.sql = r.text(i, into) + " " + r.text(r.intoClause(&s, into), end)
		}
	}
	r.addSite(s, i, end)
}

func (r siteReader) execute(first, end int) {
	i := r.find(first, "into", "using", ";")
	s := Site{want: WantCount, dynamic: true, sql: r.text(first+1, i)}
	for i < end {
		if r.is(i, "into") {
			i = r.intoClause(&s, i)
			continue
		}
		next := r.find(i+1, "into", ";")
		s.using, i = r.text(i+1, next), next
	}
	if s.want == WantInto {
		s.want = WantExecuted
	}
	r.addSite(s, first, end)
}
