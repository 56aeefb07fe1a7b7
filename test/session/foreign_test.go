package session

import (
	"testing"

	"github.com/sluicedb/sluice/internal/txid"
	"github.com/sluicedb/sluice/test/testcluster"
)

// Its rows may have come by a dump, so aborted would be wrong.
func TestAnIDOfAnotherClusterReadsExpired(t *testing.T) {
	here, there := connect(t, 0), testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1}).Session(t, 0)
	id := here.Run("select sluice.transaction_id()")
	there.Want("expired", "select sluice.transaction_outcome('%s')", id)
	here.Want("committed", "select sluice.transaction_outcome('%s')", id)

	untagged, err := txid.Parse(id)
	testcluster.Check(t, err)
	there.Want("expired", "select sluice.transaction_outcome('%s')", untagged)
	there.Want("aborted", "select sluice.transaction_outcome('%s')", there.ID())
}
