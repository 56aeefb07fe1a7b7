package shard

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/shard/postgres"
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

// askRoom keeps told current with what a standby will have left after its replay, until ctx ends.
func (n *node) askRoom(ctx context.Context, member int, told *atomic.Pointer[room.Disk]) {
	for disk := (room.Disk{}); ; {
		asking, cancel := context.WithTimeout(ctx, roomPatience)
		if n.dialer.Call(asking, n.peer(member).Addr, methodRoom, struct{}{}, &disk) != nil {
			disk = room.Disk{}
		}
		cancel()
		if log := n.leadingLog(); log != nil {
			disk = disk.Less(min(log.Unreplayed(member), mostOwed))
		}
		if told.Store(new(disk)); !alarm.Sleep(ctx, roomInterval(disk)) {
			return
		}
	}
}

// keepRoom stops a primary's statements before they fill the shard's disks, until ctx ends.
func (n *node) keepRoom(ctx context.Context, judged *atomic.Int32) {
	var told [election.MaxMembers]atomic.Pointer[room.Disk]
	for i := range n.size {
		if told[i].Store(new(room.Disk)); i != n.id.Index {
			go n.askRoom(ctx, i, &told[i])
		}
	}
	defer n.spent.Store(false)
	var looking attempt[error]
	writers := new(postgres.WriterWatch)
	standbys := make([]room.Disk, n.size)
	for interval := leastRoomInterval; alarm.Sleep(ctx, interval); {
		own, _ := n.postgres.Disk() // one that cannot be measured stops nothing
		interval = roomInterval(own)
		for i := range standbys {
			if standbys[i] = *told[i].Load(); i != n.id.Index {
				interval = min(interval, roomInterval(standbys[i]))
			}
		}
		level := room.Judge(own, standbys)
		judged.Store(int32(level))
		n.spent.Store(level == room.Spent)
		if level == room.Ample {
			writers = new(postgres.WriterWatch)
			continue
		}
		if n.service.Stats().Branches == 0 {
			continue
		}
		// Writers get another look if sorts may be all that takes the room.
		if own.Level() != room.Ample && n.service.StopSorts(room.SortsToStop(n.postgres.Sorts(), own.Level())) && level != room.Spent {
			continue
		}
		// That query can be slow, and sorts must not go unwatched meanwhile.
		watch := writers
		_, _ = looking.poll()
		looking.start(func() error {
			pids, err := n.postgres.LongWriters(ctx, watch) // if it fails, the next look tries again
			if room.Level(judged.Load()) != room.Ample {
				n.service.StopWriters(pids)
			}
			return err
		})
	}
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
