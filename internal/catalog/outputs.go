package catalog

import (
	"slices"

	"github.com/sluicedb/sluice/internal/catalog/routine"
)

// Outputs returns the arguments that a CALL assigns. It reports false if the procedures that it may mean differ in those.
func Outputs(candidates []*Function) (outputs []routine.Output, known bool) {
	for _, f := range candidates {
		if !f.Procedure {
			continue
		}
		var its []routine.Output
		for i, position := range f.Assigns {
			if its = append(its, routine.Output{Position: position, Type: f.Results[i]}); position <= len(f.Names) {
				its[i].Name = f.Names[position-1]
			}
		}
		if len(its) != len(f.Results) || known && !slices.Equal(its, outputs) {
			return nil, false
		}
		outputs, known = its, true
	}
	return outputs, true
}

func (c *Catalog) outputsOf(call routine.Call) []routine.Output {
	outputs, _ := Outputs(c.calledAs(call))
	return outputs
}
