package shardwire

import (
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strings"
)

// Tables is a set of tables, by their OIDs on shard 0. Equal sets are equal strings: the OIDs in ascending order,
// four bytes each. After the byte allBut they are those that the set lacks.
type Tables string

const allBut = "*"

const (
	// NoTables is the empty set, and AllTables holds every table.
	NoTables  Tables = ""
	AllTables Tables = allBut

	// Notifications stands for the table in which they wait for their listeners. No table has its OID, nor the next three.
	Notifications Tables = "\x00\x00\x00\x01"
	// UnknownTables stands for those that the gateway's catalog lacks: system tables, temporary ones, and any that DDL has just made.
	UnknownTables Tables = "\x00\x00\x00\x02"
	// Catalogs is written only by transactions that change the schema.
	Catalogs Tables = "\x00\x00\x00\x03"
	// Definitions is written by all DDL but that which replaces or drops a function. That writes everything else.
	Definitions Tables = "\x00\x00\x00\x04"
)

// Table returns the set of one table. In an Access, a partition or an inheriting table goes by the root of its tree.
func Table(oid uint32) Tables {
	var b [4]byte
	return Tables(binary.BigEndian.AppendUint32(b[:0], oid))
}

// Endless reports whether t holds all tables but a few.
func (t Tables) Endless() bool { return len(t)%4 != 0 }

func (t Tables) listed() Tables { return t[len(t)%4:] }

func (t Tables) first() uint32 {
	return uint32(t[0])<<24 | uint32(t[1])<<16 | uint32(t[2])<<8 | uint32(t[3])
}

// OIDs yields the tables of a set that is not Endless.
func (t Tables) OIDs() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for rest := t.listed(); rest != "" && yield(rest.first()); rest = rest[4:] {
		}
	}
}

// Several reports whether t has more than one table.
func (t Tables) Several() bool { return t.Endless() || len(t) > 4 }

// Has reports whether t holds a table.
func (t Tables) Has(oid uint32) bool {
	for rest := t.listed(); rest != ""; rest = rest[4:] {
		if rest.first() == oid {
			return !t.Endless()
		}
	}
	return t.Endless()
}

// Meets reports whether t and other have a table in common.
func (t Tables) Meets(other Tables) bool {
	switch {
	case t == "" || other == "":
		return false
	case t.Endless() && other.Endless():
		return true
	case t.Endless():
		t, other = other, t
	}
	for ; t != ""; t = t[4:] {
		if other.Has(t.first()) {
			return true
		}
	}
	return false
}

// Covers reports whether t holds all of other.
func (t Tables) Covers(other Tables) bool {
	if other.Endless() {
		return t.Endless() && !t.listed().Meets(other)
	}
	for ; other != ""; other = other[4:] {
		if !t.Has(other.first()) {
			return false
		}
	}
	return true
}

// With returns the union of two sets.
func (t Tables) With(other Tables) Tables {
	switch {
	case t.Covers(other):
		return t
	case other.Covers(t):
		return other
	}
	return combine(t, other, func(inFirst, inSecond bool) bool { return inFirst || inSecond })
}

// Add widens t to hold other too.
func (t *Tables) Add(other Tables) { *t = t.With(other) }

// Within returns the tables of t that other holds too.
func (t Tables) Within(other Tables) Tables {
	switch {
	case other.Covers(t):
		return t
	case t.Covers(other):
		return other
	}
	return combine(t, other, func(inFirst, inSecond bool) bool { return inFirst && inSecond })
}

// Without returns the tables of t that other lacks.
func (t Tables) Without(other Tables) Tables {
	if !t.Meets(other) {
		return t
	}
	return combine(t, other, func(inFirst, inSecond bool) bool { return inFirst && !inSecond })
}

func combine(a, b Tables, keeps func(inFirst, inSecond bool) bool) Tables {
	var set []byte
	endless := keeps(a.Endless(), b.Endless())
	if endless {
		set = append(set, allBut...)
	}
	for x, y := a.listed(), b.listed(); x != "" || y != ""; {
		fromX, fromY := y == "" || x != "" && x[:4] <= y[:4], x == "" || y != "" && y[:4] <= x[:4]
		var table Tables
		if fromX {
			table, x = x[:4], x[4:]
		}
		if fromY {
			table, y = y[:4], y[4:]
		}
		if keeps(fromX != a.Endless(), fromY != b.Endless()) != endless {
			set = append(set, table...)
		}
	}
	return Tables(set)
}

func (t Tables) String() string {
	list := strings.Trim(fmt.Sprint(slices.Collect(t.OIDs())), "[]")
	if t.Endless() {
		return strings.TrimSuffix("all but "+list, " but ")
	}
	return list
}

// MarshalText makes plans readable.
func (t Tables) MarshalText() ([]byte, error) { return []byte(t.String()), nil }
