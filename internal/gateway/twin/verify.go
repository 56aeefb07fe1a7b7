package twin

import (
	"math/big"
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// The swap drops a table's own files, so nothing is taken on trust before it. In any snapshot, the rows in some of a table's
// places, less what the log has for those, are what the twins have been given from there. While no log is applied,
// both sides can therefore be added up a piece at a time, beside the table's writers.

// balance has those sums for each shard's table and twin.
type balance struct{ tables, twins []sum }

type sum struct {
	rows, hashes big.Int
	// page is where its next piece begins, unless it is done.
	page string
	done bool
}

// Verify is a Step, which no Follow may come between. It fails unless the twins hold the table's rows.
func (m *Move) Verify(run Run) (more bool, err error) {
	if m.balance == nil {
		m.balance = &balance{slices.Repeat([]sum{{page: "0"}}, m.sources), slices.Repeat([]sum{{page: "0"}}, m.shards)}
	}
	var parts []txn.Statement
	var open []*sum
	for side, sums := range [][]sum{m.balance.tables, m.balance.twins} {
		for shard := range sums {
			if s := &sums[shard]; !s.done {
				open, parts = append(open, s), append(parts, calls([]int{shard}, m.asOwner(sumSQL, strconv.FormatBool(side == 1), s.page, m.spelling))...)
			}
		}
	}
	if open == nil {
		return false, m.balance.check(m.Table)
	}
	answers, err := run(parts)
	for i := 0; i < len(answers) && err == nil; i++ {
		err = open[i].addPiece(answers[i])
	}
	return true, err
}

func (s *sum) addPiece(messages []byte) error {
	values, err := pgwire.Rows(messages)
	if err != nil || len(values) != 3 {
		return errMalformed
	}
	var piece sum
	if piece.rows.UnmarshalText(values[0][0]) != nil || piece.hashes.UnmarshalText(values[1][0]) != nil {
		return errMalformed
	}
	s.add(&piece)
	s.page, s.done = string(values[2][0]), values[2][0] == nil
	return nil
}

func (s *sum) add(other *sum) {
	s.rows.Add(&s.rows, &other.rows)
	s.hashes.Add(&s.hashes, &other.hashes)
}

func total(sums []sum) *sum {
	all := new(sum)
	for i := range sums {
		all.add(&sums[i])
	}
	return all
}

// check compares the table with all twins together or, if it becomes a reference table, with each.
func (b *balance) check(table *catalog.Relation) error {
	size := len(b.twins)
	if table.Kind == catalog.Reference {
		size = 1
	}
	want := total(b.tables)
	for twins := range slices.Chunk(b.twins, size) {
		if got := total(twins); got.rows.Cmp(&want.rows) != 0 || got.hashes.Cmp(&want.hashes) != 0 {
			e := sqlerr.New(sqlerr.CodeInternal, "the copy of %s has %d rows, which are not the table's %d", table.Name, &got.rows, &want.rows)
			e.Hint = "Nothing has moved."
			return e
		}
	}
	return nil
}
