package primary

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/overview"
	"github.com/sluicedb/sluice/internal/shard/core"
)

func TestABackendThatChangesHandsIsNobodys(t *testing.T) {
	on := func(session uint64, backend int) (s standing) {
		s.Attempt.Session, s.backend, s.branch = session, backend, new(core.Branch)
		return s
	}
	began := time.Now()
	process := func(pid uint32, age time.Duration) overview.Holder {
		return overview.Holder{PID: pid, Backend: overview.Backend{Began: began.Add(-age)}, Locks: make([]overview.Lock, 1)}
	}
	const stays, passes, joins, brief, stranger = 11, 12, 13, 14, 15
	listed := []overview.Holder{process(stays, 1), process(passes, 1), process(joins, 1), process(brief, -1), process(stranger, 1), process(0, 1)}
	holders := attribute(listed, []standing{on(1, stays), on(2, passes)}, []standing{on(1, stays), on(3, passes), on(4, joins)}, began, began)
	if len(holders) != 3 || len(holders[0].Locks) != 1 || holders[1].Locks != nil || holders[2].PID != stranger {
		t.Errorf("the holders are %+v", holders)
	}
}
