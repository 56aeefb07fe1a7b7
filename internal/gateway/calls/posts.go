package calls

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
	"github.com/sluicedb/sluice/internal/sqltext/tree"
)

// Places tells where the rows of an insert's parts stand in the statement. The posts of those rows are run in that order.
type Places struct {
	// rows has the positions of each part's rows, and skipped counts those that have been taken out of it.
	rows    [][]int
	skipped []int
	// dealt has them all.
	dealt [][]int
	total int
}

// NewPlaces takes the shard of each part and, if they have an order, of each row.
func NewPlaces(shards, owners []int) *Places {
	order := func() [][]int { return NewOrder(shards, owners, false).after }
	return &Places{rows: order(), skipped: make([]int, len(shards)), dealt: order(), total: len(owners)}
}

// Skip takes out a part's rows between two, counted from 1, which have fired no triggers. They come in their order.
func (p *Places) Skip(part, after, before int) {
	rows := p.rows[part]
	from := min(max(0, after-p.skipped[part]), len(rows))
	to := min(max(from, before-1-p.skipped[part]), len(rows))
	p.rows[part], p.skipped[part] = slices.Delete(rows, from, to), p.skipped[part]+to-from
}

// Of returns the place of a part's shardwire.Post.Row. Rows that the gateway has not dealt come last, one part after another.
func (p *Places) Of(part, row int) int {
	if row == 0 && p.total > 0 { // a statement trigger's or a default's, which must not hold back its part's rows
		return -p.total - 1
	}
	if row < 0 && -row <= len(p.dealt[part]) { // all BEFORE triggers come first
		return p.dealt[part][-row-1] - p.total
	}
	if row < 1 || row > len(p.rows[part]) {
		return p.total + part
	}
	return p.rows[part][row-1]
}

// Batch is the posts of one site that are stored by one statement.
type Batch struct {
	// Site has their Call, without values, and with shard 0's types.
	Site *shardwire.Call
	Rows [][][]byte
}

// One returns the call of one of them.
func (b *Batch) One(row int) *shardwire.Call {
	call := *b.Site
	for _, value := range b.Rows[row] {
		if call.Values = append(call.Values, nil); value != nil {
			call.Values[len(call.Values)-1] = new(string(value))
		}
	}
	return &call
}

// All returns one call that does the work of all, given the site's statement with its rows spelled out. It takes an array for each parameter.
func (b *Batch) All(cat *catalog.Catalog, sql string) (*shardwire.Call, error) {
	call := *b.Site
	call.Types = slices.Repeat([]uint32{pgtype.TextArrayOID}, len(call.Types))
	var arrays, names []string
	var typed []*pg.Node
	for i, oid := range b.Site.Types {
		column := make([][]byte, len(b.Rows))
		for n, row := range b.Rows {
			column[n] = row[i]
		}
		// A domain would check its value again, even a NULL.
		if !cat.IsSettled(oid) || slices.ContainsFunc(column, func(value []byte) bool { return value == nil }) {
			oid = cat.BaseType(oid)
		}
		as := cat.TypeName(oid)
		if t := cat.TypeByOID(oid); t != nil {
			as = catalog.Name{Schema: t.Schema, Name: t.Name}
		} else if as.Name == "" {
			return nil, ErrAnonymous
		}
		name := fmt.Sprint("sluice_posted", i+1)
		arrays, names = append(arrays, fmt.Sprintf("pg_catalog.unnest($%d)", i+1)), append(names, name)
		typed = append(typed, tree.Target(name, tree.Cast(tree.Ref(name), as.Schema, as.Name)))
		call.Values = append(call.Values, new(sqltext.Array(column)))
	}
	rows, err := sqltext.Parse(fmt.Sprintf("SELECT FROM ROWS FROM (%s) AS sluice_texts (%s) OFFSET 0", strings.Join(arrays, ", "), strings.Join(names, ", ")))
	if err != nil {
		return nil, err
	}
	rows[0].Stmt.GetSelectStmt().TargetList = typed
	sql = sqltext.ReplaceParams(sql, func(n int) string { return fmt.Sprint("sluice_posts.sluice_posted", n) })
	call.SQL, err = fromPosts(sql, tree.Subquery(rows[0].Stmt.GetSelectStmt(), "sluice_posts"))
	return &call, err
}

// fromPosts returns an INSERT of one row, or the SELECT that pg_notify posts, with that row computed for each of some FROM item's.
func fromPosts(sql string, from *pg.Node) (string, error) {
	statements, err := sqltext.Parse(sql)
	if err != nil {
		return "", err
	}
	var source *pg.SelectStmt
	if len(statements) == 1 {
		source = cmp.Or(statements[0].Stmt.GetInsertStmt().GetSelectStmt(), statements[0].Stmt).GetSelectStmt()
	}
	if source == nil || len(source.ValuesLists) > 1 {
		return "", sqlerr.New(sqlerr.CodeInternal, "code has posted a statement that is no insert of one row")
	}
	for _, row := range source.ValuesLists {
		for _, value := range row.GetList().Items {
			source.TargetList = append(source.TargetList, tree.Target("", value))
		}
	}
	source.ValuesLists, source.FromClause = nil, []*pg.Node{from}
	return tree.Print(statements[0].Stmt)
}
