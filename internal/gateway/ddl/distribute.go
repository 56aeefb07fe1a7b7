package ddl

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// A backend takes several times as long to hash a key as to copy its row. So the gateway hashes the keys as the
// rows pass, and then tells shard 0 which rows stay. See journal/slow-paths.md.

const (
	pageSize = 8192
	// pagesAtOnce bounds the list of the rows that stay, at about 16 MiB.
	pagesAtOnce = 4096
)

// distribute moves the rows of r that belong elsewhere from shard 0, on which no other transaction can change them.
func (c *change) distribute(r *catalog.Relation, columns []catalog.Column) error {
	table, key := r.QualifiedName(), r.KeyColumn()
	size, err := c.ask(sql(sizeSQL, table))
	if err != nil {
		return err
	}
	bytesUsed, err := strconv.ParseInt(size.value(), 10, 64)
	if err != nil {
		return err
	}
	list, values := c.listColumns(columns)
	for page := int64(0); page*pageSize < bytesUsed; page += pagesAtOnce {
		rows := fmt.Sprintf("ONLY %s WHERE ctid OPERATOR(pg_catalog.>=) '(%d,0)' AND ctid OPERATOR(pg_catalog.<) '(%d,0)'", table, page, page+pagesAtOnce)
		d := dealer{ranges: c.after.Ranges}
		query := fmt.Sprintf("SELECT ctid, sluice.key_text(%s), %s FROM %s", key.Base.Hashable(sqltext.Quote(key.Name)), values, rows)
		if err := c.copyOut(query, table, list, d.deal); err != nil {
			return err
		}
		// PostgreSQL looks a constant array up by a hash, and not always a parameter.
		leave := fmt.Sprintf("DELETE FROM %s AND ctid OPERATOR(pg_catalog.<>) ALL ('{%s}'::pg_catalog.tid[])", rows, bytes.TrimSuffix(d.staying, []byte{','}))
		if err := c.unpublished(first, sql(leave)); err != nil {
			return err
		}
	}
	return nil
}

// dealer reads lines that have a row's place, its key's canonical text, and its values.
type dealer struct {
	ranges *shardkey.Ranges
	// staying has the places of shard 0's own rows, as the elements of an array.
	staying []byte
}

var copyEscapes = strings.NewReplacer(`\\`, `\`, `\b`, "\b", `\f`, "\f", `\n`, "\n", `\r`, "\r", `\t`, "\t", `\v`, "\v")

func (d *dealer) deal(line []byte) (shard int, row []byte, err error) {
	place, line, _ := bytes.Cut(line, []byte{'\t'})
	key, row, _ := bytes.Cut(line, []byte{'\t'})
	hash := shardkey.NullHash
	if bytes.IndexByte(key, '\\') < 0 {
		hash = shardkey.Sum(key)
	} else if string(key) != `\N` {
		hash = shardkey.Sum([]byte(copyEscapes.Replace(string(key))))
	}
	if shard = d.ranges.Shard(hash); shard == 0 {
		d.staying = append(append(append(d.staying, '"'), place...), '"', ',')
	}
	return shard, row, nil
}
