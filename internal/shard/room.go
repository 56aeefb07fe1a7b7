package shard

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/room"
)

const (
	methodRoom = "member.room"
	// roomPatience is how long a standby's last answer counts while it gives no other.
	roomPatience = 2 * time.Second
	// A disk is measured more often as it nears its reserve.
	leastRoomInterval, mostRoomInterval = 20 * time.Millisecond, 5 * time.Second
	// mostOwed bounds what a standby's lag counts for. One that is further behind may be replaying deletions.
	mostOwed = 128 << 20
	// sortGrace is how long a nearly full primary waits for its sorts to be stopped. Those of idle cursors cannot be.
	sortGrace = 2 * mostRoomInterval
)

func roomInterval(d room.Disk) time.Duration {
	if d.Size == 0 {
		return alarm.Period
	}
	return min(max(d.Lasts(), leastRoomInterval), mostRoomInterval)
}

func (n *node) answerRoom(context.Context, struct{}) (room.Disk, error) {
	if status, _ := n.current(); status.Task != election.Follow {
		return room.Disk{}, nil
	}
	return n.postgres.Disk()
}

// standbyRoom is a standby's disk as it was measured, and as it may be after its replay.
type standbyRoom struct{ measured, replayed room.Disk }

// askRoom keeps told current, until ctx ends.
func (n *node) askRoom(ctx context.Context, member int, told *atomic.Pointer[standbyRoom]) {
	for disk := (room.Disk{}); ; {
		asking, cancel := context.WithTimeout(ctx, roomPatience)
		if n.dialer.Call(asking, n.peer(member).Addr, methodRoom, struct{}{}, &disk) != nil {
			disk = room.Disk{}
		}
		cancel()
		replayed := disk
		if log := n.leadingLog(); log != nil {
			replayed = disk.Less(min(log.Unreplayed(member), mostOwed))
		}
		if told.Store(&standbyRoom{disk, replayed}); !alarm.Sleep(ctx, roomInterval(replayed)) {
			return
		}
	}
}

// keepRoom stops a primary's statements before they fill the shard's disks, until ctx ends.
func (n *node) keepRoom(ctx context.Context, judged *atomic.Int32) {
	var told [election.MaxMembers]atomic.Pointer[standbyRoom]
	for i := range n.size {
		if told[i].Store(new(standbyRoom)); i != n.id.Index {
			go n.askRoom(ctx, i, &told[i])
		}
	}
	defer n.spent.Store(false)
	var looking attempt[error]
	writers := new(room.Watch)
	standbys := make([]room.Disk, n.size)
	for interval := leastRoomInterval; alarm.Sleep(ctx, interval); {
		own, _ := n.postgres.Disk() // one that cannot be measured stops nothing
		interval = roomInterval(own)
		var roomiest room.Disk
		for i := range standbys {
			s := told[i].Load()
			if standbys[i] = s.replayed; i != n.id.Index {
				interval = min(interval, roomInterval(s.replayed))
			}
			roomiest = room.Roomier(roomiest, s.measured)
		}
		level := room.Judge(own, standbys)
		judged.Store(int32(level))
		n.spent.Store(level >= room.Spent)
		if level == room.Ample {
			writers = new(room.Watch)
			continue
		}
		if n.service.Stats().Branches == 0 {
			continue
		}
		// Writers get another look if sorts may be all that takes the room.
		if own.Level() != room.Ample && n.service.StopSorts(room.SortsToStop(n.postgres.Sorts(), own.Level())) && level < room.Spent {
			continue
		}
		// That query can be slow, and sorts must not go unwatched meanwhile.
		watch := writers
		_, _ = looking.poll()
		looking.start(func() error {
			look, err := n.postgres.LookAtWriters(ctx) // if it fails, the next look tries again
			if look.Standby = roomiest; err == nil && room.Level(judged.Load()) != room.Ample {
				n.service.StopWriters(watch.Judge(look))
			}
			return err
		})
	}
}

// yieldsForRoom reports whether a member that has been nearly full for so long should leave the lead to another.
func (n *node) yieldsForRoom(fullFor time.Duration) bool {
	// Among disks that are all spent, a handover would only undo the deletion that frees them.
	if n.spent.Load() {
		return false
	}
	// Sorts can outrun a starved node. Stopping them mends that at once.
	return fullFor > sortGrace || len(room.SortsToStop(n.postgres.Sorts(), room.Spent)) == 0
}

// fitLimits keeps PostgreSQL's limits in step with the disk's free space, until ctx ends.
func (n *node) fitLimits(ctx context.Context) {
	const interval = 5 * time.Second
	for rest(ctx, interval) {
		fitting, cancel := context.WithTimeout(ctx, checkupTime)
		if err := n.postgres.FitLimits(fitting); err != nil {
			slog.Debug("cannot fit PostgreSQL's limits to the disk", "error", err) // it may be stopping, or the disk be full
		}
		cancel()
	}
}
