package differential

import (
	"math/rand/v2"
	"testing"
)

// The generator found that PostgreSQL ran the EXISTS over the gathered rows for the first visit only.
func TestGatheredRowsAreSearchedAgainForEachOuterRow(t *testing.T) {
	p := connect(t, cluster.DSNs()[0], reference.DSN(t), "rescan")
	p.createSchema()
	r := rand.New(rand.NewPCG(1, 2))
	for range 5 {
		p.reload(r)
		p.agree(statement{sql: `DELETE FROM visits v WHERE n IN (SELECT id FROM memos WHERE EXISTS (SELECT FROM shelves s WHERE v.k = s.k)
			UNION ALL (SELECT ('(B,2)'::place).number FROM visits ORDER BY 1 NULLS FIRST) ORDER BY 1)`})
	}
}
