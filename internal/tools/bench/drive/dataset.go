package drive

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/tools/client"
)

const (
	copyRows  = 100_000 // in one COPY, so that a restart loses little
	copyChunk = 64 << 10
	copiers   = 8
)

// Dataset is a group of tables that are loaded together.
//
// A marker table named after the dataset is created with them, and gets a row
// when they are full. Tables are dropped only if it exists, so a table of the
// user's own that has one of the names is an error and is left alone.
type Dataset struct {
	Name   string
	Tables []Table
	// Indexes are built after the rows are in.
	Indexes []string
	// Reset puts loaded tables back as they were after loading.
	Reset []string
}

// Table is one table and the rows that it starts with.
type Table struct {
	Name, Columns string
	// Key is the shard key. A table without one is a reference table.
	Key  string
	Rows int64
	// AppendRow appends row i, from 0, in COPY's text format, without the line end.
	AppendRow func(b []byte, i int64) []byte
}

// AppendInts appends values, separated by tabs.
func AppendInts(b []byte, values ...int64) []byte {
	for i, v := range values {
		if i > 0 {
			b = append(b, '\t')
		}
		b = strconv.AppendInt(b, v, 10)
	}
	return b
}

// Lines returns CopyIn's input for rows from to to-1.
func Lines(from, to int64, appendRow func([]byte, int64) []byte) func([]byte) []byte {
	return func(b []byte) []byte {
		for ; from < to && len(b) < copyChunk; from++ {
			b = append(appendRow(b, from), '\n')
		}
		return b
	}
}

func (d *Dataset) marker() string { return d.Name + "_loaded" }

func (d *Dataset) rows() (n int64) {
	for _, t := range d.Tables {
		n += t.Rows
	}
	return n
}

// Prepare resets the tables if they are loaded at this size, and loads them otherwise.
func (d *Dataset) Prepare(ctx context.Context, env *Env) error {
	const undefinedTable = "42P01"
	loaded, err := env.Int(ctx, "SELECT row_count FROM "+d.marker())
	exists := client.Code(err) != undefinedTable
	if exists && err != nil {
		return err
	}
	if exists && loaded == d.rows() && !env.Reload {
		fmt.Fprintln(env.Log, "resetting the data")
		err = env.Exec(ctx, d.Reset...)
	} else {
		err = d.load(ctx, env, exists)
	}
	for _, t := range d.Tables {
		if err == nil {
			err = env.Exec(ctx, "VACUUM ANALYZE "+t.Name)
		}
	}
	return err
}

// Require fails unless the tables are loaded at this size.
func (d *Dataset) Require(ctx context.Context, env *Env) error {
	loaded, err := env.Int(ctx, "SELECT row_count FROM "+d.marker())
	if err == nil && loaded != d.rows() {
		err = errors.New("the data was not prepared at this size")
	}
	return err
}

func (d *Dataset) load(ctx context.Context, env *Env, exists bool) error {
	var schema []string
	if exists {
		for _, t := range d.Tables {
			schema = append(schema, "DROP TABLE IF EXISTS "+t.Name)
		}
		schema = append(schema, "DROP TABLE "+d.marker())
	}
	create := []string{"CREATE TABLE " + d.marker() + " (row_count bigint)"}
	var distribute []string
	for _, t := range d.Tables {
		create = append(create, fmt.Sprintf("CREATE TABLE %s (%s)", t.Name, t.Columns))
		switch {
		case env.Layout.System == PostgreSQL:
		case t.Key == "":
			distribute = append(distribute, fmt.Sprintf("SELECT create_reference_table('%s')", t.Name))
		default:
			distribute = append(distribute, fmt.Sprintf("SELECT create_distributed_table('%s', '%s')", t.Name, t.Key))
		}
	}
	schema = append(append(schema, strings.Join(create, "; ")), distribute...)
	if err := env.Exec(ctx, schema...); err != nil {
		return err
	}
	if err := d.fill(ctx, env); err != nil {
		return err
	}
	if err := env.Exec(ctx, d.Indexes...); err != nil {
		return err
	}
	return env.Exec(ctx, fmt.Sprintf("INSERT INTO %s VALUES (%d)", d.marker(), d.rows()))
}

func (d *Dataset) fill(ctx context.Context, env *Env) error {
	bar := progressbar.NewOptions64(d.rows(), progressbar.OptionSetWriter(env.Log),
		progressbar.OptionSetDescription("loading "+d.Name), progressbar.OptionThrottle(250*time.Millisecond), progressbar.OptionShowCount())
	defer fmt.Fprintln(env.Log)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(copiers, 2*len(env.Servers)))
	for _, t := range d.Tables {
		for from := int64(0); from < t.Rows && ctx.Err() == nil; from += copyRows {
			to := min(from+copyRows, t.Rows)
			group.Go(func() error {
				err := env.Retry(ctx, int(from/copyRows), func(c *client.Conn) error { return t.copy(c, from, to) })
				return errors.Join(err, bar.Add64(to-from))
			})
		}
	}
	return group.Wait()
}

func (t *Table) copy(c *client.Conn, from, to int64) error {
	result, err := c.CopyIn("COPY "+t.Name+" FROM STDIN", Lines(from, to, t.AppendRow))
	switch {
	case c.Lost() || client.Code(err) == sqlerr.CodeUnknown:
		// The rows may be in, so this must not look like a fault that a retry mends.
		return fmt.Errorf("loading %s was interrupted: %s", t.Name, err.Error())
	case err != nil:
		return fmt.Errorf("loading %s: %w", t.Name, err)
	case result.Count != to-from:
		return fmt.Errorf("COPY %s took %d of %d rows", t.Name, result.Count, to-from)
	}
	return nil
}
