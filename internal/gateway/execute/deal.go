package execute

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/sluicedb/sluice/internal/gateway/plan/physical"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// dealt gives each shard the gathered rows whose keys it owns.
type dealt struct{ *physical.Deal }

func (d dealt) action() string   { return fmt.Sprintf("Deal out the rows of step %d by key", d.Step+1) }
func (dealt) allowsCursor() bool { return false }

func (d dealt) add(e *execution, step *physical.Step, results pgwire.Formats) (*partSet, error) {
	owners, targets, err := d.owners(e)
	switch {
	case err != nil:
		return nil, err
	case d.Draws && len(targets) > 1:
		return nil, errUnnumbered
	case d.AndRoute:
		targets = e.shardsOf(step)
	case len(targets) == 0:
		targets = []target{{shard: e.run.anyShard()}}
	}
	parts, rows := e.newParts(owners), e.tables[d.Step]
	if parts.numbered = d.Numbered; d.Numbered {
		results = withTextColumn(results)
	}
	if rows.spilled != nil && e.prefix == "" {
		if err := e.followSpilled(parts, rows.spilled.owners); err != nil {
			return nil, err
		}
	}
	return parts, e.addShares(parts, step, results, map[int][]table{d.Step: rows.divide(owners, e.run.env.Catalog.Shards)}, targets)
}

// ownerSize is about what a row's place takes in memory while its triggers are kept in order.
const ownerSize = 8

// followSpilled tells parts the shards of rows that have spilled: a piece at a time, or all at once if their triggers have an order.
func (e *execution) followSpilled(parts *partSet, spilled *owners) (err error) {
	parts.laterOwners = spilled
	if parts.owners, err = spilled.next(); err != nil || !e.query.Calls || !e.run.ordersRows() {
		return err
	}
	for more := parts.owners; len(more) > 0; parts.owners = append(parts.owners, more...) {
		if err := e.run.reserve(ownerSize * len(more)); err != nil {
			return err
		}
		if more, err = spilled.next(); err != nil {
			return err
		}
	}
	e.run.owners = parts.owners
	return nil
}

// owners is deal for the gathered rows. Those that have spilled keep their own list of owners.
func (d dealt) owners(e *execution) (owners []int, targets []target, err error) {
	if rows := e.tables[d.Step]; rows.spilled != nil {
		for shard, share := range rows.divide(nil, e.run.env.Catalog.Shards) {
			if share.rows > 0 {
				targets = append(targets, target{shard: shard, keys: shardwire.Keys{All: true}})
			}
		}
		return nil, targets, nil
	}
	hashes, err := e.hashColumn(e.tables[d.Step].column(d.Column), d.Type)
	if err != nil {
		return nil, nil, err
	}
	ranges := e.run.env.Catalog.Ranges
	if d.Upsert == nil {
		owners, targets = deal(hashes, ranges)
		return owners, targets, nil
	}
	met, allNew, err := e.meetConflicts(d.Upsert, e.tables[d.Step], hashes)
	owners, targets = deal(met, ranges)
	for i := range targets {
		t := &targets[i]
		// A row may end up under its own key, or meet one that has taken the value since.
		if t.keys.All = t.keys.All || !allNew; t.keys.All {
			t.keys.Hashes = nil
		}
	}
	return owners, targets, err
}

// deal returns the shard of each hash, and the shards that have any.
func deal(hashes []uint64, ranges *shardkey.Ranges) (owners []int, targets []target) {
	owners = make([]int, len(hashes))
	for i, hash := range hashes {
		owners[i] = ranges.Shard(hash)
	}
	return owners, appendTargets(nil, slices.Clone(hashes), ranges)
}

// hashColumn returns the hash of each gathered key.
func (e *execution) hashColumn(column *array, t shardkey.Type) ([]uint64, error) {
	hashes := make([]uint64, column.count)
	var unread []int
	var keys [][]byte
	rest := column.elements()
	for i := range hashes {
		var key []byte
		var ok bool
		key, rest, _ = pgwire.CutValue(rest)
		if hashes[i], ok = t.Hash(shardkey.Value{Data: key}); !ok {
			unread, keys = append(unread, i), append(keys, key)
		}
	}
	if len(keys) == 0 {
		return hashes, nil
	}
	return hashes, evaluateKeys(e.askHarmless, t, keys, false, "UTF8", func(hash uint64, _ []byte) {
		hashes[unread[0]], unread = hash, unread[1:]
	})
}

// evaluateKeys has PostgreSQL read keys. For each it calls use with the hash and a fixed spelling, or nil if it is not valid.
func evaluateKeys(ask asker, t shardkey.Type, keys [][]byte, binary bool, encoding string, use func(uint64, []byte)) error {
	var list array
	for _, key := range keys {
		list.add(key)
	}
	sql, element := t.HashQuery(binary)
	args := []argument{list.argument(element)}
	if !binary {
		args = append(args, argument{value: []byte(encoding)})
	}
	return ask(sql, args, func(row [][]byte) { use(parseHash(row[0]), row[1]) })
}

// parseHash reads what sluice.key_hash returns.
func parseHash(text []byte) uint64 {
	n, _ := strconv.ParseInt(string(text), 10, 64)
	return uint64(n)
}
