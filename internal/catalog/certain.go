package catalog

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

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
				return left < 0 || f.code == nil || !sets(f.code.Certain(f.Language))
			})
		})
	}
	return sets(routine.Certainly(sql))
}
