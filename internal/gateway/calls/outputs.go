package calls

import (
	"cmp"
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// ExpectOutputs takes the columns of a CALL from the catalog, since a backend that waits in a call cannot describe them.
func (a *Answer) ExpectOutputs(cat *catalog.Catalog, path catalog.Path, sql string) error {
	call, _ := routine.Procedure(sql)
	outputs, known := catalog.Outputs(cat.Candidates(path, call.Schema, call.Name.Name, call.Arguments))
	if !known || outputs != nil && a.Want == routine.WantNothing {
		return sqlerr.Unsupported("Pass a variable for each output argument, and give procedures with different outputs different names.",
			"across shards, stored code cannot tell where the outputs of procedure %s go", call.Name.Name)
	}
	a.HasRows, a.Columns = outputs != nil, nil
	for i, output := range outputs {
		name := cmp.Or(output.Name, "column"+strconv.Itoa(i+1))
		if a.Want == routine.WantFirst {
			name = routine.OutputColumn(i)
		}
		a.Columns = append(a.Columns, plan.Column{Name: name, Type: cat.BaseType(output.Type)})
	}
	return nil
}
