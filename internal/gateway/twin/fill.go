package twin

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A step reads up to shardRoom bytes of lines from each source, and totalRoom from all, or else one row from each.
const shardRoom, totalRoom = 1 << 20, 16 << 20

func (m *Move) room() string { return strconv.Itoa(min(shardRoom, totalRoom/m.sources)) }

// Run runs parts in one transaction at READ COMMITTED, those for one shard in order, and returns the messages of each.
type Run func([]txn.Statement) ([][]byte, error)

// Copy fills the twins with the table's rows.
func (m *Move) Copy(run Run) error {
	reading := upTo(m.sources)
	if _, err := run(calls(reading, "open_rows", m.twins[0], m.lines)); err != nil {
		return err
	}
	var writes []txn.Statement
	for len(reading) > 0 {
		// A shard reads its next rows as soon as it has stored its share of the last ones.
		answers, err := run(append(writes, calls(reading, "read_rows", m.twins[0], m.room())...))
		if err != nil {
			return err
		}
		pages, err := decode[[]string](answers[len(writes):])
		if err != nil {
			return err
		}
		var unfinished []int
		for i, page := range pages {
			if page != nil {
				unfinished = append(unfinished, reading[i])
			}
		}
		reading = unfinished
		if writes, err = m.writes(changes{Added: slices.Concat(pages...)}); err != nil {
			return err
		}
	}
	return nil
}

// Index follows Copy.
func (m *Move) Index(run Run) error {
	_, err := run(calls(upTo(m.shards), "index_twins", m.twins[0]))
	return err
}

// changes has lines, or the rows of one twin on one shard.
type changes struct {
	Removed, Added []string
	// More says that a source may have later ones.
	More bool
}

// Follow applies the oldest changes in each source's log, and reports whether it may have left any.
// It fails if the table is no longer as it was when the twins were made.
func (m *Move) Follow(run Run) (more bool, err error) {
	answers, err := run(calls(upTo(m.sources), "take_changes", m.twins[0], m.lines, m.room()))
	if err != nil {
		return false, err
	}
	taken, err := decode[changes](answers)
	if err != nil {
		return false, err
	}
	all := net(taken)
	writes, err := m.writes(all)
	if len(writes) > 0 && err == nil {
		_, err = run(writes)
	}
	return all.More, err
}

// net leaves out the lines that are both added and removed, so that the rest can be applied in any order.
func net(taken []changes) (all changes) {
	counts := map[string]int{}
	for _, c := range taken {
		all.More = all.More || c.More
		for _, line := range c.Removed {
			counts[line]--
		}
		for _, line := range c.Added {
			counts[line]++
		}
	}
	for line, count := range counts {
		for range count {
			all.Added = append(all.Added, line)
		}
		for range -count {
			all.Removed = append(all.Removed, line)
		}
	}
	return all
}

type place struct{ shard, twin int }

var errMalformed = sqlerr.New(sqlerr.CodeInternal, "a shard's rows for a new placement are malformed")

// writes returns the parts that apply lines.
func (m *Move) writes(lines changes) (parts []txn.Statement, err error) {
	removed, err := m.sort(lines.Removed)
	if err != nil {
		return nil, err
	}
	added, err := m.sort(lines.Added)
	if err != nil {
		return nil, err
	}
	places := slices.AppendSeq(slices.Collect(maps.Keys(removed)), maps.Keys(added))
	slices.SortFunc(places, func(a, b place) int { return cmp.Or(a.shard-b.shard, a.twin-b.twin) })
	for _, p := range slices.Compact(places) {
		parts = append(parts, calls([]int{p.shard}, "write_twin", m.twins[0], m.twins[p.twin], asJSON(removed[p]), asJSON(added[p]))...)
	}
	return parts, nil
}

// sort returns the rows in some lines, by where they go.
func (m *Move) sort(lines []string) (map[place][]string, error) {
	rows := map[place][]string{}
	for _, line := range lines {
		first, rest, _ := strings.Cut(line, " ")
		second, row, _ := strings.Cut(rest, " ")
		twin, twinErr := strconv.Atoi(first)
		shard, shardErr := strconv.Atoi(second)
		if twinErr != nil || shardErr != nil || twin < 0 || twin >= len(m.twins) || shard < everyShard || shard >= m.shards {
			return nil, errMalformed
		}
		last := shard
		if shard == everyShard {
			shard, last = 0, m.shards-1
		}
		for ; shard <= last; shard++ {
			rows[place{shard, twin}] = append(rows[place{shard, twin}], row)
		}
	}
	return rows, nil
}

// decode reads the one JSON value of each answer. NULL gives the zero value.
func decode[T any](answers [][]byte) ([]T, error) {
	values := make([]T, len(answers))
	for i, messages := range answers {
		rows, err := pgwire.Rows(messages)
		if err != nil || len(rows) != 1 || len(rows[0]) != 1 || rows[0][0] != nil && json.Unmarshal(rows[0][0], &values[i]) != nil {
			return nil, errMalformed
		}
	}
	return values, nil
}

// calls returns a part for each shard. They claim no table, since no other transaction sees what they write or waits for what they lock.
func calls(shards []int, function string, args ...string) (parts []txn.Statement) {
	s := catalog.Privileged(function, args...)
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
