package session

import (
	"fmt"
	"strings"

	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// largeObjectFunctions are those that drivers and pg_dump use the FunctionCall message for. Their OIDs are the same in every PostgreSQL.
var largeObjectFunctions = map[uint32]string{
	715: "lo_create", 952: "lo_open", 953: "lo_close", 954: "loread", 955: "lowrite", 956: "lo_lseek", 957: "lo_creat", 958: "lo_tell",
	964: "lo_unlink", 1004: "lo_truncate", 3170: "lo_lseek64", 3171: "lo_tell64", 3172: "lo_truncate64",
}

// functionCall handles a FunctionCall message, which is a batch of its own, as a SELECT of the function.
func (s *session) functionCall(body []byte) error {
	oid, args, err := frontend.DecodeFunctionCall(body)
	if err != nil {
		return err
	}
	name, ok := largeObjectFunctions[oid]
	switch {
	case s.tx.failed:
		return errFailedBlock
	case !ok:
		return sqlerr.Unsupported("Call the function in a SELECT.", "the function call protocol is supported only for large objects")
	}
	params := make([]string, args.Count)
	for i := range params {
		params[i] = fmt.Sprint("$", i+1)
	}
	sql := fmt.Sprintf("SELECT pg_catalog.%s(%s)", name, strings.Join(params, ", "))
	s.open()
	s.spent = s.spent || s.textUsesID(sql)
	s.startStatement(sql, s.executed)
	messages, err := s.collect(sql, nil, args.Raw)
	if err != nil {
		return withoutPosition(err)
	}
	for m, rest := pgwire.Cut(messages); m != nil; m, rest = pgwire.Cut(rest) {
		if m.Type() == 'D' {
			err = s.result(pgwire.Append(nil, 'V', pgwire.AppendValue(nil, pgwire.FirstValue(m))))
		}
	}
	if err != nil {
		return err
	}
	return s.sync()
}
