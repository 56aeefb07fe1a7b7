package etcd

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/sluicedb/sluice/internal/meta/store"
)

// etcd's log has checksums, and its database has none. This file says, without I/O, what a database should hold.

// contents sums up a database.
type contents struct {
	// Index is that of the last entry of the log that has been applied, and Revision that of the last write.
	Index    uint64             `json:"index"`
	Revision int64              `json:"revision"`
	Records  map[string]version `json:"records"`
	// Own has a checksum for each bucket and key of etcd's own, such as its members.
	Own map[string]uint32 `json:"own"`
}

// version stands for a key's latest value. It is zero for a key that was never written.
type version struct {
	Revision int64  `json:"revision"`
	Sum      uint32 `json:"sum"`
}

func versionOf(r store.Record) version { return version{r.Revision, crc32.ChecksumIEEE(r.Value)} }

// readContents fails if etcd could not start from the file.
func readContents(file []byte) (contents, error) {
	c := contents{Revision: 1, Records: map[string]version{}, Own: map[string]uint32{}} // the first write gets revision 2
	var compacted int64
	err := walkBolt(file, func(bucket string, key, value []byte) error {
		is := func(name []byte) bool { return bucket == schema.Meta.String() && bytes.Equal(key, name) }
		switch {
		case bucket == schema.Key.String() && key != nil:
			return c.readWrite(key, value)
		case is(schema.MetaConsistentIndexKeyName):
			c.Index = binary.BigEndian.Uint64(value)
		case is(schema.ScheduledCompactKeyName), is(schema.FinishedCompactKeyName):
			compacted = max(compacted, mvcc.BytesToRev(value).Main)
		case is(schema.MetaTermKeyName), is(schema.MetaConfStateName): // etcd takes these from the log and the members
		default:
			c.Own[ownName(bucket, key)] = crc32.ChecksumIEEE(value)
		}
		return nil
	})
	if err == nil && compacted > c.Revision {
		err = fmt.Errorf("it is compacted up to revision %d of %d", compacted, c.Revision)
	}
	return c, err
}

// readWrite takes in one of the writes that etcd keeps, oldest first, each under its revision.
func (c *contents) readWrite(key, value []byte) error {
	var kv mvccpb.KeyValue
	if err := proto.Unmarshal(value, &kv); err != nil {
		return err
	}
	if !bytes.Equal(key, mvcc.RevToBytes(mvcc.Revision{Main: kv.ModRevision}, mvcc.NewRevBytes())) || kv.Lease != 0 {
		return fmt.Errorf("the write under %x is none that a node makes", key)
	}
	c.note(toRecord(&kv))
	return nil
}

func (c *contents) note(r store.Record) { c.Records[r.Key], c.Revision = versionOf(r), r.Revision }

func (c contents) clone() contents {
	c.Records, c.Own = maps.Clone(c.Records), maps.Clone(c.Own)
	return c
}

// vet judges what was read for a key at some time after c was true.
func (c contents) vet(key string, read version) error {
	if read.Revision <= c.Revision && read != c.Records[key] {
		return fmt.Errorf("the record %q is not as it was written", key)
	}
	return nil
}

// vetAll is vet for a whole database.
func (c contents) vetAll(read contents) error {
	for _, records := range []map[string]version{c.Records, read.Records} {
		for key := range records {
			if err := c.vet(key, read.Records[key]); err != nil {
				return err
			}
		}
	}
	return nil
}

// vetCopy judges a database that was copied no later than c was true.
func (c contents) vetCopy(copied contents) error {
	c = c.clone()
	for key, latest := range c.Records {
		if latest.Revision > copied.Revision { // the log will bring it
			c.Records[key] = copied.Records[key]
		}
	}
	return c.vetAll(copied)
}

// vetReplayed judges a database by c and by the entries of the log that have been applied since, which it must hold exactly.
func (c contents) vetReplayed(entries []*raftpb.Entry, read contents) error {
	c = c.clone()
	for _, entry := range entries {
		c.replay(entry)
	}
	if c.Revision != read.Revision {
		return fmt.Errorf("it ends at revision %d, and not %d", read.Revision, c.Revision)
	}
	for name, sum := range c.Own {
		if got, ok := read.Own[name]; !ok || got != sum {
			return fmt.Errorf("%w: %s", errOwnDiffers, name)
		}
	}
	return c.vetAll(read)
}

// replay does what etcd does with a Swap. It forgets those of etcd's own records that any other entry may change.
func (c *contents) replay(entry *raftpb.Entry) {
	var request pb.InternalRaftRequest
	var change raftpb.ConfChange
	known := entry.GetType() == raftpb.EntryNormal && proto.Unmarshal(entry.Data, &request) == nil
	switch swap := request.GetTxn(); {
	case known && len(swap.GetCompare()) == 1 && len(swap.GetSuccess()) == 1:
		put := swap.Success[0].GetRequestPut()
		if key := string(put.GetKey()); c.Records[key].Revision == swap.Compare[0].GetModRevision() {
			c.note(store.Record{Key: key, Value: put.GetValue(), Revision: c.Revision + 1})
		}
	case entry.GetType() == raftpb.EntryConfChange && proto.Unmarshal(entry.Data, &change) == nil:
		delete(c.Own, memberName(types.ID(change.GetNodeId())))
	case known && request.GetClusterMemberAttrSet() != nil:
		delete(c.Own, memberName(types.ID(request.GetClusterMemberAttrSet().GetMember_ID())))
	case !known || len(entry.Data) > 0 && request.GetCompaction() == nil:
		c.Own = nil
	}
}
