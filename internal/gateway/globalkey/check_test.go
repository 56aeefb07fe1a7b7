package globalkey

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

func testCatalog() *catalog.Catalog {
	return catalog.New(1, 3, catalog.Contents{Relations: []*catalog.Relation{{
		OID: 20000, Schema: "public", Name: "users", Kind: catalog.Distributed, Columns: []catalog.Column{{Name: "tenant"}},
		GlobalKeys: []catalog.GlobalKey{{ID: "abc", Name: "users_pkey", Parts: []catalog.KeyPart{{SQL: "id", Label: "id", Type: "int8"}}}},
	}}})
}

func digestOf(value int) string { return fmt.Sprintf("00000000-0000-0000-0000-%012d", value) }

// fakeShards do what the SQL functions do, with pages of two notes.
type fakeShards struct {
	// notes has each shard's rows, and entries the owner of each digest on a shard.
	notes   [3][][]byte
	entries [3]map[string]string
}

func (f *fakeShards) note(shard, value int, e event) {
	row := pgwire.AppendRow(nil, []byte("abc"), []byte(digestOf(value)), []byte(strconv.Itoa(shard)), fmt.Append(nil, e), []byte(strconv.Itoa(value)), nil, fmt.Append(nil, len(f.notes[shard])))
	f.notes[shard] = append(f.notes[shard], row)
}

func (f *fakeShards) send(parts []txn.Statement) ([][]byte, error) {
	messages := make([][]byte, len(parts))
	for i, s := range parts {
		_, bind, _ := pgwire.CutFormats(s.Bind)
		args, _, _ := pgwire.CutValues(nil, bind)
		list := func(n int) []string { return strings.Split(strings.Trim(string(args[n]), "{}"), ",") }
		if notes := f.notes[s.Shard]; strings.Contains(s.SQL, "take_key_notes") {
			size := min(2, len(notes))
			if messages[i], f.notes[s.Shard] = slices.Concat(notes[:size]...), notes[size:]; size == 2 {
				messages[i] = pgwire.AppendRow(messages[i], nil, nil, nil, nil, nil, nil, nil)
			}
			continue
		}
		for n, digest := range list(0) {
			switch entries := f.entries[s.Shard]; {
			case strings.Contains(s.SQL, "_release"):
				delete(entries, digest)
			case entries[digest] != "":
				e := sqlerr.New(uniqueViolation, "duplicate")
				e.TableName, e.Detail = "entries_abc", "Key (digest)=("+digest+") already exists."
				return nil, e
			default:
				entries[digest] = list(1)[n]
			}
		}
	}
	return messages, nil
}

func TestOnlyTheStateAfterAStatementCounts(t *testing.T) {
	cat := testCatalog()
	rapid.Check(t, func(t *rapid.T) {
		f := &fakeShards{entries: [3]map[string]string{{}, {}, {}}}
		checker := Checker{Catalog: cat, Run: f.send}
		var holders map[int]int
		for range 3 {
			for _, value := range slices.Sorted(maps.Keys(holders)) {
				f.note(holders[value], value, released)
			}
			holders = rapid.MapOfN(rapid.IntRange(0, 20), rapid.IntRange(0, 2), 1, -1).Draw(t, "each value's shard")
			want, got := map[string]string{}, map[string]string{}
			for _, value := range slices.Sorted(maps.Keys(holders)) {
				f.note(holders[value], value, claimed)
				want[digestOf(value)] = strconv.Itoa(holders[value])
			}
			err := checker.Check([]int{0, 1, 2})
			for _, entries := range f.entries {
				maps.Copy(got, entries)
			}
			if err != nil || !maps.Equal(got, want) {
				t.Fatalf("got %v and %v, want %v", err, got, want)
			}
		}
		taken := slices.Min(slices.Collect(maps.Keys(holders)))
		for _, value := range []int{100, 101, 102, taken} {
			f.note((holders[taken]+1)%3, value, claimed)
		}
		e := sqlerr.From(checker.Check([]int{0, 1, 2}))
		if e.ConstraintName != "users_pkey" || e.Detail != fmt.Sprintf("Key (id)=(%d) already exists.", taken) {
			t.Fatalf("a duplicate gave %+v", e)
		}
	})
}

func TestColumnsGetTheirRowsName(t *testing.T) {
	got, err := ofRow(`lower("é b") = 'a'::text AND (pair).a > a[1] AND EXTRACT(year FROM new) = 1`, "old")
	if want := `lower(old."é b") = 'a'::text AND (old.pair).a > old.a[1] AND EXTRACT(year FROM old.new) = 1`; got != want {
		t.Errorf("got %s and %v", got, err)
	}
}

func FuzzPages(f *testing.F) {
	var shards fakeShards
	shards.note(0, 1, claimed)
	f.Add(pgwire.AppendRow(shards.notes[0][0], nil, nil, nil, nil, nil, nil, nil))
	checker := Checker{Catalog: testCatalog()}
	f.Fuzz(func(t *testing.T, messages []byte) {
		if page, more, _ := checker.readPage(0, messages); more && len(page) == 0 {
			t.Error("an empty page promises more")
		}
	})
}
