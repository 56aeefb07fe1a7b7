package pool

import (
	"bytes"
	"slices"

	"github.com/sluicedb/sluice/internal/pgwire"
)

// telling are the routines whose notices no client may get, whatever code has turned them on. The first prints trees, which have gathered
// rows and the token as constants. The others name prepared statements, and whoever knows such a name can replace the statement.
var telling = [][]byte{
	[]byte("\x00Relog_node_display\x00"),
	[]byte("\x00Rexec_parse_message\x00"),
	[]byte("\x00Rexec_bind_message\x00"),
	[]byte("\x00Rexec_execute_message\x00"),
}

func tellsSecrets(m pgwire.Message) bool {
	return m.Type() == 'N' && slices.ContainsFunc(telling, func(routine []byte) bool { return bytes.Contains(m, routine) })
}
