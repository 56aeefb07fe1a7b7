package settings

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

const (
	// maxBytes bounds one session's settings, which travel with each of its requests.
	maxBytes = 256 << 10
	// The cache holds at most maxCached values of at most maxCachedBytes each.
	maxCached, maxCachedBytes = 16 << 10, 1 << 10
)

var customName = regexp.MustCompile(`^[a-z_\x{80}-\x{10ffff}][a-z0-9_$\x{80}-\x{10ffff}]*(\.[a-z_\x{80}-\x{10ffff}][a-z0-9_$\x{80}-\x{10ffff}]*)+$`)

// IsCustom reports whether a setting is an application's own.
func IsCustom(name string) bool {
	return strings.Contains(name, ".") && !strings.HasPrefix(name, "sluice.") && !strings.HasPrefix(name, "plpgsql.") && customName.MatchString(name)
}

// Change is a session's wish to change a setting.
type Change struct {
	// Login is the role that logged in, and Schema the schema version: rights and valid values depend on both.
	// Schema is zero if the transaction has changed it, and then the answer is not shared.
	Login  string
	Schema uint64
	// Name is in lower case.
	Name, Value string
	// Reset asks only whether the setting exists and may be changed.
	Reset bool
	// OfLibrary says that an extension's library defines the setting.
	OfLibrary bool
}

// Backend tries a change on a real backend that has the given settings, and returns the value that it shows.
type Backend func(Change, *Values) (string, error)

type cacheKey struct {
	Change
	basis shardwire.Settings
}

// Checker admits values for all of a gateway's sessions. Its zero value is ready.
type Checker struct {
	mu     sync.RWMutex
	known  map[cacheKey]string
	recent [8]*Values
	// ofLibraries has the settings of the extensions' libraries, as of the schema version listed.
	ofLibraries []string
	listed      uint64
}

// Check returns the canonical form of the value that a session with the current settings asks for.
func (c *Checker) Check(change Change, current *Values, backend Backend) (string, error) {
	name, value := change.Name, change.Value
	rule, ours := own[name]
	switch {
	case ours && change.Reset:
		return rule.initial, nil
	case ours:
		return rule.check(name, value)
	case strings.ContainsRune(name+value, 0) || !utf8.ValidString(name) || !utf8.ValidString(value):
		return "", sqlerr.New("22021", `invalid byte sequence for encoding "UTF8"`)
	case len(current.Backend)+len(name)+len(value) > maxBytes && !change.Reset:
		return "", sqlerr.New(sqlerr.CodeLimit, "a session's settings may take at most %d bytes", maxBytes)
	case strings.HasPrefix(name, "sluice."):
		return "", Unrecognized(name)
	case name == "seed":
		return "", sqlerr.Unsupported("Draw the numbers in the application.", "the random seed cannot be set, because backends are shared")
	case name == "application_name":
		return printable(value), nil
	case IsCustom(name) && !change.OfLibrary:
		// Applications keep ids in these, too many to cache and with nothing to check.
		return value, nil
	}

	basis := basisOf(name, current)
	key := cacheKey{change, basis.Backend}
	c.mu.RLock()
	canonical, ok := c.known[key]
	c.mu.RUnlock()
	if ok && change.Schema != 0 {
		return canonical, nil
	}
	canonical, err := backend(change, basis)
	if err == nil && name == "extra_float_digits" && (canonical == "0" || canonical[0] == '-') {
		return "", sqlerr.Unsupported("Round with round() or to_char().", "extra_float_digits must be at least 1, because values pass between shards as text")
	}
	if err == nil && len(value) <= maxCachedBytes && change.Schema != 0 {
		c.mu.Lock()
		if c.known == nil || len(c.known) >= maxCached {
			c.known = map[cacheKey]string{}
		}
		c.known[key] = canonical
		c.mu.Unlock()
	}
	return canonical, err
}

// OfLibrary reports whether an extension's library defines a setting. It calls list once for each version of the schema.
func (c *Checker) OfLibrary(name string, schema uint64, list func() ([]string, error)) (_ bool, err error) {
	if !IsCustom(name) || schema == 0 {
		return false, nil
	}
	c.mu.RLock()
	names, listed := c.ofLibraries, c.listed
	c.mu.RUnlock()
	if listed < schema {
		if names, err = list(); err != nil {
			return false, err
		}
		c.mu.Lock()
		c.ofLibraries, c.listed = names, schema
		c.mu.Unlock()
	}
	return slices.Contains(names, name), nil
}

// basisOf returns those of the current settings that decide whether a setting may change, and what its value means.
// The others stay out of the check, so that one that has become invalid can still be replaced.
func basisOf(name string, current *Values) *Values {
	if name == "role" {
		return Defaults
	}
	basis := Defaults.As("role", current)
	switch name {
	case "datestyle": // a value may name only half of the style
		return basis.As(name, current)
	case "default_text_search_config":
		return basis.As("search_path", current)
	}
	return basis
}

// Share returns Values equal to v. Sessions that log in alike get the same ones.
func (c *Checker) Share(v *Values) *Values {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, other := range c.recent {
		if other != nil && slices.Equal(other.entries, v.entries) {
			return other
		}
	}
	copy(c.recent[1:], c.recent[:])
	c.recent[0] = v
	return v
}

// Unrecognized is the error for a setting that does not exist.
func Unrecognized(name string) error {
	return sqlerr.New("42704", `unrecognized configuration parameter "%s"`, name)
}

// printable cuts a name to PostgreSQL's length and replaces what is not printable ASCII.
func printable(name string) string {
	b := []byte(name[:min(len(name), 63)])
	for i, c := range b {
		if c < ' ' || c > '~' {
			b[i] = '?'
		}
	}
	return string(b)
}
