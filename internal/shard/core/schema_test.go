package core

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// Its client may have been told of the commit, while another gateway still has the old catalog.
func TestStatementsThatReadNoRowsWaitForPreparedDDL(t *testing.T) {
	onTable := func(table shardwire.Tables) shardwire.Access {
		return shardwire.Access{Proof: shardwire.Proved, Sight: shardwire.Blind, Keys: shardwire.Keys{All: true}, Writes: table}
	}
	call := shardwire.Statement{Access: shardwire.Access{Proof: shardwire.Proved}}
	for name, c := range map[string]struct {
		ddl       shardwire.Access
		statement shardwire.Statement
		waits     bool
	}{
		"insert, DDL on its table":     {onTable(tickets), insertTicket(1), true},
		"insert, DDL on another table": {onTable(accounts), insertTicket(1), false},
		"insert, any DDL":              {shardwire.Access{Sight: shardwire.Blind}, insertTicket(1), true},
		"function, any DDL":            {shardwire.Access{Sight: shardwire.Blind}, call, true},
	} {
		r := newRig(t, 16)
		ddl := r.client().send(shardwire.Request{Flags: shardwire.ChangesSchema}, shardwire.Statement{Effect: shardwire.Writes, Access: c.ddl}).run()
		ddl.send(preparing).run().expect(shardwire.None)
		if runs := r.client().send(committing, c.statement).running; runs == c.waits {
			t.Errorf("%s: running is %v", name, runs)
		}
	}
}
