package settings

import (
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/session/charset"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// A rule describes a setting that never reaches a backend.
type rule struct {
	initial string
	// check returns the canonical form of a value.
	check func(name, value string) (string, error)
}

// own holds the settings that the gateway enforces itself, and those that it holds to one value.
var own = map[string]rule{
	"statement_timeout":                   {"0", milliseconds.upTo(math.MaxInt32)},
	"transaction_timeout":                 {"0", milliseconds.upTo(math.MaxInt32)},
	"idle_in_transaction_session_timeout": {"0", milliseconds.upTo(math.MaxInt32)},
	"idle_session_timeout":                {"0", milliseconds.upTo(math.MaxInt32)},
	"wal_sender_timeout":                  {"1min", milliseconds.upTo(math.MaxInt32)},
	"sluice.retry_timeout":                {"10s", milliseconds.upTo(3600_000)},
	"sluice.result_buffer":                {"256kB", byteSizes.upTo(64 << 20)},
	"sluice.gather_memory":                {"1MB", byteSizes.upTo(16 << 20)},
	"default_transaction_isolation":       {"repeatable read", Isolation},
	"default_transaction_read_only":       {"off", Boolean},
	"default_transaction_deferrable":      {"off", Boolean},
	"client_encoding":                     {"UTF8", encoding},
	"standard_conforming_strings":         {"on", only("on", "Write strings with backslash escapes as E'...'.")},
	"exit_on_error":                       {"off", only("off", "Close the connection from the client.")},
	"transform_null_equals":               {"off", only("off", "Write IS NULL.")},
	"array_nulls":                         {"on", only("on", `Quote the element: "NULL".`)},
	"log_parameter_max_length_on_error":   {"0", noParameters},
	"debug_print_plan":                    {"off", only("off", "Use EXPLAIN.")},
	"synchronous_commit":                  {"on", synchronous},
}

// IsOwn reports whether a setting never reaches a backend.
func IsOwn(name string) bool {
	_, ok := own[name]
	return ok
}

func invalid(name, value string) error {
	return sqlerr.New("22023", `invalid value for parameter "%s": "%s"`, name, value)
}

// Boolean checks a Boolean setting's value and returns "on" or "off".
func Boolean(name, value string) (string, error) {
	switch v := strings.ToLower(value); {
	case v == "":
	case v == "on" || v == "1" || strings.HasPrefix("true", v) || strings.HasPrefix("yes", v):
		return "on", nil
	case v == "of" || v == "off" || v == "0" || strings.HasPrefix("false", v) || strings.HasPrefix("no", v):
		return "off", nil
	}
	return "", sqlerr.New("22023", `parameter "%s" requires a Boolean value`, name)
}

// Isolation checks the name of an isolation level and returns it in lower case.
func Isolation(name, value string) (string, error) {
	switch v := strings.ToLower(value); v {
	case "serializable", "repeatable read", "read committed", "read uncommitted":
		return v, nil
	}
	return "", invalid(name, value)
}

func only(allowed, hint string) func(name, value string) (string, error) {
	return func(name, value string) (string, error) {
		v, err := Boolean(name, value)
		if err == nil && v != allowed {
			err = sqlerr.Unsupported(hint, "%s cannot be turned %s", name, v)
		}
		return v, err
	}
}

// noParameters keeps a step's parameters out of errors, as debug_print_plan's rule keeps them out of notices.
// They hold gathered rows that the role may not see, and the token.
func noParameters(name, value string) (string, error) {
	if n, ok := byteSizes.parse(value); !ok {
		return "", invalid(name, value)
	} else if n != 0 {
		return "", sqlerr.Unsupported("Log the parameters in the client.", "%s must be 0", name)
	}
	return "0", nil
}

// synchronous accepts the weaker levels and keeps "on": a client that allows a commit to be lost is not harmed if it is not.
func synchronous(name, value string) (string, error) {
	v := strings.ToLower(value)
	if _, err := Boolean(name, v); err != nil && v != "local" && v != "remote_write" && v != "remote_apply" {
		return "", invalid(name, value)
	}
	return "on", nil
}

// encoding allows the encodings that need no conversion, and those that the session converts itself.
func encoding(_, value string) (string, error) {
	switch strings.NewReplacer("-", "", "_", "", "'", "").Replace(strings.ToLower(value)) {
	case "utf8", "unicode":
		return "UTF8", nil
	case "sqlascii":
		return "SQL_ASCII", nil
	}
	if c := charset.Named(strings.Trim(value, "'")); c != nil {
		return c.Name, nil
	}
	return "", sqlerr.Unsupported("Use UTF8. COPY takes other encodings through its ENCODING option.", `client encoding "%s" is not supported`, value)
}

type unit struct {
	name string
	size float64
}

// units lists the units of a quantity, largest first.
type units []unit

var (
	milliseconds = units{{"d", 86400e3}, {"h", 3600e3}, {"min", 60e3}, {"s", 1e3}, {"ms", 1}, {"us", 1e-3}}
	byteSizes    = units{{"GB", 1 << 30}, {"MB", 1 << 20}, {"kB", 1 << 10}, {"B", 1}, {"GiB", 1 << 30}, {"MiB", 1 << 20}, {"KiB", 1 << 10}}
)

// number matches what C's strtod reads if there is a point or an exponent, and else what strtol reads in the base that the digits show.
var number = regexp.MustCompile(`^[-+]?(?:((?:\d+\.\d*|\.\d+)(?:[eE][-+]?\d+)?|\d+[eE][-+]?\d+)|0[xX][[:xdigit:]]+|0[0-7]*|\d+)`)

// parse reads a quantity as PostgreSQL does, to which 010 is eight.
func (us units) parse(text string) (float64, bool) {
	if text == "0" { // most are, and each change of settings reads them all
		return 0, true
	}
	text = strings.TrimSpace(text)
	found := number.FindStringSubmatch(text)
	if found == nil {
		return 0, false
	}
	n, err := strconv.ParseFloat(found[0], 64)
	if found[1] == "" {
		var whole int64
		whole, err = strconv.ParseInt(found[0], 0, 64)
		n = float64(whole)
	}
	suffix := strings.TrimSpace(text[len(found[0]):])
	for i, u := range us {
		if u.name != suffix && (suffix != "" || u.size != 1) {
			continue
		}
		n *= u.size
		// A fraction of a unit counts in whole numbers of the next smaller one.
		if suffix != "" && i+1 < len(us) && us[i+1].size < u.size {
			n = math.RoundToEven(n/us[i+1].size) * us[i+1].size
		}
		return math.RoundToEven(n), err == nil
	}
	return 0, false
}

func (us units) upTo(most int) func(name, value string) (string, error) {
	return func(name, value string) (string, error) {
		n, ok := us.parse(value)
		switch {
		case !ok:
			return "", invalid(name, value)
		case n < 0 || n > float64(most):
			return "", sqlerr.New("22023", `%s is outside the valid range for parameter "%s" (0 .. %d)`, value, name, most)
		}
		for _, u := range us {
			if n > 0 && math.Mod(n, u.size) == 0 {
				return strconv.FormatInt(int64(n/u.size), 10) + u.name, nil
			}
		}
		return "0", nil
	}
}
