package catalog

import (
	"regexp"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog/routine"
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

// maxCertainCalls is how many functions SurelySets reads.
const maxCertainCalls = 64

// SurelySets reports whether a statement that has succeeded must have made a setting.
func (c *Catalog) SurelySets(sql string, setting Setting) bool {
	left := maxCertainCalls
	var sets func(code *routine.Code) bool
	sets = func(code *routine.Code) bool {
		return slices.Contains(code.Sets, setting) || slices.ContainsFunc(code.Calls, func(call routine.Call) bool {
			// Which of them is called depends on the path and the arguments.
			named := slices.DeleteFunc(slices.Clone(c.functionNamed[call.Name.Name]), func(f *Function) bool { return call.Schema != "" && f.Schema != call.Schema })
			return len(named) > 0 && !slices.ContainsFunc(named, func(f *Function) bool {
				left--
				return left < 0 || f.Strict || f.code == nil || !sets(f.code.Certain(f.Language))
			})
		})
	}
	return sets(routine.Certainly(sql))
}
