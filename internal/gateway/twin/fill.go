package twin

import (
	"cmp"
	"maps"
	"slices"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// A round reads up to shardRoom bytes of lines from each source, and totalRoom from all, and then one more row from each.
const shardRoom, totalRoom = 2 << 20, 16 << 20

func (m *Move) room() string { return strconv.Itoa(min(shardRoom, totalRoom/m.sources)) }

// A table's owner runs the statement that one privileged function prepares, and another takes the result. Each of these
// has the twin's name for $1, then the arguments of asOwner, the search path and the node's token.
const (
	readSQL   = "SELECT * FROM sluice.end_read($1, sluice.run_for_twin($1, sluice.read_rows($1, $2, $3, $4, $5), NULL, $5), $5)"
	followSQL = "SELECT * FROM sluice.each_line(sluice.run_for_twin($1, sluice.take_changes($1, $2, $3, $4, $5), NULL, $5))"
	writeSQL  = "SELECT * FROM sluice.run_for_twin($1, sluice.write_twin($1, $2, $3, $5, $6), $4, $6)"
	sumSQL    = "SELECT * FROM sluice.end_sum($1, sluice.run_for_twin($1, sluice.sum_rows($1, $2, $3, $4, $5, $6), NULL, $6), $6)"
)

func (m *Move) asOwner(sql string, args ...string) shardwire.Statement {
	s := catalog.Privileged("", slices.Concat(m.twins[:1], args, []string{m.path})...)
	s.SQL = sql
	return s
}

// Run runs parts in one transaction at READ COMMITTED, those for one shard in order, and returns the messages of each.
type Run func([]txn.Statement) ([][]byte, error)

// Step is work that must commit whole. It reports whether there may be more of its kind,
// and fails if the table is no longer as it was when the twins were made.
type Step func(Run) (more bool, err error)

// Copy gives the twins further rows of the table, in rounds, for as long as goOn says.
func (m *Move) Copy(run Run, goOn func() bool) (more bool, err error) {
	var writes []txn.Statement
	for reading := upTo(m.sources); len(reading) > 0; {
		// A shard reads its next rows as soon as it has stored its share of the last ones.
		answers, err := run(append(writes, calls(reading, m.asOwner(readSQL, m.line, m.room()))...))
		if err != nil {
			return false, err
		}
		added := shares{}
		var unfinished []int
		for i, messages := range answers[len(writes):] {
			rows, err := pgwire.Rows(messages)
			for n := 0; n < len(rows) && err == nil; n++ {
				err = m.deal(rows[n][0], added.give)
			}
			if err != nil {
				return false, err
			}
			if rows != nil {
				unfinished = append(unfinished, reading[i])
			}
		}
		if writes, err = m.writes(nil, added); err != nil {
			return false, err
		}
		if reading = unfinished; reading != nil && !goOn() {
			_, err := run(writes)
			return true, err
		}
	}
	return false, nil
}

// IndexEarly is the Step that comes before the first Copy. It builds one index that calls users' code, and that the copy then fills.
func (m *Move) IndexEarly(run Run) (more bool, err error) { return m.index(run, true) }

// Index is the Step that follows the last Copy. It builds one index.
func (m *Move) Index(run Run) (more bool, err error) { return m.index(run, false) }

func (m *Move) index(run Run, early bool) (more bool, err error) {
	answers, err := run(calls(upTo(m.shards), catalog.Privileged("index_twin", m.twins[0], strconv.FormatBool(early), m.path)))
	for i := 0; i < len(answers) && !more && err == nil; i++ {
		var built [][][]byte
		built, err = pgwire.Rows(answers[i])
		more = built != nil
	}
	return more, err
}

// Follow is the Step that follows the last Index. It applies some of each source's log.
func (m *Move) Follow(run Run) (more bool, err error) {
	answers, err := run(calls(upTo(m.sources), m.asOwner(followSQL, m.line, m.room())))
	if err != nil {
		return false, err
	}
	changes, err := pgwire.Rows(slices.Concat(answers...))
	all := tally{}
	for i := 0; i < len(changes) && err == nil; i++ {
		if change := changes[i][0]; len(change) == 0 {
			more = true
		} else {
			err = m.deal(change[1:], func(p place, row []byte) { all.count(p, row, change[0] == '+') })
		}
	}
	if err != nil {
		return false, err
	}
	writes, err := m.writes(all.net())
	if len(writes) > 0 && err == nil {
		_, err = run(writes)
	}
	return more, err
}

// shares has rows by where they go.
type shares map[place][][]byte

func (s shares) give(p place, row []byte) { s[p] = append(s[p], row) }

// tally has how many copies of each row a twin gains.
type tally map[placed]int

type placed struct {
	place
	row string
}

func (t tally) count(p place, row []byte, added bool) {
	if added {
		t[placed{p, string(row)}]++
	} else {
		t[placed{p, string(row)}]--
	}
}

// net leaves out the rows that are both added and removed, so that the rest can be applied in any order.
func (t tally) net() (removed, added shares) {
	removed, added = shares{}, shares{}
	for p, count := range t {
		for range count {
			added.give(p.place, []byte(p.row))
		}
		for range -count {
			removed.give(p.place, []byte(p.row))
		}
	}
	return removed, added
}

// writes returns the parts that apply them.
func (m *Move) writes(removed, added shares) (parts []txn.Statement, err error) {
	places := slices.AppendSeq(slices.Collect(maps.Keys(removed)), maps.Keys(added))
	slices.SortFunc(places, func(a, b place) int { return cmp.Or(a.shard-b.shard, a.twin-b.twin) })
	types := pgtype.NewMap()
	for _, p := range slices.Compact(places) {
		for side, rows := range [][][]byte{removed[p], added[p]} {
			if rows == nil {
				continue
			}
			lines, err := types.Encode(pgtype.TextArrayOID, pgtype.BinaryFormatCode, rows, nil)
			if err != nil {
				return nil, err
			}
			parts = append(parts, calls([]int{p.shard}, m.write(p.twin, side == 1, lines))...)
		}
	}
	return parts, nil
}

// write returns the statement that gives a twin some rows, or takes them from it. All its arguments are in binary.
func (m *Move) write(twin int, adds bool, lines []byte) shardwire.Statement {
	flag := []byte{0}
	if adds {
		flag[0] = 1
	}
	s, args := m.asOwner(writeSQL, "", "", ""), [][]byte{[]byte(m.twins[0]), []byte(m.spelling), flag, lines, []byte(m.path)}
	if twin > 0 {
		s, args = catalog.Privileged("write_twin_entries", "", "", "", ""), [][]byte{args[0], []byte(m.twins[twin]), flag, lines}
	}
	s.Bind = append(pgwire.AppendValues([]byte{0, 1, 0, pgtype.BinaryFormatCode}, args), 0, 0)
	return s
}

// calls returns a part for each shard. They claim no table, since no other transaction sees what they write or waits for what they lock.
func calls(shards []int, s shardwire.Statement) (parts []txn.Statement) {
	s.Effect, s.Access = shardwire.Writes, shardwire.Access{Proof: shardwire.Proved, Sight: shardwire.Blind}
	for _, shard := range shards {
		parts = append(parts, txn.Statement{Statement: s, Shard: shard, Joined: true})
	}
	return parts
}

func upTo(n int) []int {
	numbers := make([]int, n)
	for i := range numbers {
		numbers[i] = i
	}
	return numbers
}
