package etcd

import (
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	etcddir "go.etcd.io/etcd/server/v3/storage/datadir"
)

const (
	keptFiles     = 2
	purgeInterval = 30 * time.Second
)

// purge removes old logs and snapshots until the member stops. etcd would do the same, but end the process if it once could not list them.
func (m *member) purge(running *sync.WaitGroup) {
	stopping := m.Server.StoppingNotify()
	for suffix, dir := range map[string]string{"wal": etcddir.ToWALDir(m.dir), "snap": etcddir.ToSnapDir(m.dir), "snap.db": etcddir.ToSnapDir(m.dir)} {
		start := fileutil.PurgeFileWithoutFlock
		if suffix == "wal" {
			start = fileutil.PurgeFileWithDoneNotify // which spares those that are locked
		}
		running.Go(func() {
			for {
				ended, _ := start(m.GetLogger(), dir, suffix, keptFiles, purgeInterval, stopping)
				<-ended
				select {
				case <-stopping:
					return
				case <-time.After(purgeInterval):
				}
			}
		})
	}
}
