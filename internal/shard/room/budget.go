package room

// Budget has the limits that suit a disk, in MiB.
type Budget struct {
	// WAL is what may be written between two checkpoints.
	WAL int
	// KeptWAL is how far a standby or an archive may fall behind.
	KeptWAL int
	// UnreadWAL is the same for the member's own tracker. Writers are stopped before that much is held.
	UnreadWAL int
	// Sort is for the temporary files of one process. A parallel statement has three.
	Sort int
}

const (
	leastWAL, leastSort = 32, 16
	mostSort            = 1<<21 - 1 // that PostgreSQL takes
)

// Share divides a disk's room. The WAL takes heldMB of the disk now, which counts as room for WAL, and the operator allows it wantedMB.
func Share(d Disk, heldMB, wantedMB int) Budget {
	forWAL := max(0, int(d.Free>>20)+heldMB-int(d.Reserve()>>20))
	wal := min(wantedMB, max(forWAL/3, leastWAL))
	// Whole GiB leave a small disk, which others may share, with nothing beyond the WAL's own size.
	beyond := max(0, forWAL-wal) >> 10 << 10 / 2
	unread := max(wal+beyond, int(d.Free>>20)+heldMB-int(d.Reserve()>>20)/4)
	return Budget{WAL: wal, KeptWAL: wal + beyond, UnreadWAL: unread, Sort: min(max(int(d.Free>>20)/4, leastSort), mostSort)}
}
