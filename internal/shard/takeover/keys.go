package takeover

import (
	"bytes"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/sluicedb/sluice/internal/wal"
)

// Layout is what it takes to read the keys of a table's rows.
type Layout struct {
	Columns []Column
	Keys    []Key
}

// Key is a unique or exclusion key. It names columns by their numbers, from 1.
type Key struct {
	// Compared are those of its columns whose values are equal only if their bytes are. One that differs tells two entries apart.
	Compared []int
	// Used are all that decide a row's entry, also by expressions and a predicate.
	Used []int
	// NullsEqual says that a row with a null has an entry like any other.
	NullsEqual bool
}

// table is a file as read with one Layout. A key can be added while the file stays.
type table struct {
	file   uint32
	layout string
}

// Comparison is between the keys that the statements in question have stored in a table, and those that the commits which they lack have freed.
// It may be used beside its History, and other Comparisons.
type Comparison struct {
	File   uint32
	stored []event
	freers []*transaction
}

// Pages gives some of a file's pages, in the order asked.
type Pages func(numbers []uint32) ([][]byte, error)

// freedMu guards the transactions' freed.
var freedMu sync.Mutex

var keySeed = maphash.MakeSeed()

// Compare returns nil if no key was taken over.
func (c *Comparison) Compare(layout *Layout, pages Pages) error {
	if len(layout.Keys) == 0 {
		return nil
	}
	r := reader{layout: layout, fetch: pages}
	stored := map[uint64]bool{}
	if err := r.changedKeys(c.stored, newOf, oldOf, func(_ int, key uint64) { stored[key] = true }); err != nil || len(stored) == 0 {
		return err
	}
	name := table{c.File, fmt.Sprint(layout.Keys)}
	if err := c.readFreed(&r, name); err != nil {
		return err
	}
	freedMu.Lock()
	defer freedMu.Unlock()
	for _, t := range c.freers {
		if slices.ContainsFunc(t.freed[name], func(key uint64) bool { return stored[key] }) {
			return ErrKey
		}
	}
	return nil
}

// readFreed fills in the freed keys of the commits that nobody has asked about yet.
func (c *Comparison) readFreed(r *reader, name table) error {
	var events []event
	var owners []*transaction
	freed := map[*transaction][]uint64{}
	freedMu.Lock()
	for _, t := range c.freers {
		if _, known := t.freed[name]; !known {
			freed[t] = nil
		}
	}
	freedMu.Unlock()
	for t := range freed {
		for _, e := range t.events {
			if e.mayFree() && e.Old.File == c.File {
				events, owners = append(events, e), append(owners, t)
			}
		}
	}
	if err := r.changedKeys(events, oldOf, newOf, func(i int, key uint64) { freed[owners[i]] = append(freed[owners[i]], key) }); err != nil {
		return err
	}
	freedMu.Lock()
	defer freedMu.Unlock()
	for t, keys := range freed {
		if t.freed == nil {
			t.freed = map[table][]uint64{}
		}
		t.freed[name] = keys
	}
	return nil
}

// version is a row's version that an event has made or ended. It is zero if there is none.
type version struct {
	wal.Tuple
	xid  uint32
	made bool
}

func oldOf(e *event) version { return version{e.Old, e.xid, false} }
func newOf(e *event) version { return version{e.New, e.xid, true} }

// reader reads rows, some pages at a time.
type reader struct {
	layout *Layout
	fetch  Pages
	pages  map[uint32][]byte
}

const pagesAtOnce = 256

// load gets the pages of some first events, and returns how many those are.
func (r *reader) load(events []event) (n int, err error) {
	var numbers []uint32
	r.pages = map[uint32][]byte{}
	for ; n < len(events) && len(numbers) < pagesAtOnce; n++ {
		for _, at := range [...]wal.Tuple{events[n].Old, events[n].New} {
			if _, listed := r.pages[at.Page]; !listed && at.File != 0 {
				r.pages[at.Page], numbers = nil, append(numbers, at.Page)
			}
		}
	}
	pages, err := r.fetch(numbers)
	for i, page := range pages {
		r.pages[numbers[i]] = page
	}
	return n, err
}

func (r *reader) row(v version) ([]value, error) {
	if v.File == 0 {
		return nil, nil
	}
	return readRow(r.pages[v.Page], v, r.layout.Columns)
}

// changedKeys visits, with the event's position, a digest of each key that one side of an event has and that the other may lack.
func (r *reader) changedKeys(events []event, side, otherSide func(*event) version, visit func(event int, key uint64)) error {
	for i, loaded := 0, 0; i < len(events); i++ {
		if i == loaded {
			n, err := r.load(events[i:])
			if loaded += n; err != nil {
				return err
			}
		}
		row, err := r.row(side(&events[i]))
		other, otherErr := r.row(otherSide(&events[i]))
		if err != nil || otherErr != nil {
			return errors.Join(err, otherErr)
		}
		for position, key := range r.layout.Keys {
			differs := func(column int) bool { return !row[column-1].same(other[column-1]) }
			if other != nil && !slices.ContainsFunc(key.Used, differs) {
				continue
			}
			digest, has, err := key.digest(position, row)
			if err != nil {
				return err
			}
			if has {
				visit(i, digest)
			}
		}
	}
	return nil
}

func (v value) same(other value) bool {
	return v.form == other.form && bytes.Equal(v.bytes, other.bytes)
}

// digest is equal for any two rows whose entries may conflict. A row with a null may have no such entry.
func (k *Key) digest(position int, row []value) (digest uint64, has bool, err error) {
	var h maphash.Hash
	h.SetSeed(keySeed)
	maphash.WriteComparable(&h, position)
	for _, column := range k.Compared {
		v := row[column-1]
		if v.form == null && !k.NullsEqual {
			return 0, false, nil
		}
		if v.form == hidden {
			err = ErrKey
		}
		maphash.WriteComparable(&h, [2]int{int(v.form), len(v.bytes)})
		_, _ = h.Write(v.bytes) // it never fails
	}
	return h.Sum64(), true, err
}
