package backup

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"

	"github.com/sluicedb/sluice/internal/tools/local"
	"github.com/sluicedb/sluice/test/testcluster"
)

// stalling stands before a store. While armed with a method, it lets one base backup's transfer go silent.
type stalling struct {
	url   string
	armed atomic.Value
	// forGood keeps a download from being resumed.
	forGood atomic.Bool
	// cuts is how many of the next reads of WAL lose their connections.
	cuts atomic.Int32
	// refuses, if set, picks the requests that get 503.
	refuses atomic.Pointer[func(*http.Request) bool]
}

// silence is a body that never goes on.
type silence struct{ context.Context }

func (s silence) Read([]byte) (int, error) {
	<-s.Done()
	return 0, s.Err()
}

func stallBefore(t *testing.T, store *objectStore) *stalling {
	s := &stalling{}
	strikes := func(r *http.Request, method string) bool {
		return r.Method == method && strings.Contains(r.URL.Path, "/base/") && s.armed.CompareAndSwap(method, "")
	}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: store.addr})
	proxy.FlushInterval = -1
	proxy.ModifyResponse = func(r *http.Response) error {
		sent, silent := r.ContentLength/2, strikes(r.Request, http.MethodGet)
		if r.StatusCode == http.StatusPartialContent && s.forGood.Load() {
			sent, silent = 0, true
		}
		if r.Request.Method == http.MethodGet && strings.Contains(r.Request.URL.Path, "/wal/") && s.cuts.Add(-1) >= 0 {
			r.Body = struct {
				io.Reader
				io.Closer
			}{io.MultiReader(io.LimitReader(r.Body, sent), iotest.ErrReader(io.ErrUnexpectedEOF)), r.Body}
		}
		if silent {
			r.Body = struct {
				io.Reader
				io.Closer
			}{io.MultiReader(io.LimitReader(r.Body, sent), silence{t.Context()}), r.Body}
		}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strikes(r, http.MethodPut) {
			<-t.Context().Done()
			return
		}
		if refuses := s.refuses.Load(); refuses != nil && (*refuses)(r) {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	s.url = "s3://" + bucket + "/shop?endpoint=" + server.URL
	return s
}

func TestAStalledUploadIsMadeAgain(t *testing.T) {
	store := stallBefore(t, startObjectStore(t))
	c := startAt(t, "", 1, 1)
	// It is more than the sockets' buffers hold.
	c.Session(t, 0).Run("CREATE TABLE notes AS SELECT gen_random_uuid() a, gen_random_uuid() b FROM generate_series(1, 500000)")
	store.armed.Store(http.MethodPut)
	c.moveTo(store.url)
	c.restart(t, 0)
	c.wantRestored(t, c.awaitPoint(t), "500000", countNotes)
	if store.armed.Load() != "" {
		t.Error("no upload has stalled")
	}
}

// Each outage outlasts the library's own three tries.
func TestShortOutagesCostNoBaseBackup(t *testing.T) {
	store := stallBefore(t, startObjectStore(t))
	var mu sync.Mutex
	left, names := map[string]int{}, map[string]bool{}
	store.refuses.Store(new(func(r *http.Request) bool {
		mu.Lock()
		defer mu.Unlock()
		if !strings.Contains(r.URL.Path, "/base/") {
			return false
		}
		names[r.URL.Path] = true
		left[r.Method]--
		return left[r.Method] >= 0
	}))
	refuse := func(methods ...string) {
		mu.Lock()
		defer mu.Unlock()
		for _, method := range methods {
			left[method] = 4
		}
	}
	refuse(http.MethodPut, http.MethodGet)
	c := startAt(t, store.url, 1, 1)
	c.awaitPoint(t)

	// A new term looks for the base backup that it goes on from.
	testcluster.Check(t, c.Down())
	refuse(http.MethodHead)
	c.Heal(t)
	c.awaitPoint(t)
	mu.Lock()
	defer mu.Unlock()
	if len(names) != 1 || max(left[http.MethodPut], left[http.MethodGet], left[http.MethodHead]) >= 0 {
		t.Errorf("base backups %v were begun, and these refusals are left: %v", names, left)
	}
}

func TestAStalledDownloadEndsARestore(t *testing.T) {
	store := stallBefore(t, startObjectStore(t))
	c := startAt(t, store.url, 1, 1)
	c.awaitPoint(t)
	testcluster.Check(t, c.Down())
	store.armed.Store(http.MethodGet)
	store.forGood.Store(true)
	c.wantRefusal(t, "latest", "/base/")
}

func TestARestoreResumesADownloadThatStalledOnce(t *testing.T) {
	store := stallBefore(t, startObjectStore(t))
	c := startAt(t, store.url, 1, 1)
	c.Session(t, 0).RunEach(createNotes, addNotes)
	point := c.awaitPoint(t)
	store.armed.Store(http.MethodGet)
	c.wantRestored(t, point, "100", countNotes)
	if store.armed.Load() != "" {
		t.Error("no download has stalled")
	}
}

func TestARestoreOutlastsDroppedConnections(t *testing.T) {
	store := stallBefore(t, startObjectStore(t))
	c := startAt(t, store.url, 1, 1)
	c.Session(t, 0).RunEach(createNotes, addNotes)
	point := c.awaitPoint(t)
	testcluster.Check(t, c.Down())
	store.cuts.Store(5)
	c.wantRestored(t, point, "100", countNotes)
	if store.cuts.Load() >= 0 {
		t.Error("not all connections were dropped")
	}
}

func TestABucketPathWithTwoSlashesRestores(t *testing.T) {
	c := startAt(t, "s3://"+bucket+"//shop?endpoint=http://"+startObjectStore(t).addr, 1, 1)
	c.Session(t, 0).RunEach(createNotes, addNotes)
	c.wantRestored(t, c.awaitPoint(t), "100", countNotes)
}

func TestAHungArchiveDoesNotFillASharedDisk(t *testing.T) {
	disk, err := os.MkdirTemp("", "sluice-disk-")
	testcluster.Check(t, err)
	t.Cleanup(func() { _ = os.Remove(disk) })
	if err := syscall.Mount("disk", disk, "tmpfs", 0, "size=2000m,mode=755"); err != nil {
		t.Skip("needs to mount a small disk:", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(disk, syscall.MNT_DETACH) })
	store := startObjectStore(t)
	t.Setenv("TMPDIR", disk)
	c := store.archive(4, 1)
	t.Setenv("TMPDIR", filepath.Dir(disk))
	conn := c.Session(t, 0)
	conn.RunEach("CREATE TABLE notes (n int, text text)", "ALTER TABLE notes ALTER text SET STORAGE EXTERNAL", "SELECT create_distributed_table('notes', 'n')",
		"INSERT INTO notes SELECT n, repeat('x', 100000 + n) FROM generate_series(1, 400) n")
	c.awaitPoint(t)

	// This logs more than the disk holds.
	testcluster.Check(t, store.server.Process.Signal(syscall.SIGSTOP))
	for range 50 {
		conn.RunEach("UPDATE notes SET text = reverse(text)", "VACUUM notes")
	}
	testcluster.Check(t, store.server.Process.Signal(syscall.SIGCONT))
	c.wantRestored(t, c.awaitPoint(t), "400", countNotes)
}

// hang mounts a file system that never answers.
func hang(t *testing.T, dir string) {
	device, err := syscall.Open("/dev/fuse", syscall.O_RDWR|syscall.O_CLOEXEC, 0)
	if err == nil {
		t.Cleanup(func() { _, _ = syscall.Close(device), syscall.Unmount(dir, syscall.MNT_DETACH) })
		err = syscall.Mount("hung", dir, "fuse", 0, fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other", device))
	}
	if err != nil {
		t.Skip("needs to mount a file system:", err)
	}
}

func TestAStandbyWhoseArchiveHangsIsPassedOver(t *testing.T) {
	t.Parallel()
	c, mount := start(t, 1, 3, "--archive-keep=21s"), t.TempDir()
	c.Session(t, 0).RunEach(createNotes, addNotes)
	members := c.Members(0)
	primary := slices.IndexFunc(members, func(n local.Node) bool { return n.Name == c.Primary(t, 0).Name })
	testcluster.Check(t, c.Stop(members[(primary+1)%len(members)].Name)) // it is asked first
	c.Spec.ShardFlags = append(c.Spec.ShardFlags, "--archive="+mount)
	c.Heal(t)
	hang(t, mount)
	c.awaitBase(t)
	c.awaitBase(t)
	c.wantRestored(t, c.awaitPoint(t), "100", countNotes)
}
