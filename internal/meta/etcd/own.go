package etcd

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// No watch tells of etcd's own records. Only its members and its version ever change, and it has both in memory too.

var errOwnDiffers = errors.New("a record of etcd's own is not as it was written")

func ownName(bucket string, key []byte) string { return fmt.Sprintf("%q %q", bucket, key) }

func memberName(id types.ID) string {
	return ownName(schema.Members.String(), schema.BackendMemberKey(id))
}

func versionNames() []string {
	return []string{
		ownName(schema.Cluster.String(), schema.ClusterClusterVersionKeyName),
		ownName(schema.Meta.String(), schema.MetaStorageVersionName),
	}
}

func (m *member) cluster() *membership.RaftCluster {
	return m.Server.Cluster().(*membership.RaftCluster)
}

// vetOwn judges a database's own records by those of an earlier check. Whatever has changed must now be as in the cluster's memory.
func vetOwn(earlier, read map[string]uint32, cluster *membership.RaftCluster) error {
	want := map[string][]uint32{}
	for _, member := range cluster.Members() {
		// A newcomer tells its name while its copy is under way.
		for _, member.Attributes = range []membership.Attributes{member.Attributes, {}} {
			text, _ := json.Marshal(member) // a plain struct
			want[memberName(member.ID)] = append(want[memberName(member.ID)], crc32.ChecksumIEEE(text))
		}
	}
	if version := cluster.Version(); version != nil {
		for _, name := range versionNames() {
			want[name] = []uint32{crc32.ChecksumIEEE([]byte(version.String()))}
		}
	}
	for name, sum := range read {
		was, existed := earlier[name]
		isNewRemoval := !existed && namesRemoved(name, schema.MembersRemoved.String(), cluster)
		if isSame := existed && sum == was; !isSame && !isNewRemoval && !slices.Contains(want[name], sum) {
			return fmt.Errorf("%w: %s", errOwnDiffers, name)
		}
	}
	for name := range earlier {
		if _, exists := read[name]; !exists && !namesRemoved(name, schema.Members.String(), cluster) {
			return fmt.Errorf("%w: %s", errOwnDiffers, name)
		}
	}
	return nil
}

// namesRemoved reports whether a name is of a key in the given bucket, and that key of a member which has been removed.
func namesRemoved(name, bucket string, cluster *membership.RaftCluster) bool {
	var in, key string
	_, _ = fmt.Sscanf(name, "%q %q", &in, &key) // ownName has made it
	id, err := types.IDFromString(key)
	return in == bucket && err == nil && cluster.IsIDRemoved(id)
}
