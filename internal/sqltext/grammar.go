package sqltext

import (
	"cmp"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/sluicedb/sluice/internal/sqlerr"
)

// parserVersion is the PostgreSQL whose parser is built in. Text that the others read differently is:
//
//   - before 17, a word of laterKeywords, which is a plain name there, and \v in an E string, which is a v;
//   - before 16, a number with a radix or underscores, which is an error;
//   - in 18, the new syntax of since18 and of notnull.go, and OLD and NEW in RETURNING, which package plan sees to.
//
// Other new syntax takes no meaning from older text, and an older shard rejects it itself.
const parserVersion = 17

// shardVersion is zero until FollowVersion. A process serves one cluster, whose shards all have one major version.
var shardVersion atomic.Int32

// FollowVersion has Parse read text as that major version of PostgreSQL does.
func FollowVersion(major int) { shardVersion.Store(int32(major)) }

// Version returns the major version that Parse follows.
func Version() int { return cmp.Or(int(shardVersion.Load()), parserVersion) }

// laterKeywords gives the version from which a word cannot name a function or, for system_user, a column.
var laterKeywords = map[string]int{
	"json": 16, "json_array": 16, "json_arrayagg": 16, "json_object": 16, "json_objectagg": 16, "system_user": 16,
	"json_exists": 17, "json_query": 17, "json_scalar": 17, "json_serialize": 17, "json_table": 17, "json_value": 17, "merge_action": 17,
}

// translation is an older version's text, respelled for the built-in parser. No token moves.
type translation struct {
	text string
	// names has each keyword that is a name in that version, by the spelling that hides it from the parser.
	names map[string]string
}

func translate(s string, version int) (translation, error) {
	if version >= parserVersion {
		return translation{text: s}, nil
	}
	var text []byte
	var names map[string]string
	replace := func(t Token, with string) {
		if text == nil {
			text = []byte(s)
		}
		copy(text[t.Start:t.End], with)
	}
	for t := Scan(s, 0); t.Kind != End; t = Scan(s, t.End) {
		switch token := s[t.Start:t.End]; {
		case t.Kind == Word && isLaterKeyword(s, t, version):
			word := strings.ToLower(token)
			hidden := word[:1] + "$" + word[2:]
			if names[hidden] == "" && strings.Contains(strings.ToLower(s), hidden) {
				return translation{}, sqlerr.Unsupported("Put it in double quotes.", "the name %s cannot be read in this statement", word)
			}
			if names == nil {
				names = map[string]string{}
			}
			names[hidden] = word
			replace(t, token[:1]+"$")
		case t.Kind != Other:
		case token[0]|0x20 == 'e' && strings.Contains(token, `\v`):
			replace(t, withoutVerticalTabs(token))
		case version < 16 && (isDigit(token[0]) || token[0] == '.' && isDigit(at(token, 1))):
			e := sqlerr.New("42601", `trailing junk after numeric literal at or near "%s"`, token)
			e.Position = int32(utf8.RuneCountInString(s[:t.Start]) + 1)
			return translation{}, e
		}
	}
	if text != nil {
		s = string(text)
	}
	return translation{s, names}, nil
}

func isLaterKeyword(s string, t Token, version int) bool {
	if first := s[t.Start] | 0x20; first != 'j' && first != 's' && first != 'm' {
		return false
	}
	if version == 16 && t.Is(s, "json") { // it is a keyword of IS JSON there, but can still name a function
		return Scan(s, t.End).Is(s, "(")
	}
	return laterKeywords[strings.ToLower(s[t.Start:t.End])] > version
}

// withoutVerticalTabs writes each \v of an E string as v, and makes up the length with spaces behind the string.
func withoutVerticalTabs(literal string) string {
	plain := strings.NewReplacer(`\\`, `\\`, `\v`, `v`).Replace(literal)
	return plain + strings.Repeat(" ", len(literal)-len(plain))
}

// restore gives the hidden names their own spelling back.
func (t translation) restore(tree *pg.ParseResult) {
	if t.names == nil {
		return
	}
	_ = protorange.Range(tree.ProtoReflect(), func(path protopath.Values) error { // it fails only if this function does
		last := path.Index(-1)
		if text, ok := last.Value.Interface().(string); ok && t.names[text] != "" {
			path.Index(-2).Value.Message().Set(last.Step.FieldDescriptor(), protoreflect.ValueOfString(t.names[text]))
		}
		return nil
	})
}

// since18 are the pairs of words by which syntax that is new in 18 shows. An empty one stands for any token.
var since18 = [][2]string{
	{"", "virtual"}, {"", "enforced"}, {"period", ""}, {"without", "overlaps"}, {"returning", "with"}, {"large", "objects"},
}

// explain turns the parser's error for the original text s into the one for the client.
func (t translation) explain(s string, e *sqlerr.Error, version int) *sqlerr.Error {
	offset := len(s)
	for n, i := int32(1), 0; i < len(s); n++ {
		if n == e.Position {
			offset = i
			break
		}
		_, size := utf8.DecodeRuneInString(s[i:])
		i += size
	}
	near := Scan(s, offset)
	if len(t.names) > 0 && near.Kind == Word {
		e.Message = strings.Replace(e.Message, `"`+t.text[near.Start:near.End]+`"`, `"`+s[near.Start:near.End]+`"`, 1)
	}
	if version > parserVersion && nearSince18(s, near) {
		refusal := sqlerr.Unsupported("Write it as for PostgreSQL 17.", "syntax that is new in PostgreSQL 18 is not supported")
		refusal.Position = e.Position
		return refusal
	}
	return e
}

func nearSince18(s string, near Token) bool {
	matches := func(a, b Token) bool {
		for _, pair := range since18 {
			if (pair[0] == "" || a.Is(s, pair[0])) && (pair[1] == "" || b.Is(s, pair[1])) {
				return true
			}
		}
		return false
	}
	var previous Token
	for t := Scan(s, 0); t.Start < near.Start; t = Scan(s, t.End) {
		previous = t
	}
	return matches(previous, near) || matches(near, Scan(s, near.End))
}
