package routine

import (
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Word is a token of PostgreSQL's scanner.
type Word struct {
	// Text is a name as PostgreSQL reads it, or else the token as written.
	Text string
	// Name is set for identifiers and keywords, and Keyword for all that is neither quoted nor after a dot, as in NEW.limit.
	Name, Keyword bool
	Start, End    int
}

// Is reports whether the word is this keyword or punctuation.
func (w Word) Is(text string) bool { return w.Keyword && w.Text == text }

// Words splits text into tokens, less comments.
func Words(source string) ([]Word, error) {
	scan, err := pg.Scan(source)
	if err != nil {
		return nil, err
	}
	words := make([]Word, 0, len(scan.Tokens))
	for _, t := range scan.Tokens {
		text := source[t.Start:max(t.Start, t.End)]
		w := Word{Text: text, Keyword: true, Start: int(t.Start), End: int(t.End)}
		switch {
		case t.Token == pg.Token_SQL_COMMENT || t.Token == pg.Token_C_COMMENT:
			continue
		case t.Token == pg.Token_IDENT && strings.HasPrefix(text, `"`):
			w.Text, w.Name, w.Keyword = strings.ReplaceAll(text[1:len(text)-1], `""`, `"`), true, false
		case t.Token == pg.Token_IDENT || t.KeywordKind != pg.KeywordKind_NO_KEYWORD:
			w.Text, w.Name, w.Keyword = FoldCase(text), true, !At(words, len(words)-1).Is(".")
		}
		words = append(words, w)
	}
	return words, nil
}

// At returns word i, or the zero Word if there is none.
func At(words []Word, i int) Word {
	if i < 0 || i >= len(words) {
		return Word{}
	}
	return words[i]
}

// FoldCase lowers an unquoted identifier as PostgreSQL does, in ASCII only.
func FoldCase(identifier string) string {
	return strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, identifier)
}
