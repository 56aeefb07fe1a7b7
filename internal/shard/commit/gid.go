package commit

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/txid"
)

// GID is the name of a prepared transaction. It holds all that a later term needs
// to finish it, and to hold up only the statements on its keys until then.
type GID struct {
	Attempt       txid.Attempt
	Home          uint32
	HomeTerm      uint64
	ChangesSchema bool
	Cover
}

// Cover may seem to hold more tables and keys than a transaction has used.
type Cover struct {
	Tables TableFilter
	Keys   KeyFilter
	// Lacks has the bits that are in none of its tables' marks. It tells apart the tables that share a bit in Tables.
	Lacks uint64
}

// TableFilter has a bit for each table, which others share.
type TableFilter uint64

const everyTable = ^TableFilter(0)

// tableFilter keeps to the bits that earlier releases gave.
func tableFilter(tables shardwire.Tables) (f TableFilter) {
	const shared = 61
	if tables.Endless() {
		f, tables = 1<<shared-1, tables.Within(pseudoTables)
	}
	for oid := range tables.OIDs() {
		if pseudoTables.Has(oid) {
			f |= 1 << (shared - 1 + oid)
		} else if !shardwire.Definitions.Has(oid) { // no statement names that, and it would take some table's bit
			f |= 1 << (oid % shared)
		}
	}
	return f
}

var pseudoTables = shardwire.Notifications.With(shardwire.UnknownTables).With(shardwire.Catalogs)

// markOf returns a table's four bits in a Bloom filter.
func markOf(oid uint32) (mark uint64) {
	hash := uint64(oid) * 0x9e3779b97f4a7c15
	for range 4 {
		mark |= 1 << (hash >> 58)
		hash <<= 6
	}
	return mark
}

func lackedBy(tables shardwire.Tables) uint64 {
	if tables.Endless() {
		return 0
	}
	lacks := ^uint64(0)
	for oid := range tables.OIDs() {
		lacks &^= markOf(oid)
	}
	return lacks
}

func (c *Cover) meets(tables shardwire.Tables) bool {
	if tables.Meets(shardwire.Definitions) && c.Lacks&markOf(firstOf(shardwire.Definitions)) == 0 { // only its mark tells of that
		return true
	}
	if tables.Endless() {
		return c.Tables&tableFilter(tables) != 0
	}
	for oid := range tables.OIDs() {
		if c.Lacks&markOf(oid) == 0 && c.Tables&tableFilter(shardwire.Table(oid)) != 0 {
			return true
		}
	}
	return false
}

// KeyFilter is a Bloom filter of shard keys, small enough for a GID.
type KeyFilter [6]uint64

var everyKey = KeyFilter{1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<64 - 1}

// filterOf takes its bits from the low end of a hash, since the high end picks the shard.
func filterOf(hash uint64) (f KeyFilter) {
	for range 3 {
		bit := hash & 0xffff % uint64(64*len(f))
		f[bit/64] |= 1 << (bit % 64)
		hash >>= 16
	}
	return f
}

func (f *KeyFilter) add(keys shardwire.Keys) {
	if keys.All {
		*f = everyKey
	}
	for _, hash := range keys.Hashes {
		for i, word := range filterOf(hash) {
			f[i] |= word
		}
	}
}

func (f *KeyFilter) overlaps(keys shardwire.Keys) bool {
	for _, hash := range keys.Hashes {
		with := *f
		if with.add(shardwire.Keys{Hashes: []uint64{hash}}); with == *f {
			return true
		}
	}
	return keys.All || *f == everyKey
}

// CoverOf returns one that stands for a footprint.
func CoverOf(f *Footprint) (c Cover) {
	c.Tables = tableFilter(f.writes) | tableFilter(f.locks)
	c.Lacks = lackedBy(f.writes) & lackedBy(f.locks)
	for i := range f.touches {
		c.Keys.add(f.touches[i].Keys)
	}
	return c
}

func (g *GID) footprint() Footprint {
	f := Footprint{advisory: []Advisory{everyAdvisory}, cover: &g.Cover}
	t := Touch{cover: f.cover, Writes: Everything.Writes, Locks: shardwire.AllTables, Removes: Everything.Writes, Moves: true}
	if g.ChangesSchema {
		t.Writes = shardwire.AllTables
	}
	if g.Keys == everyKey { // as for any lock on a whole table
		t.Mode = shardwire.AccessExclusive
	}
	if all := tableFilter(Everything.Writes); g.Tables&all == all { // as for any code that locks one
		f.emptied = t.Writes
	}
	f.Add(t)
	return f
}

// coverBytes leaves out Lacks, which follows unless it is zero. Earlier releases wrote none.
const coverBytes = 8 + 8*len(KeyFilter{})

// Append appends the name. It has only letters, digits, '-', '_' and ':', so it needs no escaping in SQL.
func (g *GID) Append(b []byte) []byte {
	b = g.Attempt.Append(append(b, "sluice1:"...))
	for _, n := range [...]uint64{uint64(g.Attempt.N), uint64(g.Home), g.HomeTerm} {
		b = strconv.AppendUint(append(b, ':'), n, 10)
	}
	b = strconv.AppendBool(append(b, ':'), g.ChangesSchema)
	if g.Tables == everyTable && g.Keys == everyKey && g.Lacks == 0 {
		return b
	}
	cover := binary.BigEndian.AppendUint64(make([]byte, 0, coverBytes+8), uint64(g.Tables))
	for _, word := range g.Keys {
		cover = binary.BigEndian.AppendUint64(cover, word)
	}
	if g.Lacks != 0 {
		cover = binary.BigEndian.AppendUint64(cover, g.Lacks)
	}
	return base64.RawURLEncoding.AppendEncode(append(b, ':'), cover)
}

func (g GID) String() string { return string(g.Append(nil)) }

// ParseGID reads what Append wrote.
func ParseGID(s string) (GID, error) {
	g := GID{Cover: Cover{Tables: everyTable, Keys: everyKey}}
	fields := strings.Split(s, ":")
	if len(fields) >= 6 {
		// Whatever fails to parse fails the comparison below.
		g.Attempt.ID, _ = txid.Parse(fields[1])
		_, _ = fmt.Sscan(strings.Join(fields[2:6], " "), &g.Attempt.N, &g.Home, &g.HomeTerm, &g.ChangesSchema)
	}
	if cover, err := base64.RawURLEncoding.DecodeString(fields[len(fields)-1]); err == nil && len(cover) >= coverBytes {
		g.Tables = TableFilter(binary.BigEndian.Uint64(cover))
		for i := range g.Keys {
			g.Keys[i] = binary.BigEndian.Uint64(cover[8+8*i:])
		}
		if len(cover) == coverBytes+8 {
			g.Lacks = binary.BigEndian.Uint64(cover[coverBytes:])
		}
	}
	if g.String() != s {
		return GID{}, fmt.Errorf("prepared transaction %q is not one of Sluice's", s)
	}
	return g, nil
}
