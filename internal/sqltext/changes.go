package sqltext

import "slices"

var (
	// changingCommands start a transaction block, or a statement that changes rows or the schema.
	changingCommands = []string{
		"alter", "analyse", "analyze", "begin", "call", "cluster", "comment", "create", "do", "drop", "grant", "import", "lock",
		"notify", "reassign", "refresh", "reindex", "revoke", "security", "start", "truncate", "vacuum",
	}
	rowCommands = []string{"delete", "insert", "merge", "update"}
)

// Changes tells from its words alone whether a statement begins a transaction block, writes, or asks
// for the transaction's id. It is for statements that have no plan, since they name a missing table, say.
func Changes(s string) bool {
	first := Scan(s, 0)
	if first.isOneOf(s, changingCommands) || first.isOneOf(s, rowCommands) {
		return true
	}
	explains, runs, depth := first.Is(s, "explain"), !first.Is(s, "explain"), 0
	for previous, t := first, Scan(s, first.End); t.Kind != End; previous, t = t, Scan(s, t.End) {
		switch {
		case t.Is(s, "("):
			depth++
		case t.Is(s, ")"):
			depth--
		case explains && (t.Is(s, "analyze") || t.Is(s, "analyse")):
			runs = true
		case t.Is(s, "from") && depth == 0 && first.Is(s, "copy"):
			return true
		case t.isOneOf(s, rowCommands) && (explains || previous.Is(s, "(") || previous.Is(s, ")")):
			return runs && !first.Is(s, "prepare")
		case t.Is(s, "transaction_id") && Scan(s, t.End).Is(s, "("):
			return runs && !first.Is(s, "prepare")
		}
	}
	return false
}

func (t Token) isOneOf(s string, words []string) bool {
	return t.Kind == Word && slices.ContainsFunc(words, func(word string) bool { return t.Is(s, word) })
}
