package outcome

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/sluicedb/sluice/internal/shard/commit"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
	"github.com/sluicedb/sluice/internal/txid"
	"github.com/sluicedb/sluice/internal/txid/pack"
	"github.com/sluicedb/sluice/test/plainpg"
)

var sessions = flag.Int("sessions", 300, "how many sessions commit during the hour that is packed")

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, steps ...string) *Store {
	db, err := pgxpool.New(t.Context(), plainpg.Start(t))
	must(t, err)
	t.Cleanup(db.Close)
	for _, step := range steps {
		sql, err := os.ReadFile("../../catalog/sql/steps/" + step)
		must(t, err)
		_, err = db.Exec(t.Context(), string(sql))
		must(t, err)
	}
	s, _, err := Open(t.Context(), db)
	must(t, err)
	return s
}

// commitForAnHour stores what one of 64 shards gets of sessions that each commit once a second.
func commitForAnHour(t *testing.T, s *Store, sessions int) (records []pack.Record) {
	r := rand.New(rand.NewPCG(1, 2))
	keys := make([]txid.Key, sessions)
	for i := range keys {
		keys[i] = txid.Key{Session: r.Uint64(), Seq: r.Uint64N(1<<23) << 40}
	}
	results := []string{"", "", "C\x00\x00\x00\x0fINSERT 0 1\x00", strings.Repeat("C\x00\x00\x00\x0dUPDATE 1\x00", 3)}
	var rows [][]any
	for second := range uint64(3600) {
		for i := range keys {
			if keys[i].Seq += 1 + r.Uint64N(2); r.IntN(64) > 0 {
				continue
			}
			c := pack.Record{Attempt: txid.Attempt{ID: txid.ID{Key: keys[i], Issued: uint32(second / 900 * 900)}, N: r.Uint32N(2)},
				At: timestamp.Timestamp{Tick: second*1e6 + r.Uint64N(1e6), Counter: r.Uint64N(9)}, Result: results[r.IntN(len(results))]}
			records = append(records, c)
			rows = append(rows, []any{int64(c.Session), int64(c.Seq), c.At.Tick, c.At.Counter, c.Issued, c.N, []byte(c.Result)})
		}
	}
	_, err := s.db.CopyFrom(t.Context(), pgx.Identifier{"sluice", "outcomes"}, []string{"session", "seq", "tick", "counter", "issued", "attempt", "result"}, pgx.CopyFromRows(rows))
	must(t, err)
	return records
}

func number(t *testing.T, s *Store, sql string) (n int) {
	t.Helper()
	must(t, s.db.QueryRow(t.Context(), sql).Scan(&n))
	return n
}

func wantFinding(t *testing.T, s *Store, want shardwire.Finding, fence bool, records ...pack.Record) {
	t.Helper()
	q := shardwire.Lookup{Fence: fence}
	for _, r := range records {
		q.IDs = append(q.IDs, r.ID)
	}
	findings, err := s.Lookup(q)
	if i := slices.IndexFunc(findings, func(f shardwire.Finding) bool { return f != want }); i >= 0 || len(findings) != len(records) {
		t.Fatalf("got the findings %v and %v, want only %v", findings, err, want)
	}
}

func wantRead(t *testing.T, s *Store, r pack.Record) {
	t.Helper()
	if row, err := s.Read(r.ID); row == nil || row.Fence || row.N != r.N || row.At != r.At || string(row.Rows) != r.Result {
		t.Fatalf("%v reads as %v, %v", r, row, err)
	}
}

var endOfHour = timestamp.Timestamp{Tick: 3600e6}

func TestAnswersStayWhileCommitsArePacked(t *testing.T) {
	s := open(t, "1_first.sql", "9_outcome_packs.sql")
	records := commitForAnHour(t, s, *sessions)
	unpacked := number(t, s, "SELECT pg_total_relation_size('sluice.outcomes')")
	began, tidied := time.Now(), make(chan error, 1)
	go func() { tidied <- s.Tidy(0, endOfHour) }()
	for last, r := false, rand.New(rand.NewPCG(3, 4)); !last; {
		last = len(tidied) > 0
		c := records[r.IntN(len(records))]
		wantFinding(t, s, shardwire.FoundCommit, true, c)
		wantRead(t, s, c)
	}
	must(t, <-tidied)
	packed := number(t, s, "SELECT pg_total_relation_size('sluice.outcome_packs')")
	t.Logf("%d commits took %d bytes each, and take %.1f after %v", len(records), unpacked/len(records), float64(packed)/float64(len(records)), time.Since(began))
	if left := number(t, s, "SELECT count(*) FROM sluice.outcomes WHERE attempt IS NOT NULL"); left > 0 || packed > unpacked/6 {
		t.Errorf("%d rows are left, and %d bytes have become %d", left, unpacked, packed)
	}

	for some := range slices.Chunk(records[:3000], 100) {
		wantFinding(t, s, shardwire.FoundCommit, false, some...)
		wantFinding(t, s, shardwire.FoundCommit, true, some...)
		wantRead(t, s, some[0]) // past its fence
	}
	between := records[len(records)/2]
	for slices.ContainsFunc(records, func(r pack.Record) bool { return r.Key == between.Key }) {
		between.Seq++
	}
	wantFinding(t, s, shardwire.FoundNothing, false, between)
	if row, err := s.Read(between.ID); row != nil || err != nil {
		t.Errorf("an unused id reads as %v, %v", row, err)
	}
	wantFinding(t, s, shardwire.FoundFence, true, between)
	must(t, s.Tidy(0, endOfHour))
	if row, err := s.Read(between.ID); row == nil || !row.Fence {
		t.Errorf("a fenced id reads as %v, %v", row, err)
	}
}

func TestPacksExpireWithTheirYoungestCommit(t *testing.T) {
	s := open(t, "1_first.sql", "9_outcome_packs.sql")
	records := commitForAnHour(t, s, 20)
	first, last := records[0], records[len(records)-1]
	must(t, s.Tidy(0, timestamp.Timestamp{Tick: 3000e6}))
	if left := number(t, s, "SELECT count(*) FROM sluice.outcomes"); left == 0 || left > len(records)/4 {
		t.Errorf("%d of %d rows are left", left, len(records))
	}
	expire := func(watermark uint32) {
		must(t, s.SetWatermark(watermark))
		must(t, s.Tidy(watermark, endOfHour))
	}
	expire(last.Issued)
	wantFinding(t, s, shardwire.FoundOldCommit, true, first)
	wantFinding(t, s, shardwire.FoundCommit, true, last)
	expire(last.Issued + 1)
	wantFinding(t, s, shardwire.FoundExpired, true, first, last)
	if row, err := s.Read(first.ID); !errors.Is(err, commit.ErrExpired) {
		t.Errorf("an expired commit reads as %v, %v", row, err)
	}
	if left := number(t, s, "SELECT count(*) FROM sluice.outcome_packs"); left > 0 {
		t.Errorf("%d packs are left", left)
	}
}

func TestOutcomesAreReadBeforeAnUpgrade(t *testing.T) {
	s := open(t, "1_first.sql")
	c := commitForAnHour(t, s, 1)[0]
	wantRead(t, s, c)
	c.Session++
	if row, err := s.Read(c.ID); row != nil || err != nil {
		t.Errorf("an unused id reads as %v, %v", row, err)
	}
}

func TestQuestionsThatComeTogetherShareTheirStatements(t *testing.T) {
	s := open(t, "1_first.sql", "9_outcome_packs.sql")
	records := commitForAnHour(t, s, 2)[:50]
	s.rows.asking.Lock()
	var asking sync.WaitGroup
	for _, r := range records {
		asking.Go(func() {
			if row, err := s.Read(r.ID); row == nil || row.At != r.At {
				t.Errorf("%v reads as %v, %v", r.ID, row, err)
			}
		})
		asking.Go(func() {
			stranger := r.ID
			stranger.Session++
			if row, err := s.Read(stranger); row != nil || err != nil {
				t.Errorf("a stranger reads as %v, %v", row, err)
			}
		})
	}
	for waiting := 0; waiting < 2*len(records); time.Sleep(time.Millisecond) {
		s.rows.mu.Lock()
		waiting = len(s.rows.waiting)
		s.rows.mu.Unlock()
	}
	before := s.db.Stat().AcquireCount()
	s.rows.asking.Unlock()
	asking.Wait()
	if statements := s.db.Stat().AcquireCount() - before; statements != 2 {
		t.Errorf("%d statements", statements)
	}
}
