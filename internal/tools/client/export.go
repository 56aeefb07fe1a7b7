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
		return c.fetchAll(query, each)
	}
	_, err := c.counted(query, each)
	return err
}

func (c *Conn) fetchAll(query string, each func(Row) error) error {
	_, err := c.Query(BeginSnapshot.sql + " READ ONLY; DECLARE export NO SCROLL CURSOR FOR " + query)
	for rows := int64(fetchSize); err == nil && rows > 0; {
		rows, err = c.counted(fmt.Sprintf("FETCH %d FROM export", fetchSize), each)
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
