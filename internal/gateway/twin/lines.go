package twin

import (
	"bytes"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/globalkey"
	"github.com/sluicedb/sluice/internal/shardkey"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

var errMalformed = sqlerr.New(sqlerr.CodeInternal, "a shard's rows for a new placement are malformed")

// place is one twin on one shard.
type place struct{ shard, twin int }

// deal passes on the rows that a line stands for: its own, and its entries. A backend would take several times as long to hash them.
// It changes the line.
func (m *Move) deal(line []byte, give func(place, []byte)) error {
	key, rest, ok := cutField(line)
	owner := shardkey.NullHash
	if key != nil {
		owner = shardkey.Sum(key)
	}
	for i := 0; i < len(m.keys) && ok; i++ {
		var value, ranges []byte
		if value, rest, ok = cutField(rest); ok {
			ranges, rest, ok = cutField(rest)
		}
		if ok && value != nil {
			hash, entry := globalkey.NewEntry(value, ranges, owner)
			give(place{m.ranges.Shard(hash), 1 + i}, entry)
		}
	}
	if !ok {
		return errMalformed
	}
	if len(rest) == 1 { // the table has no column
		rest = []byte("()")
	}
	rest[0] = '('
	switch m.Table.Kind {
	case catalog.Distributed:
		give(place{shard: m.ranges.Shard(owner)}, rest)
	case catalog.Reference:
		for shard := range m.shards {
			give(place{shard: shard}, rest)
		}
	default:
		give(place{}, rest)
	}
	return nil
}

// cutField takes a row's text from the delimiter before a field, as PostgreSQL prints it. It returns
// the field, which is nil for NULL, and the text from the next delimiter on.
func cutField(text []byte) (field, rest []byte, ok bool) {
	if len(text) < 2 {
		return nil, nil, false
	}
	if text[1] != '"' {
		end := 1 + bytes.IndexAny(text[1:], ",)")
		if end > 1 {
			field = text[1:end]
		}
		return field, text[end:], end > 0
	}
	field = []byte{}
	for i := 2; i+1 < len(text); i++ {
		if doubled := text[i] == '"' || text[i] == '\\'; doubled && text[i+1] == text[i] {
			i++
		} else if text[i] == '"' {
			return field, text[i+1:], true
		}
		field = append(field, text[i])
	}
	return nil, nil, false
}
