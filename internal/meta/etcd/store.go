package etcd

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/sluicedb/sluice/internal/meta/store"
)

const requestLimit = 5 * time.Second

var errUnavailable = errors.New("this meta node has no quorum")

// serving returns the member if whatever it acknowledges is on a majority of the nodes' disks.
func (n *Node) serving() (*member, error) {
	m := n.member.Load()
	if m == nil || !m.inQuorum() || m.voters() <= len(n.Addrs())/2 {
		return nil, errUnavailable
	}
	return m, nil
}

// Available implements store.Store.
func (n *Node) Available() bool {
	_, err := n.serving()
	return err == nil
}

// Get implements store.Store.
func (n *Node) Get(ctx context.Context, key string) (store.Record, error) {
	m, err := n.serving()
	if err != nil {
		return store.Record{}, err
	}
	return m.get(ctx, key)
}

func (m *member) get(ctx context.Context, key string) (store.Record, error) {
	ctx, cancel := m.untilLeaderChanges(ctx)
	defer cancel()
	vet := m.vetter()
	found, err := m.Server.Range(ctx, &pb.RangeRequest{Key: []byte(key)})
	if err == nil {
		err = vet(only(key, found))
	}
	if err != nil {
		return store.Record{Key: key}, err
	}
	return only(key, found), nil
}

// Swap implements store.Store.
func (n *Node) Swap(ctx context.Context, next store.Record) (store.Record, bool, error) {
	m, err := n.serving()
	if err != nil {
		return store.Record{}, false, err
	}
	ctx, cancel := m.untilLeaderChanges(ctx)
	defer cancel()
	vet := m.vetter()
	result, err := m.Server.Txn(ctx, swapRequest(next))
	switch {
	case err != nil:
		return store.Record{}, false, err
	case result.Succeeded:
		next.Revision = result.Header.Revision
		return next, true, nil
	}
	current := only(next.Key, result.Responses[0].GetResponseRange())
	if err := vet(current); err != nil {
		return store.Record{}, false, err
	}
	return current, false, nil
}

// swapRequest is the only kind of write, which contents.replay relies on.
func swapRequest(next store.Record) *pb.TxnRequest {
	key := []byte(next.Key)
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: next.Revision}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: next.Value}}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}},
	}
}

// Follow implements store.Store.
func (n *Node) Follow(ctx context.Context, prefix string, apply func([]store.Record)) error {
	m, err := n.serving()
	if err != nil {
		return err
	}
	from, to := []byte(prefix), []byte(clientv3.GetPrefixRangeEnd(prefix))
	vet := m.vetter()
	all, err := m.Server.Range(ctx, &pb.RangeRequest{Key: from, RangeEnd: to})
	if err != nil {
		return err
	}
	records := make([]store.Record, len(all.Kvs))
	for i, kv := range all.Kvs {
		records[i] = toRecord(kv)
	}
	if err := vet(records...); err != nil {
		return err
	}
	apply(records)

	watch := m.Server.Watchable().NewWatchStream()
	defer watch.Close()
	if _, err := watch.Watch(ctx, 0, from, to, all.Header.Revision+1); err != nil {
		return err
	}
	for {
		select {
		case news := <-watch.Chan():
			if news.CompactRevision != 0 {
				return errors.New("the watch fell behind")
			}
			records = records[:0]
			for _, event := range news.Events {
				records = append(records, toRecord(event.Kv))
			}
			apply(records)
		case <-m.Server.StoppingNotify():
			return errUnavailable
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// untilLeaderChanges limits a request. One that went to a dead leader is never answered.
func (m *member) untilLeaderChanges(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	changed := m.Server.LeaderChangedNotify()
	go func() {
		defer cancel()
		for leaderless := false; !leaderless; {
			select {
			case <-changed:
				return
			case <-ctx.Done():
				return
			case <-time.After(2 * pollInterval): // etcd gives no notice when a leader only steps down
				leaderless = !m.hasLeader()
			}
		}
	}()
	return ctx, cancel
}

func only(key string, found *pb.RangeResponse) store.Record {
	if len(found.GetKvs()) == 0 {
		return store.Record{Key: key}
	}
	return toRecord(found.Kvs[0])
}

func toRecord(kv *mvccpb.KeyValue) store.Record {
	return store.Record{Key: string(kv.Key), Value: kv.Value, Revision: kv.ModRevision}
}
