package catalog

import (
	"regexp"
	"slices"
	"strings"
)

// SettingMark may end a setting's value on a backend. It is white space, and current_setting leaves it out.
const SettingMark = "\f\r\t\f \f\t\r"

// showing matches the commands that read a backend's own value.
var showing = regexp.MustCompile(`(?i)\bshow\b|\bfrom\s+current\b`)

// MayShow reports whether a statement, or any function, may read a setting with its SettingMark.
func (c *Catalog) MayShow(sql, name string) bool {
	last := name[strings.LastIndexByte(name, '.')+1:] // the parts may be quoted
	shows := func(source string) bool {
		return showing.MatchString(source) && strings.Contains(strings.ToLower(source), last)
	}
	return shows(sql) || slices.ContainsFunc(c.functions, func(f *Function) bool { return shows(f.Source) })
}
