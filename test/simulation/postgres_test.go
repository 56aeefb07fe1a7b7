package simulation

import (
	"encoding/binary"
	"slices"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shard/snapshot"
	"github.com/sluicedb/sluice/internal/txid"
)

type xactState int

const (
	running xactState = iota
	prepared
	committed
	aborted
)

// xact is a PostgreSQL transaction that inserts one row under one key.
type xact struct {
	xid    uint64
	writer *writer
	key    uint64
	gid    commit.GID
	state  xactState
	// replicated is the state that survives a failover.
	replicated xactState
}

// disk models one shard's PostgreSQL, across failovers.
type disk struct {
	xacts    []*xact // by xid, from firstXid
	outcomes map[txid.Key]commit.Outcome
	// unreplicated is an outcome row that a failover will lose.
	unreplicated *txid.Key
}

// firstXid makes the xids of every schedule wrap around 32 bits.
const firstXid = 1<<32 - 4

func newDisk() *disk { return &disk{outcomes: map[txid.Key]commit.Outcome{}} }

func (d *disk) begin(w *writer, key uint64) *xact {
	x := &xact{xid: firstXid + uint64(len(d.xacts)), writer: w, key: key}
	d.xacts = append(d.xacts, x)
	return x
}

// replicate is what a synchronous commit does: all earlier WAL goes with it.
func (d *disk) replicate() {
	for _, x := range d.xacts {
		x.replicated = x.state
	}
}

// crash keeps what was replicated. Xids that left no trace are used again.
func (d *disk) crash() {
	if d.unreplicated != nil {
		delete(d.outcomes, *d.unreplicated)
		d.unreplicated = nil
	}
	for len(d.xacts) > 0 && d.xacts[len(d.xacts)-1].replicated == running {
		d.xacts = d.xacts[:len(d.xacts)-1]
	}
	for _, x := range d.xacts {
		if x.state = x.replicated; x.state == running {
			x.state = aborted
		}
	}
}

// mark is pg_current_snapshot().
func (d *disk) mark() *snapshot.Mark {
	xmax := uint64(firstXid)
	for _, x := range d.xacts {
		if x.state >= committed {
			xmax = x.xid + 1
		}
	}
	var open []uint64
	for _, x := range d.xacts {
		if x.state < committed && x.xid < xmax {
			open = append(open, x.xid)
		}
	}
	b := binary.BigEndian.AppendUint32(nil, uint32(len(open)))
	for _, n := range slices.Concat([]uint64{slices.Min(append(open, xmax)), xmax}, open) {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	m, err := snapshot.DecodeMark(b)
	if err != nil {
		panic(err)
	}
	return m
}

// rows returns who wrote the committed rows under key, among the xids that shows accepts.
func (d *disk) rows(key uint64, shows func(xid uint64) bool) (writers []*writer) {
	for _, x := range d.xacts {
		if x.key == key && x.state == committed && shows(x.xid) {
			writers = append(writers, x.writer)
		}
	}
	return writers
}
