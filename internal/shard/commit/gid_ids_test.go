package commit

import (
	"testing"

	"github.com/sluicedb/sluice/internal/txid"
)

func TestGIDsOfEveryKindOfIDReadBack(t *testing.T) {
	series := txid.NewSeries()
	for _, key := range []txid.Key{series, series.Unlisted(7), {Session: 0x9c0e17d3a4b5f608, Seq: 17}} {
		g := GID{Attempt: txid.Attempt{ID: txid.ID{Key: key, Issued: 47}, N: 2}, Home: 3, HomeTerm: 4}
		if got, err := ParseGID(g.String()); got.Attempt != g.Attempt || got.String() != g.String() || err != nil {
			t.Errorf("%s reads as %+v, %v", g, got, err)
		}
	}
}
