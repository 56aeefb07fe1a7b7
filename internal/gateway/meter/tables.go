package meter

import (
	"encoding/json"
	"strconv"
	"strings"
)

// tableRow is a row of pg_stat_user_tables or its kin.
type tableRow map[string]any

// name tells the row from the view's others. Unlike an OID it is the same on every shard.
func (r tableRow) name() [3]any { return [3]any{r["schemaname"], r["relname"], r["indexrelname"]} }

// table returns the table's OID, which JSON has as a string, or zero.
func (r tableRow) table() uint32 {
	text, _ := r["relid"].(string)
	oid, _ := strconv.ParseUint(text, 10, 32)
	return uint32(oid)
}

func (r tableRow) number(column string) float64 {
	n, _ := r[column].(float64) // NULL counts as zero
	return n
}

// SumTables takes each shard's rows of such a view as a JSON array, and returns shard 0's with the others' counts added.
// Placement says of a table, by its OID on shard 0, whether it is on all shards, and whether each has all its rows.
func SumTables(shards [][]byte, placement func(oid uint32) (spread, copied bool)) ([]byte, error) {
	all := make([][]tableRow, len(shards))
	for shard, text := range shards {
		if err := json.Unmarshal(text, &all[shard]); err != nil {
			return nil, err
		}
	}
	sums := map[[3]any]tableRow{}
	for _, row := range all[0] {
		sums[row.name()] = row
	}
	for _, rows := range all[1:] {
		for _, row := range rows {
			sum := sums[row.name()]
			if spread, copied := placement(sum.table()); spread {
				sum.add(row, copied)
			}
		}
	}
	return json.Marshal(all[0])
}

func (r tableRow) add(other tableRow, copied bool) {
	for column, value := range other {
		switch value := value.(type) {
		case string: // a name, an OID or a time
			if own, _ := r[column].(string); strings.HasPrefix(column, "last_") {
				r[column] = max(own, value)
			}
		case float64:
			if strings.HasSuffix(column, "_count") || copied && strings.HasPrefix(column, "n_") { // each shard counts the same event
				r[column] = max(r.number(column), value)
			} else {
				r[column] = r.number(column) + value
			}
		}
	}
}

// SumEstimates adds up the shards' JSON objects of numbers by relation and column. A negative one has not been measured.
func SumEstimates(shards [][]byte) ([]byte, error) {
	sums := map[string]map[string]int64{}
	for _, text := range shards {
		var relations map[string]map[string]int64
		if err := json.Unmarshal(text, &relations); err != nil {
			return nil, err
		}
		for name, columns := range relations {
			if sums[name] == nil {
				sums[name] = map[string]int64{}
			}
			for column, n := range columns {
				if n >= 0 {
					sums[name][column] += n
				}
			}
		}
	}
	return json.Marshal(sums)
}
