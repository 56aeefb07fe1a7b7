package plan

import "github.com/jackc/pgx/v5/pgtype"

// PreparedStatements is PostgreSQL's view, which would show a backend's statements in place of the session's.
const PreparedStatements = "pg_prepared_statements"

const regtypeArrayOID = 2211

var statementColumns = []Column{
	{"calls", pgtype.Int8OID}, {"failures", pgtype.Int8OID}, {"total_ms", pgtype.Float8OID}, {"mean_ms", pgtype.Float8OID},
	{"max_ms", pgtype.Float8OID}, {"query", pgtype.TextOID},
}

// Views has the columns of the views whose rows the session supplies: that one, and the gateway's in schema sluice.
var Views = map[string][]Column{
	PreparedStatements: {
		{"name", pgtype.TextOID}, {"statement", pgtype.TextOID}, {"prepare_time", pgtype.TimestamptzOID},
		{"parameter_types", regtypeArrayOID}, {"from_sql", pgtype.BoolOID},
	},
	"stats":              {{"name", pgtype.TextOID}, {"value", pgtype.Int8OID}},
	"latency":            {{"up_to_ms", pgtype.Float8OID}, {"transactions", pgtype.Int8OID}},
	"restarts":           {{"cause", pgtype.TextOID}, {"silent_retries", pgtype.Int8OID}, {"restarts_sent", pgtype.Int8OID}},
	"statements":         statementColumns,
	"gateway_statements": statementColumns,
	"lock_waits": {
		{"shard", pgtype.Int4OID}, {"transaction_id", pgtype.TextOID}, {"blocked_by", pgtype.TextOID}, {"kind", pgtype.TextOID},
		{"waited_ms", pgtype.Float8OID}, {"query", pgtype.TextOID},
	},
	"waits": {
		{"multi_shard", pgtype.BoolOID}, {"shard", pgtype.Int4OID}, {"wait", pgtype.TextOID}, {"total_ms", pgtype.Float8OID},
		{"transactions", pgtype.Int8OID}, {"late_ms", pgtype.Float8OID}, {"late_transactions", pgtype.Int8OID},
	},
	"sessions": {
		{"pid", pgtype.Int4OID}, {"role", pgtype.TextOID}, {"application_name", pgtype.TextOID}, {"client_addr", pgtype.TextOID},
		{"connected", pgtype.TimestamptzOID}, {"state", pgtype.TextOID}, {"state_change", pgtype.TimestamptzOID},
		{"transaction_id", pgtype.TextOID}, {"query", pgtype.TextOID},
	},
	"transactions": {
		{"pid", pgtype.Int4OID}, {"transaction_id", pgtype.TextOID}, {"role", pgtype.TextOID}, {"isolation", pgtype.TextOID},
		{"state", pgtype.TextOID}, {"started", pgtype.TimestamptzOID}, {"silent_retries", pgtype.Int4OID}, {"query", pgtype.TextOID},
	},
}
