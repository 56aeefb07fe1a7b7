package globalkey

import (
	"strconv"

	"github.com/sluicedb/sluice/internal/gateway/txn"
)

// TakeOver readies c to check the notes so far of another's statement, which goes on afterwards. Entries that were made ahead
// of their rows are then redeemed or deleted. The transaction keeps others from those that it deletes, until their rows come.
func (c *Checker) TakeOver(from *Checker) {
	c.reserved, c.met, from.reserved = from.reserved, from.met, nil
}

// Shelve returns the parts that set the notes of foreign keys aside on some shards, or bring them back. Shelves count from 1.
func Shelve(shards []int, shelf int, back bool) (parts []txn.Statement) {
	for _, shard := range shards {
		parts = append(parts, call(shard, "shelve_key_notes", strconv.Itoa(shelf), strconv.FormatBool(back)))
	}
	return parts
}
