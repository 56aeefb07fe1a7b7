package shardwire

import (
	"hash/crc32"
	"slices"
	"strings"
)

// Access is what the planner has proved about a statement on one shard. The zero value
// proves nothing: the statement may then read, write and lock anything that its Effect allows.
//
// It covers all that the statement sets off: views, policies, defaults, triggers, functions and cascades.
type Access struct {
	Proof Proof
	// Mode is the strongest in which it takes Locks. If that is on whole tables, as from LOCK TABLE or DDL, Keys is All.
	Mode LockMode

	Sight     Sight
	Grip      Grip
	Waits     Waits
	Code      Code
	Sequences Sequences
	Care      Care

	Addition Addition

	// Keys are the shard keys of the rows that it touches in distributed tables.
	Keys Keys
	// Reads has the tables that it searches, the targets of UPDATE, DELETE and FOR UPDATE among them.
	Reads Tables
	// Direct has those among Reads that only the statement itself searches, and none of its code.
	Direct Tables `json:"-"`
	// Writes has the tables in which it may insert, update or delete.
	Writes Tables
	// Locks has those that it may lock in its Mode, or in which it may so lock rows without changing them.
	Locks Tables
	// Refers has the tables whose rows it may lock to check a foreign key.
	Refers Tables
	// Seizes has those among Writes where it may store a unique key that another row has had, and so wait for its removal.
	Seizes Tables
	// Removes has those where it may free a unique key, and Rekeys those where that waits for whoever refers to the row.
	Removes, Rekeys Tables
	// Named has those where the keys that it frees are confined by Freed, and those that it takes by Seized.
	Named Tables `json:"-"`
	// Steady has those among Reads that must not be seen to change while it runs, at READ COMMITTED too.
	// The code that a write to a reference table sets off reads them on every copy.
	// In Blind DDL they are those that its functions have read, in which an imported snapshot must show the last holders of Locks.
	Steady Tables
	// Sheds has those that its code may lock whole, and give up again by a handler's rollback, and their partitions.
	Sheds Tables

	// Uses names its tables exactly, with or without Proved, but for those of dynamic SQL. It is not sent: the gateway keeps it for the commit.
	Uses []TableUse `json:"-" wire:"-"`

	// Row is the one row that it names by a unique key, or zero.
	Row Row
	// Keyed takes the place of Row in a savepoint, for a statement that locks its row other than to add to it.
	Keyed Row
	// Parents, unless empty, has all the rows that it may lock in Refers.
	Parents []Row
	// Seized and Freed are for Named.
	Seized, Freed ColumnValues `json:"-"`
}

// LocksTables reports whether a's Locks are on whole tables.
func (a *Access) LocksTables() bool { return a.Mode.OnTable() }

// MayRead reports whether a may read the one row that another names.
func (a *Access) MayRead(named *Access) bool {
	return !a.Proved() || a.Reads.Meets(named.Reads) && a.Keys.Overlaps(named.Keys) && (!a.Pointed() || !a.Row.Differs(named.Row))
}

// ColumnValues confines some rows: in each column of which it lists values, each row has one of those.
// A value is named as the Row of a key with only that column.
type ColumnValues []Row

// Excludes reports whether no row fits both.
func (v ColumnValues) Excludes(other ColumnValues) bool {
	return slices.ContainsFunc(v, func(first Row) bool {
		isShared := func(value Row) bool { return value.Key() == first.Key() && slices.Contains(other, value) }
		return slices.ContainsFunc(other, first.Differs) && !slices.ContainsFunc(v, isShared)
	})
}

// Row names a row by its values in one of its table's unique keys.
type Row uint64

// UniqueKey stands for one of a table's unique keys, in every version of the schema. The zero value is
// for locks that are no rows, and for keys under which a row can come to have another name.
type UniqueKey uint32

const uniqueKeyBits = 24

// UniqueKeyOf returns the key that has these columns.
func UniqueKeyOf(columns []string) UniqueKey {
	return UniqueKey(crc32.ChecksumIEEE([]byte(strings.Join(columns, "\x00")))%(1<<uniqueKeyBits-1) + 1)
}

// MixHash adds a value's hash to that of a row. An odd multiplier keeps (a, b) apart from (b, a).
func MixHash(row, value uint64) uint64 { return row*0x9e3779b97f4a7c15 + value }

// RowOf names a row. The hash covers the table and the values. Values that the key takes as equal must give equal hashes.
func RowOf(key UniqueKey, hash uint64) Row { return Row(hash<<uniqueKeyBits | uint64(key)) }

// Key returns the unique key by which r is named.
func (r Row) Key() UniqueKey { return UniqueKey(r & (1<<uniqueKeyBits - 1)) }

// Differs reports whether r and other, if they are of one table, are surely two rows.
func (r Row) Differs(other Row) bool { return r != other && r.Key() == other.Key() && r.Key() != 0 }

// Slot returns r's place in a table of 2^bits.
func (r Row) Slot(bits int) int { return int(uint64(r) * 0x9e3779b97f4a7c15 >> (64 - bits)) }

// Heat says how often a row is taken: 0 up to about once a second, and one more for each fourfold rate.
type Heat byte

// MaxKeys is the most key hashes that Keys lists.
const MaxKeys = 256

// Keys is a set of shard key hashes. The zero value is empty: it suits a statement that only reads
// reference or plain tables, and overlaps only All. Scans have All, and so has whatever
// writes or locks rows of a reference or plain table.
type Keys struct {
	All    bool
	Hashes []uint64
}

// Add widens k to hold other too.
func (k *Keys) Add(other Keys) {
	k.All = k.All || other.All
	for _, h := range other.Hashes {
		if !k.All && !slices.Contains(k.Hashes, h) {
			k.Hashes = append(k.Hashes, h)
			k.All = len(k.Hashes) > MaxKeys
		}
	}
	if k.All {
		k.Hashes = nil
	}
}

// Overlaps reports whether work on k can be affected by work on other.
func (k Keys) Overlaps(other Keys) bool {
	if k.All || other.All {
		return true
	}
	for _, h := range k.Hashes {
		if slices.Contains(other.Hashes, h) {
			return true
		}
	}
	return false
}
