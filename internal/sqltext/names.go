package sqltext

// IsNameToShards reports whether the word at an offset is a keyword to the built-in parser, and a plain name in the shards' version.
func IsNameToShards(s string, offset int) bool {
	t := Scan(s, offset)
	return t.Kind == Word && isLaterKeyword(s, t, Version())
}
