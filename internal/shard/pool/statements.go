package pool

import (
	"crypto/rand"
	"encoding/binary"
	"regexp"
	"slices"
	"strings"
	"unique"

	"github.com/sluicedb/sluice/internal/pgwire"
)

const (
	// maxStatements and maxStatementBytes bound what one backend keeps prepared.
	maxStatements     = 512
	maxStatementBytes = 1 << 20
)

// statements tracks what a backend has prepared.
type statements struct {
	// own holds the node's statements, whose meaning no setting or schema changes.
	own cache
	// users holds a cache for each set of settings, since those affect parsing.
	users        map[string]cache
	count, bytes int
	// schema is the version under which the users' statements were prepared.
	schema uint64
	// suspect says that users' code changed a setting, under which some may have been parsed.
	suspect bool
	// parsing lists the Parse messages not yet answered.
	parsing []parse
	weight  weight
}

// cache maps SQL text to its prepared forms, one for each list of parameter types.
type cache map[string][]prepared

type prepared struct {
	// text keeps the cache's key the same string on all backends, so that comparing it reads memory that is in use.
	text  unique.Handle[string]
	name  string
	types []uint32
	runs  int
}

type parse struct {
	cache cache // nil for the unnamed statement
	sql   string
}

func (s *statements) reset() {
	*s = statements{own: cache{}, users: map[string]cache{}, schema: s.schema, weight: weight{lasting: s.weight.lasting}}
}

func (s *statements) full() bool { return s.count >= maxStatements || s.bytes >= maxStatementBytes }

func (s *statements) parsed() { s.parsing = slices.Delete(s.parsing, 0, 1) }

// synced forgets the statements whose Parse failed or was skipped.
func (s *statements) synced() {
	for _, p := range s.parsing {
		delete(p.cache, p.sql)
	}
	s.parsing = s.parsing[:0]
}

// queueParse returns the name under which sql is prepared, queueing a Parse if needed.
func (b *Backend) queueParse(c cache, sql string, types []uint32) string {
	s, name, forms := &b.statements, "", c[sql]
	for i := range forms {
		if p := &forms[i]; slices.Equal(p.types, types) {
			p.runs++
			s.weight.noteRun(p.runs)
			return p.name
		}
	}
	if c != nil && !s.full() && !readsClock(sql) {
		// The caller's text may point into a much larger request.
		text := unique.Make(sql)
		name, sql = rand.Text(), text.Value()
		c[sql] = append(c[sql], prepared{text, name, slices.Clone(types), 1})
		s.weight.noteRun(1)
		s.count, s.bytes = s.count+1, s.bytes+len(sql)
		s.parsing = append(s.parsing, parse{c, sql})
	} else {
		s.parsing = append(s.parsing, parse{})
	}
	out, start := pgwire.Begin(b.out, 'P')
	out = pgwire.AppendString(pgwire.AppendString(out, name), sql)
	out = binary.BigEndian.AppendUint16(out, uint16(len(types)))
	for _, oid := range types {
		out = binary.BigEndian.AppendUint32(out, oid)
	}
	b.out = pgwire.End(out, start)
	return name
}

// readsClock reports whether sql may hold a literal such as 'now' or 'today'.
// PostgreSQL replaces those when it parses, so a kept statement would keep that time.
func readsClock(sql string) bool {
	start := strings.IndexAny(sql, "'$")
	if start < 0 || !strings.Contains(sql[start:], "'") && !dollarQuote.MatchString(sql[start:]) {
		return false
	}
	text := strings.ToLower(sql[start:])
	for _, word := range [...]string{"now", "today", "tomorrow", "yesterday"} {
		for before, rest, found := strings.Cut(text, word); found; before, rest, found = strings.Cut(rest, word) {
			inWord := before != "" && isLetter(before[len(before)-1]) || rest != "" && isLetter(rest[0])
			if !inWord && !strings.HasPrefix(rest, "()") {
				return true
			}
		}
	}
	return false
}

var dollarQuote = regexp.MustCompile(`\$\D`)

func isLetter(c byte) bool { return 'a' <= c && c <= 'z' }

var noParameters = []byte{0, 0, 0, 0, 0, 0}

// QueueBind queues a user's statement up to its Bind. It stays prepared if it
// was planned for the schema version given to Adopt; pass zero to run it once.
func (b *Backend) QueueBind(sql string, types []uint32, bind []byte, schema uint64) {
	var c cache
	if s := &b.statements; schema != 0 && schema == s.schema {
		if c = s.users[b.loan.current.parsing]; c == nil {
			c = cache{}
			s.users[b.loan.current.parsing] = c
		}
	}
	b.literals.bound++
	b.queueBind(c, sql, types, bind)
}

// QueueOwnBind is QueueBind for a statement whose meaning no setting or schema changes.
func (b *Backend) QueueOwnBind(sql string, types []uint32, bind []byte) {
	b.queueBind(b.statements.own, sql, types, bind)
}

func (b *Backend) queueBind(c cache, sql string, types []uint32, bind []byte) {
	name := b.queueParse(c, sql, types)
	if len(bind) == 0 {
		bind = noParameters
	}
	out, start := pgwire.Begin(b.out, 'B')
	b.out = pgwire.End(appendPolitely(pgwire.AppendString(append(out, 0), name), bind), start)
}

// QueueDescribePortal asks for the RowDescription of the statement just bound.
func (b *Backend) QueueDescribePortal() { b.out = pgwire.Append(b.out, 'D', []byte{'P', 0}) }

// QueueExecute runs the statement just bound.
func (b *Backend) QueueExecute() { b.out = pgwire.Append(b.out, 'E', []byte{0, 0, 0, 0, 0}) }

// QueueCopyInput gives all its input to the COPY just executed.
func (b *Backend) QueueCopyInput(data []byte) {
	b.out = pgwire.Append(pgwire.Append(b.out, 'd', data), 'c', nil)
}

// QueueClosePortal lets go of the statement that ran last.
func (b *Backend) QueueClosePortal() { b.out = pgwire.Append(b.out, 'C', []byte{'P', 0}) }

// QueueDescribe asks for a statement's parameter and result types.
func (b *Backend) QueueDescribe(sql string, types []uint32) {
	b.queueParse(nil, sql, types)
	b.out = pgwire.Append(b.out, 'D', []byte{'S', 0})
}

// QueueOwn queues one of the node's own statements. Parameters and results are binary; nil is NULL.
func (b *Backend) QueueOwn(sql string, params ...[]byte) { b.queueOwn(b.statements.own, sql, params) }

// QueueOnce is QueueOwn for text that will not come again.
func (b *Backend) QueueOnce(sql string) { b.queueOwn(nil, sql, nil) }

func (b *Backend) queueOwn(c cache, sql string, params [][]byte) {
	name := b.queueParse(c, sql, nil)
	out, start := pgwire.Begin(b.out, 'B')
	out = append(pgwire.AppendString(append(out, 0), name), 0, 1, 0, 1)
	out = pgwire.AppendValues(out, params)
	b.out = pgwire.End(append(out, 0, 1, 0, 1), start)
	b.QueueExecute()
}
