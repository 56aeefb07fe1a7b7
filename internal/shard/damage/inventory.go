package damage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/chore"
	"github.com/sluicedb/sluice/internal/shard/bounds"
)

// Inventory lists the databases' files at one moment. Replay silently makes a missing file
// anew, with empty pages in place of its rows, and only an earlier inventory can show that.
type Inventory struct {
	files map[string]listedFile
	// settled is an xid before which every transaction had ended, and so had made its files. Zero means unknown.
	settled uint32
	// known has files that are known to be older than the inventory, whatever their rows in the catalog say.
	known map[string]bool
}

type listedFile struct {
	inode uint64
	// birth is needed because the number of a deleted inode is soon used again.
	birth   unix.StatxTimestamp
	size    uint64
	changed unix.StatxTimestamp
	closed  bool
}

func (d Dir) takeInventory(ctx context.Context, settled uint32) (Inventory, error) {
	taken := Inventory{files: map[string]listedFile{}, settled: settled, known: map[string]bool{}}
	data, err := d.stat(".")
	if err != nil {
		return Inventory{}, err
	}
	// fs.WalkDir would ask for each file twice.
	for left := []string{"base", "global"}; len(left) > 0; left = left[1:] {
		chore.Rest(ctx)
		name := left[0]
		file, err := d.stat(name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		var entries []string
		if err == nil && file.Mode&unix.S_IFMT == unix.S_IFDIR {
			entries, err = d.names(name)
		}
		if err != nil {
			return Inventory{}, err
		}
		taken.files[name] = listedFile{file.Ino, file.Btime, file.Size, file.Ctime, isClosed(file, data)}
		for _, entry := range entries {
			left = append(left, name+"/"+entry)
		}
	}
	return taken, nil
}

// Inventory returns one that serves only for ChangedSince.
func (d Dir) Inventory() (Inventory, error) { return d.takeInventory(context.Background(), 0) }

// Inventory takes a stopped server, and an xid before which every transaction had ended where its replay begins, or zero.
func (e *Extents) Inventory(settled uint32) (Inventory, error) {
	taken, err := e.dir.takeInventory(context.Background(), settled)
	if err != nil {
		return taken, err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.Copy(taken.known, e.saved.Shortened)
	for name := range e.saved.Files {
		taken.known[name] = true
	}
	return taken, nil
}

// ChangedSince returns what a rewind has written. In a relation's file that was there, that is its growth
// and the pages that the member's own WAL named. If those are nil, each file that has changed counts whole.
func (i Inventory) ChangedSince(before Inventory, named Parts) Parts {
	changed := Parts{}
	for name, file := range i.files {
		old, was := before.files[name]
		if file == old {
			continue
		}
		changed[name] = []span{wholeFile}
		if parsed, known := bounds.ParseFile(name); known && parsed.HasLength() && was && old.inode == file.inode && named != nil {
			changed[name] = append(named[name], span{int(old.size / pageSize), wholeFile.beyond})
		}
	}
	return changed
}

// ClientsFiles returns those that hold the data of a relation that initdb did not make.
func (i Inventory) ClientsFiles() (names []string) {
	for name, file := range i.files {
		if isClientsFile(name) && file.size > 0 {
			names = append(names, name)
		}
	}
	return names
}

// covers reports whether the files that a transaction made must be in the inventory. It takes a row's xmin, and the next
// xid as of reading that. Only those from settled up to next are too young: a frozen row keeps its xmin, which may seem to lie ahead.
func (i Inventory) covers(xid []byte, next uint32) bool {
	const firstNormalXid = 3
	number, _ := strconv.ParseUint(string(xid), 10, 32)
	young := uint32(max(0, int32(next-i.settled))) // both are recent, and a standby's next can lag
	return i.settled != 0 && (number < firstNormalXid || uint32(number)-i.settled >= young)
}

// Losses are files of relations, or empty.
type Losses struct {
	// Missing causes errors, and Hollow wrong answers.
	Missing, Hollow string
}

// FindLosses compares a new inventory with the catalog and with the one before. It takes no locks:
// a relation that the catalog still has after the inventory has had its files throughout.
func (d Dir) FindLosses(ctx context.Context, conn *pgconn.PgConn, before Inventory) (now Inventory, lost Losses, err error) {
	xmin := conn.ExecParams(ctx, "SELECT pg_snapshot_xmin(pg_current_snapshot())", nil, nil, nil, nil).Read()
	if xmin.Err != nil {
		return now, lost, xmin.Err
	}
	settled, _ := strconv.ParseUint(string(xmin.Rows[0][0]), 10, 64)
	if now, err = d.takeInventory(ctx, uint32(settled)); err != nil {
		return now, lost, err
	}
	// pg_relation_filepath would not use the query's snapshot. A new database's rows have the xids of its template's.
	relations := conn.ExecParams(ctx, `SELECT c.xmin, d.xmin, CASE WHEN relisshared THEN 'global' ELSE 'base/' || d.oid END || '/' || relfilenode,
			(SELECT pg_snapshot_xmax(pg_current_snapshot()))
		FROM pg_class c, pg_database d
		WHERE datname = current_database() AND relpersistence = 'p' AND relfilenode <> 0 AND (reltablespace = 0 OR relisshared)`+storedOnly,
		nil, nil, nil, nil)
	for relations.NextRow() {
		row := relations.Values()
		name := string(row[2])
		xmax, _ := strconv.ParseUint(string(row[3]), 10, 64)
		next := uint32(xmax)
		_, exists := now.files[name]
		now.known[name] = exists || before.known[name]
		if !exists && (before.known[name] || now.covers(row[0], next)) {
			lost.Missing = name
		} else if before.known[name] || before.covers(row[0], next) && before.covers(row[1], next) {
			lost.Hollow = cmp.Or(lost.Hollow, d.hollowSegment(name, before, now))
		}
	}
	if _, err = relations.Close(); err == nil && lost.Missing == "" {
		lost.Missing, err = d.firstUnusable(ctx, conn, now)
	}
	return now, lost, err
}

// firstUnusable returns a relation's file that is closed to PostgreSQL, or a missing one of the catalogs whose files pg_class does not name.
func (d Dir) firstUnusable(ctx context.Context, conn *pgconn.PgConn, now Inventory) (string, error) {
	closed, query := map[string]string{}, selectRelationFiles+" AND relfilenode = 0"
	for name, listed := range now.files {
		if file, known := parseRemoved(name); listed.closed && known {
			closed[file.First().String()], query = name, selectRelationFiles
		}
	}
	result := conn.ExecParams(ctx, query, nil, nil, nil, nil).Read()
	for _, row := range result.Rows {
		relation := string(row[0])
		if name, is := closed[relation]; is {
			return name + ": Permission denied", nil
		}
		if _, listed := now.files[relation]; !listed && len(closed) == 0 && !d.exists(relation) { // it may have been rewritten since
			return relation, nil
		}
	}
	return "", result.Err
}

// hollowSegment returns a file of a relation that has lost its pages, if there is one. PostgreSQL
// takes a missing segment for the relation's end, and itself removes none while the relation lasts.
func (d Dir) hollowSegment(relation string, before, now Inventory) string {
	if _, existed := before.files[relation]; !existed {
		return relation
	}
	for name, next := relation, 1; ; name, next = relation+"."+strconv.Itoa(next), next+1 {
		old, existed := before.files[name]
		if !existed {
			return ""
		}
		// Some file systems, such as overlays, give a whole file a new identity.
		if file := now.files[name]; (file.inode != old.inode || file.birth != old.birth) && d.lacksPages(name, old.size) {
			return name
		}
	}
}

// lacksPages reports whether a file is shorter than size, or has an empty page before that.
func (d Dir) lacksPages(name string, size uint64) bool {
	file, err := d.open(name)
	if err != nil {
		return size > 0 && errors.Is(err, fs.ErrNotExist)
	}
	defer file.Close()
	var page [pageSize]byte
	for range size / uint64(len(page)) {
		if _, err := io.ReadFull(file, page[:]); err != nil || page == [len(page)]byte{} {
			return true
		}
	}
	return false
}
