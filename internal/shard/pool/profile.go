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
	// meaning spells out the settings under which statements are parsed and functions compiled.
	meaning string
	// naming is the part of that which decides what a name refers to.
	naming string
	// customs are the names of the custom settings, and folded spells out their values.
	customs []string
	folded  string
}

// NewProfile copies its arguments.
func NewProfile(role string, settings shardwire.Settings) *Profile {
	p := &Profile{role: strings.Clone(role), settings: shardwire.Settings(strings.Clone(string(settings))), values: map[string]string{}}
	var meaning, folded strings.Builder
	for rest := string(p.settings); rest != ""; {
		var name, value string
		name, rest, _ = strings.Cut(rest, "\x00")
		value, rest, _ = strings.Cut(rest, "\x00")
		p.values[name] = value
		switch {
		case isCustom(name):
			p.customs = append(p.customs, name)
			folded.WriteString(name + "\x00" + value + "\x00")
		case !slices.Contains(passing, name):
			meaning.WriteString(name + "\x00" + value + "\x00")
		}
	}
	p.meaning, p.folded = meaning.String(), folded.String()
	p.naming = p.values["search_path"] + "\x00" + p.values["role"]
	return p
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
