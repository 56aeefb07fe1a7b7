package pool

import (
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// passing are the settings that leave no mark on what is parsed or compiled under them.
var passing = []string{"application_name", "client_min_messages", "lock_timeout", "maintenance_work_mem", "work_mem"}

// Profile is the role that a session logged in as, with all its settings. It is immutable.
type Profile struct {
	role     string
	settings shardwire.Settings
	values   map[string]string
	// customs are the names of the custom settings.
	customs []string
	// These spell out the settings under which statements are parsed, those that a plan
	// may hold, those that decide what a name refers to, and PL/pgSQL's own.
	parsing, planning, naming, compiling string
	// reach is naming with the role that logged in.
	reach string
}

// NewProfile copies its arguments.
func NewProfile(role string, settings shardwire.Settings) *Profile {
	p := &Profile{role: strings.Clone(role), settings: shardwire.Settings(strings.Clone(string(settings))), values: map[string]string{}}
	var planning strings.Builder // custom settings may be many
	for rest := string(p.settings); rest != ""; {
		var name, value string
		name, rest, _ = strings.Cut(rest, "\x00")
		value, rest, _ = strings.Cut(rest, "\x00")
		p.add(name, value, &planning)
	}
	p.planning, p.reach = planning.String(), p.role+"\x00"+p.naming
	return p
}

func (p *Profile) add(name, value string, planning *strings.Builder) {
	p.values[name] = value
	planning.WriteString(name + "\x00" + value + "\x00") // a function that claims to be immutable may read any
	if slices.Contains(passing, name) {
		return
	}
	if isCustom(name) {
		p.customs = append(p.customs, name)
		return
	}
	setting := name + "\x00" + value + "\x00"
	p.parsing += setting
	switch {
	case name == "search_path" || name == "role":
		p.naming += setting
	case strings.HasPrefix(name, "plpgsql."):
		p.compiling += setting
	}
}

func isCustom(name string) bool {
	return strings.Contains(name, ".") && !strings.HasPrefix(name, "plpgsql.")
}

// differences returns the names of the settings in which p and other differ.
func (p *Profile) differences(other *Profile) []string {
	var names []string
	for name, value := range p.values {
		if theirs, ok := other.values[name]; !ok || theirs != value {
			names = append(names, name)
		}
	}
	for name := range other.values {
		if _, ok := p.values[name]; !ok {
			names = append(names, name)
		}
	}
	return names
}
