package postgres

import (
	"encoding/json"
	"regexp"
	"strings"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// meaningful matches the built-in settings that sessions may change, and that decide what a statement means or stores.
var meaningful = regexp.MustCompile(`^(datestyle|intervalstyle|timezone|timezone_abbreviations|lc_(monetary|numeric|time)|` +
	`bytea_output|xmlbinary|xmloption|search_path|row_security|backslash_quote|escape_string_warning|quote_all_identifiers|` +
	`default_(text_search_config|table_access_method|tablespace|toast_compression)|check_function_bodies|client_min_messages|` +
	`gin_fuzzy_search_limit|password_encryption|scram_iterations|createrole_self_grant|restrict_nonsystem_relation_kind|icu_validation_level)$`)

// withSessionDefaults moves the settings that all shards must agree on into shardwire.DefaultsSetting.
func withSessionDefaults(settings map[string]string) map[string]string {
	libraries := settings["shared_preload_libraries"] + "," + settings["session_preload_libraries"]
	server, session := map[string]string{}, map[string]string{}
	for name, value := range settings {
		prefix, _, custom := strings.Cut(name, ".")
		if meaningful.MatchString(name) || custom && !listsLibrary(libraries, prefix) {
			session[name] = value
		} else {
			server[name] = value
		}
	}
	if len(session) > 0 {
		text, _ := json.Marshal(session) // strings cannot fail
		server[shardwire.DefaultsSetting] = string(text)
	}
	return server
}

// listsLibrary reports whether settings with this prefix seem to configure one of the server's libraries.
func listsLibrary(libraries, prefix string) bool {
	return regexp.MustCompile(`\b` + regexp.QuoteMeta(prefix) + `\b`).MatchString(libraries)
}
