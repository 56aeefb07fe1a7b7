package txid

import (
	"crypto/rand"
	"encoding/binary"
	"strconv"
)

// Cluster tells a cluster's ids from those of others. A lookup calls an id that it cannot find aborted, which
// is true only of the cluster's own: another's rows may have come here by a dump.
type Cluster struct {
	// Tag is not zero. It leads the first part of each id that a client sees.
	Tag uint32 `json:"tag"`
	// Older says that the cluster has run a release whose ids had no tag.
	Older bool `json:"older,omitempty"`
}

// NewCluster draws a Tag.
func NewCluster(older bool) Cluster {
	var b [4]byte
	_, _ = rand.Read(b[:]) // documented never to fail
	return Cluster{max(1, binary.BigEndian.Uint32(b[:])), older}
}

// Append appends id as clients see it.
func (c Cluster) Append(b []byte, id ID) []byte {
	return id.appendKey(strconv.AppendUint(b, uint64(c.Tag)<<32|uint64(id.Issued), 16))
}

// Format returns id as clients see it.
func (c Cluster) Format(id ID) string { return string(c.Append(nil, id)) }

// Origin says which cluster has given an id.
type Origin byte

// An Untagged id is from an earlier release, of this cluster or of any other.
const (
	Foreign Origin = iota
	Untagged
	Own
)

// Parse reads the text form of an id.
func (c Cluster) Parse(s string) (ID, Origin, error) {
	id, tag, err := parse(s)
	switch {
	case err != nil:
	case tag == c.Tag:
		return id, Own, nil
	case tag == 0 && c.Older:
		return id, Untagged, nil
	}
	return id, Foreign, err
}
