package apply

import (
	"bufio"
	"errors"
	"io"
	"slices"
	"strings"
)

// PostgreSQL drops a leading line end each time that it prints XML. So a value goes in with one more, and then prints as it did.

// Path leads from a value to the XML in it. Each step is a field's number, from 1, or 0 for all elements of an array.
type Path []int

var quoting = strings.NewReplacer(`\`, `\\`, `"`, `\"`)

// pad adds those line ends. Only a quoted part can have one.
func (p Path) pad(printed string) string {
	switch {
	case len(p) == 0 && strings.HasPrefix(printed, "\n"):
		return "\n" + printed
	case len(p) == 0 || !strings.Contains(printed, "\n"):
		return printed
	}
	var padded strings.Builder
	for field := 1; ; {
		bare, rest, found := strings.Cut(printed, `"`)
		if padded.WriteString(bare); !found {
			return padded.String()
		}
		var part string
		part, printed = unquote(rest)
		if field += strings.Count(bare, ","); p[0] == 0 || p[0] == field {
			part = p[1:].pad(part)
		}
		padded.WriteString(`"` + quoting.Replace(part) + `"`)
	}
}

// unquote reads an element or a field, from after its opening quote.
func unquote(text string) (part, rest string) {
	var read []byte
	for i := 0; i+1 < len(text); i++ {
		if text[i] == '"' && text[i+1] != '"' {
			return string(read), text[i+1:]
		} else if text[i] == '"' || text[i] == '\\' {
			i++
		}
		read = append(read, text[i])
	}
	return string(read), ""
}

func (c Column) input(printed []byte) string {
	text := string(printed)
	for _, path := range c.XML {
		text = path.pad(text)
	}
	return text
}

var copyUnescapes = strings.NewReplacer(`\\`, `\`, `\n`, "\n", `\r`, "\r", `\t`, "\t", `\b`, "\b", `\f`, "\f", `\v`, "\v")

// Inputs turns what COPY prints of the columns into what CopyIn takes.
func (t *Table) Inputs(printed io.Reader) io.Reader {
	if !slices.ContainsFunc(t.Columns, func(c Column) bool { return c.XML != nil }) {
		return printed
	}
	return &paddedRows{columns: t.Columns, printed: bufio.NewReader(printed)}
}

type paddedRows struct {
	columns []Column
	printed *bufio.Reader
	row     strings.Reader
}

func (r *paddedRows) Read(p []byte) (int, error) {
	if r.row.Len() == 0 {
		line, err := r.printed.ReadString('\n')
		if err != nil {
			return 0, err
		}
		values := strings.Split(line[:len(line)-1], "\t")
		if len(values) != len(r.columns) {
			return 0, errors.New("a copied row has other columns than its table")
		}
		for i, c := range r.columns {
			if c.XML != nil && strings.Contains(values[i], `\n`) {
				values[i] = copyEscapes.Replace(c.input([]byte(copyUnescapes.Replace(values[i]))))
			}
		}
		r.row.Reset(strings.Join(values, "\t") + "\n")
	}
	return r.row.Read(p)
}
