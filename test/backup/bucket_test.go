package backup

import (
	"crypto/rand"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/sluicedb/sluice/test/ports"
	"github.com/sluicedb/sluice/test/testcluster"
)

const bucket = "backups"

// objectStore is a real S3 server on loopback. Its keys are in the test's environment.
type objectStore struct {
	*minio.Client
	t                  *testing.T
	program, addr, dir string
	server             *exec.Cmd
}

func startObjectStore(t *testing.T) *objectStore {
	program, err := exec.Command("../../scripts/get-minio").Output()
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("needs minio, or micromamba to fetch it:", err)
	}
	testcluster.Check(t, err)
	key := rand.Text()
	t.Setenv("AWS_ACCESS_KEY_ID", "tester")
	t.Setenv("AWS_SECRET_ACCESS_KEY", key)
	t.Setenv("AWS_SESSION_TOKEN", "")
	t.Setenv("AWS_REGION", "")
	s := &objectStore{t: t, program: strings.TrimSpace(string(program)), addr: ports.Addr(ports.For(t, 1)), dir: t.TempDir()}
	s.Client, err = minio.New(s.addr, &minio.Options{Creds: credentials.NewStaticV4("tester", key, "")})
	testcluster.Check(t, err)
	s.start()
	t.Cleanup(s.kill)
	testcluster.Eventually(t, "a bucket", func() bool { return s.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}) == nil })
	return s
}

func (s *objectStore) start() {
	s.server = exec.Command(s.program, "server", "--quiet", "--address", s.addr, "--certs-dir", filepath.Join(s.dir, "certs"), filepath.Join(s.dir, "data"))
	// These keep it from asking anyone for updates, and from opening a console.
	s.server.Env = []string{
		"HOME=" + s.dir, "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off",
		"MINIO_ROOT_USER=tester", "MINIO_ROOT_PASSWORD=" + os.Getenv("AWS_SECRET_ACCESS_KEY"),
	}
	s.server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testcluster.Check(s.t, s.server.Start())
	testcluster.Eventually(s.t, "the object store", func() bool {
		response, err := http.Get("http://" + s.addr + "/minio/health/cluster")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

func (s *objectStore) kill() { _, _ = s.server.Process.Kill(), s.server.Wait() }

func (s *objectStore) url(bucket string) string {
	return "s3://" + bucket + "/a cluster?endpoint=http://" + s.addr
}

func (s *objectStore) archive(shards, replicas int, flags ...string) archived {
	return startAt(s.t, s.url(bucket), shards, replicas, flags...)
}

func (s *objectStore) keys(prefix string) (keys []string) {
	for object := range s.ListObjectsIter(s.t.Context(), bucket, minio.ListObjectsOptions{Prefix: "a cluster/" + prefix, Recursive: true}) {
		testcluster.Check(s.t, object.Err)
		keys = append(keys, object.Key)
	}
	return keys
}

//test:load
func TestRestoresFromABucketUnderTransfersAndFailovers(t *testing.T) {
	restoreUnderTransfers(t, startObjectStore(t).archive(2, 3, keepFourMinutes))
}

func TestOutageAndDamageOfABucket(t *testing.T) {
	store := startObjectStore(t)
	c := store.archive(1, 1)
	conn := c.Session(t, 0)
	conn.Run("CREATE TABLE notes (n int); INSERT INTO notes VALUES (1)")
	before := c.awaitPoint(t)

	store.kill()
	testcluster.Eventually(t, "status names the store", func() bool {
		report := c.Status(t.Context())
		return report.Archive != nil && strings.Contains(report.Archive.Problem, store.addr)
	})
	conn.Run("INSERT INTO notes VALUES (2)")
	store.start()
	after := c.awaitPoint(t)

	other := store.archive(1, 1)
	testcluster.Eventually(t, "another cluster is refused", func() bool { return strings.Contains(other.Primary(t, 0).Problem, "another cluster") })
	testcluster.Check(t, other.Down())

	// The cluster still writes while these read.
	conn.Run("DELETE FROM notes")
	for to, want := range map[time.Time]string{before: "1", after: "1; 2"} {
		conn, _ := c.restore(t, stamp(to), 1)
		conn.Want(want, "SELECT n FROM notes ORDER BY n")
	}
	testcluster.Check(t, c.Down())

	archived{c.Cluster, store.url("missing")}.wantRefusal(t, "latest", "bucket does not exist")
	parts := store.keys("shard-0/wal/")
	last := parts[len(parts)-1]
	testcluster.Check(t, store.RemoveObject(t.Context(), bucket, last, minio.RemoveObjectOptions{}))
	segment, _, _ := strings.Cut(filepath.Base(filepath.Dir(last)), ".")
	for _, key := range store.keys("shard-0/wal/" + segment) {
		_, err := store.PutObject(t.Context(), bucket, key, strings.NewReader("damaged"), 7, minio.PutObjectOptions{})
		testcluster.Check(t, err)
	}
	c.wantRefusal(t, "latest", segment)
	base := store.keys("shard-0/base/")[0]
	testcluster.Check(t, store.RemoveObject(t.Context(), bucket, base, minio.RemoveObjectOptions{}))
	c.wantRefusal(t, "latest", filepath.Base(base))
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	c.wantRefusal(t, "latest", "signature")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	c.wantRefusal(t, "latest", "needs AWS_ACCESS_KEY_ID")
}

func TestOldBackupsAreRemovedFromABucket(t *testing.T) {
	store := startObjectStore(t)
	c := store.archive(1, 1, "--archive-keep=4s")
	c.Session(t, 0).Run("CREATE TABLE notes (n int); INSERT INTO notes VALUES (1)")
	first := c.awaitPoint(t)
	old := []string{store.keys("shard-0/base/")[0], filepath.Dir(store.keys("points/")[0])}
	for _, key := range store.keys("shard-0/wal/") {
		if !strings.HasSuffix(key, ".history") {
			old = append(old, filepath.Dir(key))
		}
	}
	testcluster.Eventually(t, "the first files are gone", func() bool {
		now := strings.Join(store.keys(""), "\n")
		for _, key := range old {
			if strings.Contains(now, key) {
				return false
			}
		}
		return true
	})
	testcluster.Check(t, c.Down())
	c.wantRefusal(t, stamp(first), "no point at or before")
	conn, _ := c.restore(t, "latest", 1)
	conn.Want("1", "SELECT n FROM notes")
}
