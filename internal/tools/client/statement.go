package client

import (
	"encoding/binary"
	"regexp"
	"strconv"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/pgwire"
)

// Statement is SQL whose parameters $1, $2, ... are integers. It can be sent
// prepared or as literal text, and is safe to share between connections.
type Statement struct {
	sql    string
	number int // indexes Conn.prepared
	name   string
	pieces []string // the text around the parameters
	params []int    // the argument that follows each piece but the last
}

var (
	statementCount atomic.Int32
	placeholder    = regexp.MustCompile(`\$[0-9]+`)
)

// The statements that delimit transactions.
var (
	BeginSnapshot      = NewStatement("BEGIN ISOLATION LEVEL REPEATABLE READ")
	BeginReadCommitted = NewStatement("BEGIN ISOLATION LEVEL READ COMMITTED")
	Commit             = NewStatement("COMMIT")
	Rollback           = NewStatement("ROLLBACK")
)

// NewStatement declares a statement. Its number is never reused, so declare each once.
func NewStatement(sql string) *Statement {
	n := int(statementCount.Add(1))
	s := &Statement{sql: sql, number: n, name: "s" + strconv.Itoa(n), pieces: placeholder.Split(sql, -1)}
	for _, p := range placeholder.FindAllString(sql, -1) {
		i, _ := strconv.Atoi(p[1:])
		s.params = append(s.params, i-1)
	}
	return s
}

func (s *Statement) String() string { return s.sql }

func (s *Statement) appendLiteral(b []byte, args []int64) []byte {
	for i, param := range s.params {
		b = strconv.AppendInt(append(b, s.pieces[i]...), args[param], 10)
	}
	return append(b, s.pieces[len(s.params)]...)
}

func (s *Statement) appendParse(b []byte) []byte {
	b, start := pgwire.Begin(b, 'P')
	b = pgwire.AppendString(pgwire.AppendString(b, s.name), s.sql)
	return pgwire.End(append(b, 0, 0), start)
}

// appendExecute binds the unnamed portal, in text format, and runs it to its end.
func (s *Statement) appendExecute(b []byte, args []int64) []byte {
	b, start := pgwire.Begin(b, 'B')
	b = pgwire.AppendString(append(b, 0), s.name)
	b = binary.BigEndian.AppendUint16(append(b, 0, 0), uint16(len(args)))
	for _, arg := range args {
		at := len(b)
		b = strconv.AppendInt(append(b, 0, 0, 0, 0), arg, 10)
		b[at+3] = byte(len(b) - at - 4)
	}
	b = pgwire.End(append(b, 0, 0), start)
	return append(b, 'E', 0, 0, 0, 9, 0, 0, 0, 0, 0)
}
