package apply

import (
	"bytes"
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// Writer changes tables in an open transaction. A row is what each column prints as, with nil for NULL.
type Writer interface {
	Delete(context.Context, *Table, Deletion) ([][][]byte, error)
	Insert(context.Context, *Table, [][][]byte) error
}

// Match is a condition on a table that is called stored. Its parameters are Arrays, as text.
type Match struct {
	Condition string
	Arrays    []string
}

// SQL returns the condition with constants for its parameters.
func (m Match) SQL() string {
	return sqltext.ReplaceParams(m.Condition, func(n int) string { return sqltext.Literal(m.Arrays[n-1]) })
}

// Deletion says which rows go, and lists what to return of them, if anything.
type Deletion struct {
	Match
	Returned []string
}

// Direct writes with its connection's rights.
type Direct struct{ Conn *pgx.Conn }

// Delete implements Writer.
func (w Direct) Delete(ctx context.Context, t *Table, d Deletion) ([][][]byte, error) {
	sql := "DELETE FROM ONLY " + t.Name + " AS stored WHERE " + d.Condition
	if d.Returned != nil {
		sql += " RETURNING " + strings.Join(d.Returned, ", ")
	}
	args := []any{pgx.QueryExecModeExec} // that mode asks for text
	for _, array := range d.Arrays {
		args = append(args, array)
	}
	rows, _ := w.Conn.Query(ctx, sql, args...)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (v values, _ error) {
		for _, value := range row.RawValues() {
			v = append(v, bytes.Clone(value))
		}
		return v, nil
	})
}

var copyEscapes = strings.NewReplacer(`\`, `\\`, "\n", `\n`, "\r", `\r`, "\t", `\t`)

// Insert implements Writer.
func (w Direct) Insert(ctx context.Context, t *Table, rows [][][]byte) error {
	var text bytes.Buffer
	for _, row := range rows {
		for i, value := range row {
			if i > 0 {
				text.WriteByte('\t')
			}
			if _, _ = copyEscapes.WriteString(&text, t.Columns[i].input(value)); value == nil {
				text.WriteString(`\N`)
			}
		}
		text.WriteByte('\n')
	}
	_, err := w.Conn.PgConn().CopyFrom(ctx, &text, t.CopyIn())
	return err
}
