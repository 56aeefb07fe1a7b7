package topology

import (
	"context"

	"github.com/sluicedb/sluice/internal/meta/store"
	"github.com/sluicedb/sluice/internal/txid"
)

// keyCluster never changes, so it lies outside what the mirror follows.
const keyCluster = "cluster"

// name reads the tag of the cluster's ids, and draws it if there is none. It cannot follow from the secret,
// which a new cluster may share with the one whose dump it takes. It must precede the first record of the layout.
func (s *Server) name(ctx context.Context) error {
	var found txid.Cluster
	_, err := store.Update(ctx, s.store, keyCluster, func(stored *txid.Cluster, revision int64) (bool, error) {
		if revision == 0 {
			layout, err := s.store.Get(ctx, keyLayout)
			if err != nil {
				return false, err
			}
			*stored = txid.NewCluster(layout.Revision != 0)
		}
		found = *stored
		return revision == 0, nil
	})
	if err == nil {
		s.cluster.Store(&found)
	}
	return err
}
