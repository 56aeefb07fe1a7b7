package postgres

import (
	"context"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgconn"
)

// PostgreSQL records with each collation the version of the library that sorted its indexes. Another
// version may sort differently, and then misses rows and admits duplicates, with no more than a warning.
// It records nothing for upper, lower and the like, which ask the C library about letters. So the node keeps
// a digest of that library's answers, in the comment on the default collation.

const ctypeLocale = "C.UTF-8"

// Unrecorded is what ChangedCollation says of a new shard, or of one that has not yet recorded that digest.
const Unrecorded = "the C library's letters are not recorded"

// selectChanged asks for one collation of each recorded version, since opening all takes a tenth of a second.
const selectChanged = `SELECT format('collation %s was %s, and is %s here', collname, collversion, pg_collation_actual_version(oid))
	FROM pg_collation
	WHERE oid IN (SELECT min(oid) FROM pg_collation WHERE collversion IS NOT NULL GROUP BY collprovider, collversion
		UNION SELECT unnest(indcollation) FROM pg_index)
	AND collversion <> pg_collation_actual_version(oid) LIMIT 1`

const selectLetters = `SELECT substring(obj_description(100, 'pg_collation') FROM '\(letters (.*)\)')`

// ChangedCollation describes one way in which the libraries here are not those that built the indexes, if there is any.
func (s *Server) ChangedCollation(ctx context.Context) (string, error) {
	conn, err := s.connectTo(ctx, s.Database, "")
	if lacksDatabase(err) {
		return Unrecorded, nil
	} else if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	if changed, err := firstValue(ctx, conn, selectChanged); changed != "" || err != nil {
		return changed, err
	}
	here, err := s.letters(ctx, conn)
	if err != nil {
		return "", err
	}
	recorded, err := firstValue(ctx, conn, selectLetters)
	switch {
	case err != nil || recorded == here:
		return "", err
	case recorded == "":
		return Unrecorded, nil
	}
	return "the C library here knows other letters", nil
}

// letters returns a digest of which characters the running server takes for letters, and of their cases.
func (s *Server) letters(ctx context.Context, conn *pgconn.PgConn) (string, error) {
	p := s.running.Load()
	if p == nil {
		return "", errNotRunning
	}
	if known := p.letters.Load(); known != nil {
		return *known, nil
	}
	// No plane beyond these has letters. What initcap does to an "a" shows whether one came before it.
	const end = 0x34000
	var text []byte
	for character := rune(1); character < end; character++ {
		text = append(utf8.AppendRune(text, character), 'a')
	}
	result := conn.ExecParams(ctx, "SELECT md5(lower($1) || upper($1) || initcap($1))", [][]byte{text}, nil, nil, nil).Read()
	if result.Err != nil {
		return "", result.Err
	}
	digest := string(result.Rows[0][0])
	p.letters.Store(&digest)
	return digest, nil
}
