package globalkey

import (
	"strconv"

	"github.com/sluicedb/sluice/internal/gateway/txn"
)

// TakeOver readies c to check the notes so far of another's statement, which goes on afterwards.
func (c *Checker) TakeOver(from *Checker) {
	c.met, c.Targets, c.Stepped = from.met, from.Targets, from.Stepped
}

// Shelve returns the parts that set the notes of foreign keys aside on some shards, or bring them back. Shelves count from 1.
func Shelve(shards []int, shelf int, back bool) (parts []txn.Statement) {
	for _, shard := range shards {
		parts = append(parts, call(shard, "shelve_key_notes", strconv.Itoa(shelf), strconv.FormatBool(back)))
	}
	return parts
}
