package command

import (
	"regexp"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

var word = regexp.MustCompile(`^\s*("(?:[^"]|"")*"|'(?:[^']|'')*'|[^\s(),;"']+|\S)`)

// words is the rest of a command.
type words struct {
	text   string
	failed bool
}

func split(text string) *words { return &words{text: text} }

// peek returns the next as it is written, or "" at the end.
func (w *words) peek() string {
	if m := word.FindStringSubmatch(w.text); m != nil {
		return m[1]
	}
	return ""
}

func (w *words) next() string {
	next := w.peek()
	_, w.text, _ = strings.Cut(w.text, next)
	return next
}

func (w *words) take(keyword string) bool {
	return strings.EqualFold(w.peek(), keyword) && w.next() != ""
}

// name returns an identifier or a string, without its quotes.
func (w *words) name() string {
	switch next := w.next(); {
	case len(next) > 1 && (next[0] == '"' || next[0] == '\''):
		return strings.ReplaceAll(next[1:len(next)-1], next[:1]+next[:1], next[:1])
	case next == "" || strings.Contains(`(),;"'`, next):
		w.failed = true
		return ""
	default:
		return routine.FoldCase(next)
	}
}

// options reads a list in parentheses, if there is one.
func (w *words) options() (options []option) {
	if !w.take("(") {
		return nil
	}
	for more := true; more; more = w.take(",") {
		o := option{w.name(), "true"}
		if next := w.peek(); next != "," && next != ")" {
			o.value = w.name()
		}
		options = append(options, o)
	}
	w.failed = !w.take(")") || w.failed
	return options
}

// names reads a list of identifiers.
func names(text string) (all []string, err error) {
	w := split(text)
	for more := true; more; more = w.take(",") {
		all = append(all, w.name())
	}
	if w.failed || w.peek() != "" {
		return nil, sqlerr.New("42602", "invalid publication_names syntax")
	}
	return all, nil
}
