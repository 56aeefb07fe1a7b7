package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/fstest"
	"time"

	"pgregory.net/rapid"

	"github.com/sluicedb/sluice/internal/wal"
)

// pagedStore is a bucket that lists as S3 does.
type pagedStore struct {
	sync.Mutex
	keys     []string
	contents map[string][]byte
	pageSize int
	// pages counts those of the WAL's folder. The one with the number failingPage fails.
	pages, failingPage int
	// breaks has how many bytes each of the next downloads gets.
	breaks []int
	// before may answer a request in the store's place.
	before func(http.ResponseWriter, *http.Request) (answered bool)
}

const walKeys = "a/shard-0/wal/"

func startStore(t *testing.T) (*pagedStore, Shard) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "key")
	s := &pagedStore{pageSize: 1000, contents: map[string][]byte{}}
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	return s, Dir("s3://backups/a?region=here&endpoint=" + server.URL).Shard(0)
}

func (s *pagedStore) change(do func()) {
	s.Lock()
	defer s.Unlock()
	do()
}

func (s *pagedStore) takePages() (pages int) {
	s.change(func() { pages, s.pages = s.pages, 0 })
	return pages
}

func (s *pagedStore) remove(key string) {
	if i, found := slices.BinarySearch(s.keys, key); found {
		s.keys = slices.Delete(s.keys, i, i+1)
	}
}

func (s *pagedStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.Lock()
	defer s.Unlock()
	switch key, query := strings.TrimPrefix(r.URL.Path, "/backups/"), r.URL.Query(); {
	case s.before != nil && s.before(w, r):
	case query.Has("list-type"):
		s.list(w, query.Get("prefix"), cmp.Or(query.Get("continuation-token"), query.Get("start-after")))
	case r.Method == http.MethodDelete:
		s.remove(key)
		w.WriteHeader(http.StatusNoContent)
	default:
		if len(s.breaks) > 0 {
			w, s.breaks = &breaking{w, s.breaks[0]}, s.breaks[1:]
		}
		w.Header().Set("ETag", fmt.Sprintf(`"%d"`, len(s.contents[key])))
		http.ServeContent(w, r, "", time.Unix(1, 0), bytes.NewReader(s.contents[key]))
	}
}

func (s *pagedStore) list(w http.ResponseWriter, prefix, after string) {
	if prefix == walKeys {
		if s.pages++; s.pages == s.failingPage {
			w.WriteHeader(http.StatusForbidden)
			return
		}
	}
	fmt.Fprint(w, "<ListBucketResult>")
	defer fmt.Fprint(w, "</ListBucketResult>")
	for listed := 0; ; listed++ {
		i, _ := slices.BinarySearch(s.keys, max(prefix, after+"\x00"))
		if i == len(s.keys) || !strings.HasPrefix(s.keys[i], prefix) {
			return
		}
		if listed == s.pageSize {
			fmt.Fprintf(w, "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>", after)
			return
		}
		if name, _, isFolder := strings.Cut(s.keys[i][len(prefix):], "/"); isFolder {
			fmt.Fprintf(w, "<CommonPrefixes><Prefix>%s/</Prefix></CommonPrefixes>", prefix+name)
			after = prefix + name + "/~"
		} else {
			fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", s.keys[i])
			after = s.keys[i]
		}
	}
}

type breaking struct {
	http.ResponseWriter
	left int
}

func (b *breaking) Write(p []byte) (int, error) {
	n, err := b.ResponseWriter.Write(p[:min(len(p), b.left)])
	if b.left -= n; b.left == 0 {
		b.ResponseWriter.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
	return n, err
}

func segmentKey(history wal.History, segment wal.LSN) string {
	return walKeys + history.SegmentName(segment*wal.SegmentSize) + ".WRITER/part"
}

func TestALargeArchiveIsNeverListedWhole(t *testing.T) {
	const size, segments = wal.SegmentSize, 150_000
	store, shard := startStore(t)
	history := wal.History{Timeline: 9, Forks: []wal.Fork{{Timeline: 2, At: 40 * size}, {Timeline: 5, At: 70_000 * size}}}
	store.change(func() {
		for segment := range wal.LSN(segments) {
			store.keys = append(store.keys, segmentKey(history, segment))
		}
		for _, timeline := range []uint64{2, 5, 9} {
			key, term := walKeys+fmt.Sprintf(historyName, timeline), Term{History: wal.History{Timeline: timeline, Forks: history.Forks}, ID: "id"}
			store.keys, store.contents[key] = append(store.keys, key), term.file()
		}
		slices.Sort(store.keys)
	})
	wantPages := func(what string, most int) {
		t.Helper()
		if pages := store.takePages(); pages > most {
			t.Errorf("%s took %d pages", what, pages)
		}
	}

	if last, err := shard.LastTerm(); last.Timeline != 9 {
		t.Errorf("the last term is %v, %v", last, err)
	}
	wantPages("finding the last term", 3)

	log, err := shard.Log(history, 69_500*size, 70_500*size)
	if missing := log.Missing(history, 69_500*size, 70_501*size); missing != "" {
		t.Errorf("a restore misses %s, %v", missing, err)
	}
	wantPages("a restore", 2)

	removals := newRemover(shard.store)
	check(t, errors.Join(shard.prune(removals, Base{Start: 50*size + 1}), removals.wait()))
	wantPages("pruning", 3)
	store.change(func() {
		if len(store.keys) != segments-50+3 || !slices.Contains(store.keys, segmentKey(history, 50)) {
			t.Errorf("pruning left %d files", len(store.keys))
		}
	})

	var auditor Auditor
	receipt := Receipt{Place: Place{Timeline: 9, LSN: (segments - 10) * size, Base: Base{Name: "base", Start: 130_000 * size}}, TermID: "id"}
	check(t, auditor.Check(shard, receipt))
	wantPages("a term's first point", 21)
	for _, lost := range []wal.LSN{130_000, 138_000, segments - 11, segments - 5} {
		a, later := auditor, receipt
		later.LSN = segments * size
		var whole []string
		store.change(func() { whole = slices.Clone(store.keys); store.remove(segmentKey(history, lost)) })
		for err, round := error(nil), 0; !errors.Is(err, fs.ErrNotExist); round++ {
			if round == 3 {
				t.Fatalf("the loss of segment %d is not noticed: %v", lost, err)
			}
			a.listDue = time.Time{}
			err = a.Check(shard, later)
			wantPages("a later point", 10)
		}
		store.change(func() { store.keys = whole })
	}
}

func TestABucketIsWalkedAsAListWouldBe(t *testing.T) {
	store, shard := startStore(t)
	rapid.Check(t, func(t *rapid.T) {
		name := rapid.StringMatching("[a-d]{3}")
		all, after := rapid.SliceOfDistinct(name, rapid.ID).Draw(t, "names"), rapid.StringMatching("[a-d]{0,3}").Draw(t, "after")
		jumps := rapid.MapOf(name, rapid.StringMatching("[a-d]{1,3}")).Draw(t, "jumps")
		store.change(func() {
			store.keys, store.pageSize = nil, rapid.IntRange(1, 5).Draw(t, "page")
			for _, name := range all {
				store.keys = append(store.keys, walKeys+name+rapid.SampledFrom([]string{"", "/part"}).Draw(t, "kind"))
			}
			slices.Sort(store.keys)
		})
		noting := func(seen *[]string) visitor {
			return func(name string) string {
				*seen = append(*seen, name)
				return max(name, jumps[name])
			}
		}
		var got, want []string
		noting(&want).page(all, after)
		check(t, shard.store.walk(shard.path(walDir), after, noting(&got)))
		if !slices.Equal(got, want) {
			t.Errorf("visited %v, want %v", got, want)
		}
	})
}

// A short listing would pass for an archive that lacks its later files.
func TestAListingFailsWithAnyOfItsPages(t *testing.T) {
	store, shard := startStore(t)
	for page := 1; page <= 3; page++ {
		store.change(func() {
			store.keys, store.pageSize, store.pages, store.failingPage = []string{walKeys + "a", walKeys + "b", walKeys + "c"}, 1, 0, page
		})
		if names, err := shard.store.names(shard.path(walDir)); err == nil {
			t.Errorf("without page %d it gave %q", page, names)
		}
	}
}

func noise(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func TestADownloadResumesWhileItGetsFurther(t *testing.T) {
	store, shard := startStore(t)
	content := noise(1 << 20)
	download := func(then []byte, breaks ...int) ([]byte, error) {
		store.change(func() { store.contents["a/shard-0/file"], store.breaks = content, breaks })
		file, err := shard.store.open(shard.path("file"))
		check(t, err)
		defer file.Close()
		store.change(func() { store.contents["a/shard-0/file"] = then })
		return io.ReadAll(file)
	}
	if got, err := download(content, 1, 70_000, 1, 300_000, 5); err != nil || !bytes.Equal(got, content) {
		t.Errorf("got %d bytes, %v", len(got), err)
	}
	if _, err := download(content, 1000, 0); err == nil {
		t.Error("a connection that brought nothing was followed by another")
	}
	if _, err := download(content[1:], 1000); err == nil {
		t.Error("two versions of a file were joined")
	}
}

func TestABaseBackupThatCannotFitIsNotBegun(t *testing.T) {
	_, inBucket := startStore(t)
	onDisk, err := Dir(t.TempDir()).Prepare(0)
	check(t, err)
	for _, shard := range []Shard{inBucket, onDisk} {
		_, err := shard.PutBase("name", 1<<60, 2, func(io.Writer) error { return errors.New("it was begun") })
		if !errors.Is(err, syscall.ENOSPC) {
			t.Error(err)
		}
	}
	for _, size := range []int64{0, 600 << 30, 2 << 40, largestPart * maxParts} {
		if part := uploadPart(size); part*maxParts < size || part > largestPart {
			t.Errorf("%d bytes go in parts of %d", size, part)
		}
	}
}

func TestAnEstimateCountsWhatIsLeftAfterCompression(t *testing.T) {
	data := fstest.MapFS{"base/1/dense": {Data: noise(16 << 20)}, "base/1/empty": {Data: make([]byte, 64<<20)}, "pg_wal/segment": {Data: noise(16 << 20)}}
	for i := range 1024 {
		data[fmt.Sprint("base/2/", i)] = &fstest.MapFile{Data: noise(8 << 10)}
	}
	if size, err := EstimateBase(data); size < 23<<20 || size > 25<<20 {
		t.Errorf("24 MiB are estimated at %d bytes, %v", size, err)
	}
}
