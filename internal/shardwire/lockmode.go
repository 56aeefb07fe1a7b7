package shardwire

// LockMode is a way to lock a table, a row or a key. Those of whole tables have PostgreSQL's numbers.
type LockMode byte

const (
	// ForUpdate is the strongest lock on a row, and stands for any that is not known. Deleting a row or changing its key takes it too.
	ForUpdate LockMode = iota

	// The first three on whole tables are weak: statements take them to read, lock and write rows. Those from Share on are strong, and keep weak ones out.
	AccessShare
	RowShare
	RowExclusive
	ShareUpdateExclusive
	Share
	ShareRowExclusive
	Exclusive
	AccessExclusive

	// Any other update takes ForNoKeyUpdate, and the check of a foreign key ForKeyShare.
	ForNoKeyUpdate
	ForShare
	ForKeyShare

	// A value in a unique key is a lock too. Whoever stores it waits for whoever is freeing it.
	StoresKey
	FreesKey

	// LockModes is how many there are.
	LockModes
)

// Modes is a set of LockModes.
type Modes uint16

// ModesOf returns the set of some modes.
func ModesOf(modes ...LockMode) (set Modes) {
	for _, m := range modes {
		set |= 1 << m
	}
	return set
}

// Has reports whether m is in the set.
func (s Modes) Has(m LockMode) bool { return s>>m&1 != 0 }

var (
	// TableModes are on whole tables.
	TableModes = ModesOf(AccessShare, RowShare, RowExclusive, ShareUpdateExclusive, Share, ShareRowExclusive, Exclusive, AccessExclusive)
	// RowModes are on rows, and come with RowShare on their table.
	RowModes = ModesOf(ForUpdate, ForNoKeyUpdate, ForShare, ForKeyShare)
)

// waitsFor is the one table of conflicts: PostgreSQL's for tables and for rows, and that of keys.
var waitsFor = [LockModes]Modes{
	AccessShare:          ModesOf(AccessExclusive),
	RowShare:             ModesOf(Exclusive, AccessExclusive),
	RowExclusive:         ModesOf(Share, ShareRowExclusive, Exclusive, AccessExclusive),
	ShareUpdateExclusive: ModesOf(ShareUpdateExclusive, Share, ShareRowExclusive, Exclusive, AccessExclusive),
	Share:                ModesOf(RowExclusive, ShareUpdateExclusive, ShareRowExclusive, Exclusive, AccessExclusive),
	ShareRowExclusive:    ModesOf(RowExclusive, ShareUpdateExclusive, Share, ShareRowExclusive, Exclusive, AccessExclusive),
	Exclusive:            TableModes&^ModesOf(AccessShare) | RowModes,
	AccessExclusive:      TableModes | RowModes,

	ForKeyShare:    ModesOf(ForUpdate, Exclusive, AccessExclusive),
	ForShare:       ModesOf(ForNoKeyUpdate, ForUpdate, Exclusive, AccessExclusive),
	ForNoKeyUpdate: ModesOf(ForShare, ForNoKeyUpdate, ForUpdate, Exclusive, AccessExclusive),
	ForUpdate:      RowModes | ModesOf(Exclusive, AccessExclusive),

	StoresKey: ModesOf(FreesKey),
}

// WaitsFor returns the modes whose holders keep out one who asks for m.
func (m LockMode) WaitsFor() Modes { return waitsFor[m] }

// OnTable reports whether m is a lock on a whole table.
func (m LockMode) OnTable() bool { return AccessShare <= m && m <= AccessExclusive }

// Weak reports whether m is one that ordinary statements take on their tables.
func (m LockMode) Weak() bool { return AccessShare <= m && m <= RowExclusive }

// Strong reports whether m keeps some weak mode out.
func (m LockMode) Strong() bool { return Share <= m && m <= AccessExclusive }

// KeepsOut reports whether m, on a table, conflicts with a weak mode.
func (m LockMode) KeepsOut(weak LockMode) bool { return weak.Weak() && weak.WaitsFor().Has(m) }
