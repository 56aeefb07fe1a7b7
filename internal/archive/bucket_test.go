package archive

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/minio/minio-go/v7"
)

func TestExtraSlashesInAURLAreDroppedUnlessEscaped(t *testing.T) {
	const query = "?endpoint=http://127.0.0.1:1&region=here"
	for given, want := range map[string]string{"": "", "//": "", "//shop/": "/shop", "/%2Fshop": "/%2Fshop"} {
		if got, err := completeURL("s3://backups" + given + query); got != "s3://backups"+want+query {
			t.Errorf("%q gives %q, %v", given, got, err)
		}
	}
}

// A short listing would pass for an archive that lacks its later files.
func TestAListingThatRunsOutOfTimeFails(t *testing.T) {
	store := httptest.NewServer(http.NotFoundHandler())
	defer store.Close()
	client, err := minio.New(store.Listener.Addr().String(), &minio.Options{Region: "here"})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	b := &bucket{name: "backups"}
	if names, err := b.list(ctx, client, "shop/points"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it gave %q, %v", names, err)
	}
}
