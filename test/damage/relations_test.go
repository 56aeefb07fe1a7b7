package damage_test

import (
	"strings"
	"testing"
)

func TestTable(t *testing.T) { harmRelation(t, "", "mark = 1") }
func TestBTree(t *testing.T) { harmRelation(t, "btree (k)", "k = ANY ("+oddKeys+")") }

//test:search
func TestHash(t *testing.T) { harmRelation(t, "hash (k)", "k = ANY ("+oddKeys+")") }

//test:search
func TestGIN(t *testing.T) { harmRelation(t, "gin (a) WITH (fastupdate = off)", "a && "+oddKeys) }

//test:search
func TestGiST(t *testing.T) { harmRelation(t, "gist (p)", "p |>> point(0, 0)") }

//test:search
func TestSPGiST(t *testing.T) { harmRelation(t, "spgist (p)", "p |>> point(0, 0)") }

//test:search
func TestBRIN(t *testing.T) {
	harmRelation(t, "brin (mark, pad) WITH (pages_per_range = 1)", "mark = 1")
}

const oddKeys = "ARRAY(SELECT generate_series(1, 4001, 2))"

// harmRelation harms an index, or else the table, and counts the marked rows through it. Marking them has changed every page.
func harmRelation(t *testing.T, index, isMarked string) {
	harms := map[string]harm{"zeroed": zero, "outdated": overwrite, "cut": cut, "cut and grown": cut}
	play(t, harms, func(s *scene, h harm, restarts bool) {
		s.Run(`DROP TABLE IF EXISTS things; CREATE TABLE things (k int, p point, a int[], mark int DEFAULT 0, pad text DEFAULT repeat('x', 200))
			WITH (fillfactor = 45, autovacuum_enabled = off)`)
		const addUnmarked = "INSERT INTO things SELECT k, point(k, 0), ARRAY[k] FROM generate_series(%d, %d, 2) k"
		s.Run(addUnmarked, 2, 4000)
		relation := "things"
		if index != "" {
			relation = "finder"
			s.Run("CREATE INDEX finder ON things USING %s; SET enable_seqscan = off", index)
		}
		file := s.fileOf(relation)
		s.evict()
		older := s.read(file)
		s.Run("UPDATE things SET k = k + 1, p = point(k, 1), a = ARRAY[k + 1], mark = 1")
		if s.evict(); restarts {
			s.restart()
			s.evict()
		}
		if s.noticed() {
			s.t.Fatalf("a sound member calls itself damaged:\n%s", s.log())
		}
		s.must(h(file, older))
		if strings.Contains(s.t.Name(), "grown") {
			s.Run(addUnmarked, 4002, 12000)
			if strings.HasPrefix(index, "brin") {
				s.Run("VACUUM things") // which sums up the new pages
			}
		}
		s.wantStored("2000", "SELECT count(*) FROM things WHERE "+isMarked)
	})
}
