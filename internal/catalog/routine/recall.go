package routine

import pg "github.com/pganalyze/pg_query_go/v6"

// Recall is a call of currval or lastval. It names a sequence or, with Column, the table that has it. The zero value may be of any.
type Recall struct {
	Name
	Column string
}

func recallOf(call *pg.FuncCall) (recall Recall) {
	if len(call.Args) != 1 {
		return Recall{}
	}
	named := call.Args[0]
	if cast := named.GetTypeCast(); cast != nil {
		named = cast.Arg
	}
	if serial := named.GetFuncCall(); nameOf(serial.GetFuncname()).Name == "pg_get_serial_sequence" && len(serial.Args) == 2 {
		if named, recall.Column = serial.Args[0], constantOf(serial.Args[1]).GetSval().GetSval(); recall.Column == "" {
			return Recall{}
		}
	}
	from := Statement("TABLE " + constantOf(named).GetSval().GetSval()).GetSelectStmt().GetFromClause()
	if len(from) != 1 {
		return Recall{}
	}
	recall.Name = Name{from[0].GetRangeVar().GetSchemaname(), from[0].GetRangeVar().GetRelname()}
	return recall
}
