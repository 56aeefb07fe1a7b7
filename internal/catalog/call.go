package catalog

import (
	"fmt"
	"strings"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
)

// Privileged calls one of the functions in schema sluice that take the node's token after these arguments.
func Privileged(function string, args ...string) shardwire.Statement {
	params := make([]string, len(args)+1)
	for i := range params {
		params[i] = fmt.Sprintf("$%d", i+1)
	}
	return shardwire.Statement{
		SQL:  fmt.Sprintf(privilegedCall+"%s(%s)", function, strings.Join(params, ", ")),
		Bind: pgwire.TextBind(args...), ParamTypes: make([]uint32, len(args)), Options: shardwire.Privileged,
	}
}

const privilegedCall = "SELECT * FROM sluice."

// IsPrivileged reports whether Privileged has made a statement.
func IsPrivileged(s shardwire.Statement) bool {
	return s.Options&shardwire.Privileged != 0 && strings.HasPrefix(s.SQL, privilegedCall)
}
