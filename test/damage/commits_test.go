package damage_test

import (
	"os"
	"testing"
)

// usePages lets so many pages of the commit log pass.
func (s *scene) usePages(pages int) {
	const perPage = 4 * pageSize
	s.directly().Run("DO $$BEGIN FOR i IN 1..%d LOOP PERFORM pg_current_xact_id(); ROLLBACK; END LOOP; END$$", pages*perPage)
}

func TestZeroedCommitLog(t *testing.T) { play(t, map[string]harm{"zeroed": zero}, harmCommitLog) }
func TestOutdatedCommitLog(t *testing.T) {
	play(t, map[string]harm{"outdated": overwrite}, harmCommitLog)
}

func TestCutCommitLog(t *testing.T) {
	cutAtCommit := func(file string, older []byte) error { return os.Truncate(file, int64(len(older)-pageSize)) }
	play(t, map[string]harm{"cut": cutAtCommit}, harmCommitLog)
}

// harmCommitLog loses the commit of rows that nobody has read, so that nothing else says that they count.
func harmCommitLog(s *scene, h harm, restarts bool) {
	file := s.path("pg_xact/0000")
	s.Run("DROP TABLE IF EXISTS things; CREATE TABLE things (k int) WITH (autovacuum_enabled = off)")
	s.usePages(1)
	s.directly().Run("CHECKPOINT")
	older := s.read(file)
	s.Run("INSERT INTO things SELECT generate_series(1, 2000)")
	if s.usePages(1); restarts {
		s.restart()
	} else {
		const buffers = 16 // from 17 on, and 4 before
		s.usePages(buffers)
	}
	s.must(h(file, older))
	s.wantStored("2000", "SELECT count(*) FROM things")
}
