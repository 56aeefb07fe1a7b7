package client

import "fmt"

// ExportForm is a way to read a large result.
type ExportForm string

// The forms.
const (
	Plain   ExportForm = "plain"
	Ordered ExportForm = "ordered"
	Copy    ExportForm = "copy"
	Cursor  ExportForm = "cursor"
)

// ExportForms lists them all.
var ExportForms = []ExportForm{Plain, Ordered, Copy, Cursor}

const fetchSize = 10_000

// Export hands each row of query to each. The Ordered form sorts by order.
func (c *Conn) Export(form ExportForm, query, order string, each func(Row) error) error {
	switch form {
	case Ordered:
		query += " ORDER BY " + order
	case Copy:
		query = "COPY (" + query + ") TO STDOUT"
	case Cursor:
		return c.FetchAll(BeginSnapshot, query, fetchSize, each)
	}
	_, err := c.counted(query, each)
	return err
}

// FetchAll hands each row of query to each, from a cursor that is read in portions of size rows.
func (c *Conn) FetchAll(begin *Statement, query string, size int64, each func(Row) error) error {
	_, err := c.Query(begin.sql + " READ ONLY; DECLARE export NO SCROLL CURSOR FOR " + query)
	for rows := size; err == nil && rows > 0; {
		rows, err = c.counted(fmt.Sprintf("FETCH %d FROM export", size), each)
	}
	if err == nil {
		_, err = c.Query("COMMIT")
	}
	return err
}

func (c *Conn) counted(sql string, each func(Row) error) (rows int64, err error) {
	result, err := c.Stream(sql, func(row Row) error {
		rows++
		return each(row)
	})
	if err == nil && result.Count != rows {
		err = fmt.Errorf("%d rows came, and the server counted %d", rows, result.Count)
	}
	return rows, err
}
