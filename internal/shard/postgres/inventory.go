package postgres

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sys/unix"
)

// inventory lists the databases' files at one moment. Replay silently makes a missing file
// anew, with empty pages in place of its rows, and only an earlier inventory can show that.
type inventory struct {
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
}

func (s *Server) takeInventory(settled uint32) (inventory, error) {
	taken := inventory{files: map[string]listedFile{}, settled: settled, known: map[string]bool{}}
	for _, top := range []string{"base", "global"} {
		err := fs.WalkDir(s.root.FS(), path.Join(dataDir, top), func(name string, _ fs.DirEntry, err error) error {
			var file unix.Statx_t
			if err == nil {
				err = unix.Statx(int(s.dir.Fd()), name, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_SIZE|unix.STATX_CTIME, &file)
			}
			if err == nil {
				taken.files[strings.TrimPrefix(name, dataDir+"/")] = listedFile{file.Ino, file.Btime, file.Size, file.Ctime}
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
		if err != nil {
			return inventory{}, err
		}
	}
	return taken, nil
}

// inventoryBeforeReplay is that of a stopped server.
func (s *Server) inventoryBeforeReplay(ctx context.Context, c control) (inventory, error) {
	// Without the checkpoint, which older releases of pg_rewind leave to be streamed, the inventory covers nothing.
	start, _ := s.startingCheckpoint(ctx, c)
	taken, err := s.takeInventory(cmp.Or(start.oldestRunning, uint32(start.nextXid)))
	if err != nil {
		return taken, err
	}
	s.extents.mu.Lock()
	defer s.extents.mu.Unlock()
	maps.Copy(taken.known, s.extents.saved.Shortened)
	for name := range s.extents.saved.Files {
		taken.known[name] = true
	}
	return taken, nil
}

// covers reports whether the files that a transaction made must be in the inventory. It takes a row's xmin, and the next
// xid as of reading that. Only those from settled up to next are too young: a frozen row keeps its xmin, which may seem to lie ahead.
func (i inventory) covers(xid []byte, next uint32) bool {
	const firstNormalXid = 3
	number, _ := strconv.ParseUint(string(xid), 10, 32)
	young := uint32(max(0, int32(next-i.settled))) // both are recent, and a standby's next can lag
	return i.settled != 0 && (number < firstNormalXid || uint32(number)-i.settled >= young)
}

// losses are files of relations, or empty.
type losses struct {
	// missing causes errors, and hollow wrong answers.
	missing, hollow string
}

// findLosses compares a new inventory with the catalog and with the one before. It takes no locks:
// a relation that the catalog still has after the inventory has had its files throughout.
func (s *Server) findLosses(ctx context.Context, conn *pgconn.PgConn, before inventory) (now inventory, lost losses, err error) {
	xmin, err := firstValue(ctx, conn, "SELECT pg_snapshot_xmin(pg_current_snapshot())")
	if err != nil {
		return now, lost, err
	}
	settled, _ := strconv.ParseUint(xmin, 10, 64)
	if now, err = s.takeInventory(uint32(settled)); err != nil {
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
			lost.missing = name
		} else if before.known[name] || before.covers(row[0], next) && before.covers(row[1], next) {
			lost.hollow = cmp.Or(lost.hollow, s.hollowSegment(name, before, now))
		}
	}
	_, err = relations.Close()
	return now, lost, err
}

// hollowSegment returns a file of a relation that has lost its pages, if there is one. PostgreSQL
// takes a missing segment for the relation's end, and itself removes none while the relation lasts.
func (s *Server) hollowSegment(relation string, before, now inventory) string {
	if _, existed := before.files[relation]; !existed {
		return relation
	}
	for name, next := relation, 1; ; name, next = relation+"."+strconv.Itoa(next), next+1 {
		old, existed := before.files[name]
		if !existed {
			return ""
		}
		// Some file systems, such as overlays, give a whole file a new identity.
		if file := now.files[name]; (file.inode != old.inode || file.birth != old.birth) && s.lacksPages(name, old.size) {
			return name
		}
	}
}

// lacksPages reports whether a file is shorter than size, or has an empty page before that.
func (s *Server) lacksPages(name string, size uint64) bool {
	file, err := s.root.Open(path.Join(dataDir, name))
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
