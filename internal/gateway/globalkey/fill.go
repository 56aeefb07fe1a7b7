package globalkey

import (
	"fmt"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// While a key is Filling, some of its rows have no entry. Fill gives them theirs page by page. An update may take a row to a
// page that is done, so it claims the row's value too. A value may thus be claimed twice, which is no violation if both have
// one owner: each shard's own index has ruled out two such rows.

// Extent is a table's file on a shard.
type Extent struct {
	File  string
	Pages int64
}

// Fill makes the entries for the rows in some pages, which it locks.
func (c *Checker) Fill(k catalog.TableKey, path catalog.Path, shard int, first, beyond int64) (Extent, error) {
	row, err := captureOf(k, "stored")
	if err != nil {
		return Extent{}, err
	}
	query := fmt.Sprintf(`SELECT ARRAY(SELECT ARRAY[%s, %s, %s]::text FROM ONLY %s stored
		WHERE ctid >= '(%d,0)'::tid AND ctid < '(%d,0)'::tid AND %[1]s IS NOT NULL FOR SHARE)`,
		row.value, row.shardKey, row.shown, k.Table.QualifiedName(), first, beyond)
	answers, err := c.Run([]txn.Statement{call(shard, "note_pages", k.Table.QualifiedName(), k.ID, k.Table.UnderCodePath(query, path))})
	if err != nil {
		return Extent{}, withoutContext(err)
	}
	rows, err := pgwire.Rows(answers[0])
	if err != nil || len(rows) != 1 || len(rows[0]) != 2 {
		return Extent{}, errMalformed
	}
	extent := Extent{File: string(rows[0][0])}
	if extent.Pages, err = strconv.ParseInt(string(rows[0][1]), 10, 64); err != nil {
		return Extent{}, err
	}
	return extent, c.Check([]int{shard})
}

// EndFilling returns the statement that follows the last Fill.
func EndFilling(k catalog.TableKey) shardwire.Statement {
	return catalog.Privileged("end_filling", k.Table.QualifiedName(), k.ID)
}

// claimAgain is write for the claims of keys that are Filling.
func (c *Checker) claimAgain(notes []note) error {
	first := map[Value]note{}
	var distinct []note
	for _, n := range notes {
		if other, seen := first[n.Value]; !seen {
			first[n.Value], distinct = n, append(distinct, n)
		} else if other.owner != n.owner {
			return c.violation(n, "")
		}
	}
	stored, err := c.insertMissing(distinct, true)
	for _, n := range distinct {
		if entry, exists := stored[n.Value]; exists && formatOwner(entry.Owner) != n.owner {
			return c.violation(n, "")
		}
	}
	return err
}
