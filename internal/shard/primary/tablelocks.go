package primary

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"

	"github.com/sluicedb/sluice/internal/shardwire"
)

// queueTableLocks queues the Job's Relock and WantsTableLocks.
func (p *pipeline) queueTableLocks() {
	if tables := p.Job.Relock; tables != nil {
		p.backend.QueueOwn("SELECT * FROM sluice.relock($1, "+strconv.FormatBool(p.Job.PassesDDL)+", $2)", bytes.Trim(fmt.Append(nil, tables), "[]"), p.t.token)
		p.steps = append(p.steps, givesTableLocks)
	}
	if p.Job.WantsTableLocks {
		p.own(givesTableLocks, "SELECT * FROM sluice.table_locks()")
	}
}

// tableLock decodes a row of sluice.table_locks.
func tableLock(table, mode []byte) shardwire.TableLock {
	return shardwire.TableLock{Table: binary.BigEndian.Uint32(table), Mode: shardwire.LockMode(binary.BigEndian.Uint32(mode))}
}
