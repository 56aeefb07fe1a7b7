package postgres

import (
	"context"
	_ "embed"
	"fmt"
)

// PostgreSQL records with each collation the version of the library that sorted its indexes. Another
// version may sort differently, and then misses rows and admits duplicates, with no more than a warning.

// selectChanged asks for one collation of each recorded version, since opening all takes a tenth of a second.
const selectChanged = `SELECT format('%s was %s, and is %s here', collname, collversion, pg_collation_actual_version(oid))
	FROM pg_collation
	WHERE oid IN (SELECT min(oid) FROM pg_collation WHERE collversion IS NOT NULL GROUP BY collprovider, collversion
		UNION SELECT unnest(indcollation) FROM pg_index)
	AND collversion <> pg_collation_actual_version(oid) LIMIT 1`

//go:embed collations.sql
var adoptCollations string

// AdoptCollations has a primary rebuild the indexes that other versions sorted, and record its own versions.
func (s *Server) AdoptCollations(ctx context.Context) error {
	conn, err := s.connectTo(ctx, s.Database, "")
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if _, err = query(ctx, conn, adoptCollations); err != nil {
		return fmt.Errorf("its collation libraries differ from those that sorted the data: %w", err)
	}
	return nil
}
