package commit

import (
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// maxTables bounds the tables that a byTable tells apart, dropped ones included. Past it their times count for all.
const maxTables = 1 << 16

// catalogs is the one table that an Endless set commonly lacks.
var catalogs = firstOf(shardwire.Catalogs)

func firstOf(tables shardwire.Tables) uint32 {
	for oid := range tables.OIDs() {
		return oid
	}
	return 0
}

// byTable has the latest of the timestamps given for each table.
type byTable struct {
	each map[uint32]timestamp.Timestamp
	// all counts for every table but the catalogs, and last is the latest of any.
	all, last timestamp.Timestamp
}

func (b *byTable) raise(tables shardwire.Tables, at timestamp.Timestamp) {
	if tables == "" {
		return
	}
	if len(b.each) >= maxTables {
		b.all, b.each = b.last, map[uint32]timestamp.Timestamp{catalogs: b.last}
	}
	if b.last = timestamp.Max(b.last, at); tables.Endless() {
		b.all, tables = timestamp.Max(b.all, at), tables.Within(shardwire.Catalogs)
	}
	for oid := range tables.OIDs() {
		if b.each == nil {
			b.each = map[uint32]timestamp.Timestamp{}
		}
		b.each[oid] = timestamp.Max(b.each[oid], at)
	}
}

// after returns the latest timestamp of some tables, or zero if that is not above from.
func (b *byTable) after(tables shardwire.Tables, from timestamp.Timestamp) (last timestamp.Timestamp) {
	if !from.Less(b.last) {
		return last
	}
	if tables.Endless() {
		return b.last
	}
	for oid := range tables.OIDs() {
		last = timestamp.Max(last, b.of(oid))
	}
	return above(last, from)
}

func (b *byTable) of(oid uint32) timestamp.Timestamp {
	return timestamp.Max(b.each[oid], b.common(oid))
}

// common returns the time that a table has from sets which did not name it.
func (b *byTable) common(oid uint32) (at timestamp.Timestamp) {
	if oid == catalogs {
		return at
	}
	return b.all
}

// raisedAfter reports whether one of the tables has a timestamp above from.
func (b *byTable) raisedAfter(tables shardwire.Tables, from timestamp.Timestamp) bool {
	return !b.after(tables, from).IsZero()
}

// above returns at if it is later than from, and else zero.
func above(at, from timestamp.Timestamp) timestamp.Timestamp {
	if from.Less(at) {
		return at
	}
	return timestamp.Timestamp{}
}

func earlier(a, b timestamp.Timestamp) timestamp.Timestamp {
	if a.Less(b) {
		return a
	}
	return b
}
