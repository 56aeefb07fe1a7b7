package sqltext

import (
	"regexp"
	"slices"

	"github.com/pganalyze/pg_query_go/v6/parser"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

const codeSyntax = "42601"

// grammarCodes has the errors of PostgreSQL's grammar and scanner that are no syntax errors. The built-in parser tells only
// the message. Before the version given, the text is a plain syntax error.
var grammarCodes = []struct {
	code    string
	since   int
	message *regexp.Regexp
}{
	{"0A000", 0, regexp.MustCompile(`^(UNENCRYPTED PASSWORD is|CREATE SCHEMA IF NOT EXISTS cannot|current database cannot|MATCH PARTIAL not|a column list with|` +
		`CREATE EXTENSION \.\.\. FROM is|CREATE OR REPLACE CONSTRAINT TRIGGER is|CREATE ASSERTION is|aggregates cannot have|WITH CHECK OPTION not|` +
		`UNIQUE predicate is|an ordered-set aggregate with|[A-Z ]+ constraints cannot be marked)`)},
	{"0A000", 17, regexp.MustCompile(`^(dropping an enum value is|only string constants are supported in JSON_TABLE)`)},
	{"22021", 0, regexp.MustCompile(`^invalid byte sequence for encoding`)},
	{"22023", 0, regexp.MustCompile(`^(column number must be in range|precision for type float must|unrecognized partitioning strategy)`)},
	{"22023", 16, regexp.MustCompile(`^unrecognized JSON encoding`)},
	{"42710", 0, regexp.MustCompile(`^(modulus|remainder) for hash partition provided more than once`)},
	{"42939", 0, regexp.MustCompile(`^(role name "\w+" is reserved|\w+ cannot be used as a role name here)`)},
	{"42P20", 0, regexp.MustCompile(`^frame (start|end|starting from \w+ row) cannot`)},
}

// fromParser returns the error that a shard of this version would raise in place of the built-in parser's.
func fromParser(e *parser.Error, version int) *sqlerr.Error {
	code := codeSyntax
	for _, known := range grammarCodes {
		if version >= known.since && known.message.MatchString(e.Message) {
			code = known.code
		}
	}
	if e.Message == "invalid Unicode escape" && e.Filename == "scan.l" { // in a U& string it is a syntax error
		code = "22025"
	}
	report := sqlerr.New(code, "%s", e.Message)
	report.Position, report.Routine, report.File = int32(e.Cursorpos), e.Funcname, e.Filename
	return report
}

// Unreadable reports whether err says that a text cannot be parsed. PostgreSQL finds that before anything else, and whatever the schema is.
func Unreadable(err error) bool {
	e := sqlerr.From(err)
	return e.Code == codeSyntax || slices.Contains([]string{"gram.y", "scan.l", "mbutils.c"}, e.File)
}
