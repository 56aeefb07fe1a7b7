package topology

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/sluicedb/sluice/internal/meta/store"
)

// mirror is a meta node's copy of the records, so that watchers cost etcd nothing.
type mirror struct {
	mu         sync.RWMutex
	revision   int64 // of the last change that watchers see
	changed    chan struct{}
	shards     map[int]Shard
	gateways   map[string]Gateway
	gatewaysAt int64
	watermarks map[int]uint32
	level      Level
	// metaVersions are by address.
	metaVersions map[string]int
}

func newMirror() *mirror {
	return &mirror{
		changed: make(chan struct{}), shards: map[int]Shard{},
		gateways: map[string]Gateway{}, watermarks: map[int]uint32{}, metaVersions: map[string]int{},
	}
}

func (m *mirror) apply(records []store.Record) {
	m.mu.Lock()
	defer m.mu.Unlock()
	before := m.revision
	for _, r := range records {
		if err := m.applyOne(r); err != nil {
			slog.Error("unreadable topology record", "error", err)
		}
	}
	if m.revision != before {
		close(m.changed)
		m.changed = make(chan struct{})
	}
}

func (m *mirror) applyOne(r store.Record) (err error) {
	shard, _ := strconv.Atoi(r.Key[strings.LastIndexByte(r.Key, '/')+1:])
	switch {
	case strings.HasPrefix(r.Key, keyWatermark):
		m.watermarks[shard], err = store.Decode[uint32](r)
		return err
	case r.Key == keyLevel:
		m.level, err = store.Decode[Level](r)
	case strings.HasPrefix(r.Key, keyMeta):
		m.metaVersions[r.Key[len(keyMeta):]], err = store.Decode[int](r)
	case strings.HasPrefix(r.Key, keyShard):
		m.shards[shard], err = decodeShard(r)
	case strings.HasPrefix(r.Key, keyGateway):
		if m.gateways[r.Key], err = store.Decode[Gateway](r); m.gateways[r.Key].Addr == "" {
			delete(m.gateways, r.Key)
		}
		m.gatewaysAt = max(m.gatewaysAt, r.Revision)
	}
	m.revision = max(m.revision, r.Revision)
	return err
}

func (m *mirror) loaded() bool {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.revision != 0
}

func (m *mirror) watermark(shard int) uint32 {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.watermarks[shard]
}

func (m *mirror) origin(shard int) Origin {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.shards[shard].Origin
}

// await returns the changes after a revision, waiting for one until ctx ends.
func (m *mirror) await(ctx context.Context, since int64) changes {
	for {
		news, changed := m.after(since)
		if news.Revision > since {
			return news
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return news
		}
	}
}

func (m *mirror) after(since int64) (changes, <-chan struct{}) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	news := changes{Revision: m.revision, Level: m.level}
	if m.revision <= since {
		return news, m.changed
	}
	news.Shards = map[int]Shard{}
	for i, shard := range m.shards {
		if shard.Revision > since {
			news.Shards[i] = shard
		}
	}
	if m.gatewaysAt > since {
		news.Gateways = []Gateway{}
		for _, key := range slices.Sorted(maps.Keys(m.gateways)) {
			news.Gateways = append(news.Gateways, m.gateways[key])
		}
	}
	return news, m.changed
}
