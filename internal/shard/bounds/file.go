package bounds

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/wal"
)

const (
	// PageSize is that of relations and logs alike.
	PageSize = 8 << 10
	// A relation's file holds filePages at most, and a log's logPages.
	filePages, logPages = 1 << 30 / PageSize, 32

	defaultSpace, globalSpace = 1663, 1664
)

// kind is what a file holds. The numbers are stored.
type kind uint8

const (
	relationData kind = iota
	visibilityMap
	commitLog
	multiOffsets
	multiMembers
	parentLog
)

var logDirs = [...]string{commitLog: "pg_xact", multiOffsets: "pg_multixact/offsets", multiMembers: "pg_multixact/members", parentLog: "pg_subtrans"}

func (k kind) isLog() bool { return k >= commitLog }

// File is one of PostgreSQL's files whose pages have bounds.
type File struct {
	kind kind
	// database is zero for a shared relation. Both are zero for a log.
	database, relation uint32
	segment            uint32
}

// Covers reports whether ParseFile knows a name.
func Covers(name string) bool {
	_, ok := ParseFile(name)
	return ok
}

// ParseFile takes a path from the data directory. It leaves out free space maps, which are only hints, and temporary relations.
func ParseFile(name string) (f File, ok bool) {
	slash := strings.LastIndexByte(name, '/')
	if slash < 0 {
		return f, false
	}
	dir, base := name[:slash], name[slash+1:]
	for k := commitLog; int(k) < len(logDirs); k++ {
		if dir == logDirs[k] {
			f.kind = k
			ok = parseNumber(base, 16, &f.segment)
			return f, ok && f.segment < k.segments()
		}
	}
	if database, is := strings.CutPrefix(dir, "base/"); dir != "global" && (!is || !parseNumber(database, 10, &f.database)) {
		return f, false
	}
	base, segment, continues := strings.Cut(base, ".")
	if continues && (!parseNumber(segment, 10, &f.segment) || f.segment >= 1<<32/filePages) {
		return f, false
	}
	base, isMap := strings.CutSuffix(base, "_vm")
	if isMap {
		f.kind = visibilityMap
	}
	ok = parseNumber(base, 10, &f.relation)
	return f, ok
}

func parseNumber(text string, base int, number *uint32) bool {
	n, err := strconv.ParseUint(text, base, 32)
	*number = uint32(n)
	return err == nil
}

// FileOf returns the file that holds a block of a relation, and the block's page in that.
func FileOf(name wal.Relation, block uint32) (_ File, page int) {
	return File{database: name.Database, relation: name.Number, segment: block / filePages}, int(block % filePages)
}

// Relation returns the name that the WAL has for a relation's file.
func (f File) Relation() wal.Relation {
	if f.database == 0 {
		return wal.Relation{Space: globalSpace, Number: f.relation}
	}
	return wal.Relation{Space: defaultSpace, Database: f.database, Number: f.relation}
}

// String is the reverse of ParseFile.
func (f File) String() string {
	if f.kind.isLog() {
		return fmt.Sprintf("%s/%04X", logDirs[f.kind], f.segment)
	}
	name := fmt.Sprint("base/", f.database, "/", f.relation)
	if f.database == 0 {
		name = fmt.Sprint("global/", f.relation)
	}
	if f.kind == visibilityMap {
		name += "_vm"
	}
	if f.segment > 0 {
		name += fmt.Sprint(".", f.segment)
	}
	return name
}

// Block returns the number, within its relation, of one of the file's pages.
func (f File) Block(page int) int { return int(f.segment)*filePages + page }

// entries returns how many a page of a log holds.
func (k kind) entries() uint32 {
	return [...]uint32{commitLog: PageSize * 4, multiOffsets: PageSize / 4, multiMembers: PageSize / 20 * 4, parentLog: PageSize / 4}[k]
}

// segments returns how many files a log has before its entries' numbers wrap around.
func (k kind) segments() uint32 { return (1<<32-1)/k.entries()/logPages + 1 }

// IsLog reports whether the file is of the commit log or one like it, and not of a relation.
func (f File) IsLog() bool { return f.kind.isLog() }

// First returns the first file of a file's relation.
func (f File) First() File { return relationOf(f) }

// Next returns the file in which a relation goes on.
func (f File) Next() File {
	f.segment++
	return f
}

// HasLength reports whether the file has a least length. A map may be short, and a log's missing page fails its read.
func (f File) HasLength() bool { return f.kind == relationData }
