package sqltext

import (
	_ "embed"
	"regexp"
	"slices"
	"strings"
)

// timeWordList has, in order, the words that PostgreSQL takes in a date or time: its keywords, and the
// abbreviations of zones and those of their names that are only letters.
//
//go:embed timewords.txt
var timeWordList string

var (
	timeWords = strings.Fields(timeWordList)
	// timeToken matches a word, and the rest of it if it is a zone such as Europe/Paris, xyz3abc or gb-eire.
	timeToken = regexp.MustCompile(`([a-z]+)([/+\-\d][\w/+\-.:]*)?`)
	unquoted  = strings.NewReplacer(`"`, "", `\`, "")
)

// TimeWords returns those words as the text of an array.
func TimeWords() string { return "{" + strings.Join(timeWords, ",") + "}" }

// HasParts reports whether text starts as an array, range or row does.
func HasParts(text string) bool {
	text = strings.TrimSpace(text)
	return text != "" && strings.IndexByte("{[(", text[0]) >= 0
}

// SpellsClock reports whether text, or one of its parts, may be read as a time from the clock.
// It tells '{now}' and 'today est' from prose such as 'due today', which has a word that no time can have.
func SpellsClock(text string) bool {
	if !MentionsClock(text) {
		return false
	}
	parts := []string{text}
	if HasParts(text) {
		parts = strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune("{[(,)]}", r) })
	}
	return slices.ContainsFunc(parts, isClockTime)
}

func isClockTime(text string) bool {
	const mostFields = 25 // PostgreSQL's MAXDATEFIELDS
	if !fitsTime(text) {
		return false
	}
	var clock, now, namedZone bool
	for _, token := range timeToken.FindAllStringSubmatch(strings.ToLower(unquoted.Replace(text)), mostFields) {
		word, rest := token[1], token[2]
		switch _, known := slices.BinarySearch(timeWords, word); {
		case known:
			compound := strings.IndexAny(rest, "/-") == 0
			clock, now = clock || !compound && MentionsClock(token[0]), now || word == "now"
		case strings.ContainsAny(rest, "/0123456789"):
			namedZone = true
		default:
			return false
		}
	}
	return clock && (!now || !namedZone) // 'now' brings its own zone
}

// fitsTime reports whether text has few enough letters and digits. PostgreSQL copies those of a time into a buffer of at most 153 bytes.
func fitsTime(text string) bool {
	room := 153
	for i := 0; i < len(text) && room >= 0; i++ {
		if c := text[i]; 'a' <= c|0x20 && c|0x20 <= 'z' || '0' <= c && c <= '9' {
			room--
		}
	}
	return room >= 0
}
