package room

import (
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/sqltext"
)

// Adds reports whether a statement's purpose is to store more.
func Adds(sql string) bool {
	if beginsWith(sql, "insert", "update", "merge", "create", "refresh") {
		return true
	}
	if beginsWith(sql, "explain") && !hasWord(sql, "analyze", "analyse") {
		return false
	}
	nests := beginsWith(sql, "with", "explain", "select", "copy")
	return nests && (hasWord(sql, "insert", "merge", "create", "into") || hasWord(sql, "update") && hasWord(sql, "set")) ||
		hasWord(sql, "lo_creat", "lo_create", "lo_from_bytea", "lo_import", "lo_put", "lowrite")
}

// Calls reports whether a statement stores only what its functions do.
func Calls(sql string) bool { return beginsWith(sql, "select", "call", "do") }

// FillsTwin reports whether one of Sluice's own calls stores the second copy of a table that changes its placement.
func FillsTwin(sql string) bool {
	return strings.Contains(sql, " sluice.write_twin") || strings.Contains(sql, " sluice.index_twin(")
}

// Deletes reports whether a statement's only purpose is to remove rows.
func Deletes(sql string) bool {
	return beginsWith(sql, "with", "delete") && hasWord(sql, "delete") && !Adds(sql)
}

// Frees reports whether a statement is meant to give room back. It may store much all the same.
func Frees(sql string) bool { return Deletes(sql) || beginsWith(sql, "truncate", "drop", "vacuum") }

func beginsWith(sql string, words ...string) bool {
	first := sqltext.Scan(sql, 0)
	return slices.ContainsFunc(words, func(word string) bool { return first.Is(sql, word) })
}

func hasWord(sql string, words ...string) bool {
	for t := sqltext.Scan(sql, 0); t.Kind != sqltext.End; t = sqltext.Scan(sql, t.End) {
		if slices.ContainsFunc(words, func(word string) bool { return t.Is(sql, word) }) {
			return true
		}
	}
	return false
}
