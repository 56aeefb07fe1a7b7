package archive

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/minio/minio-go/v7"
)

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
		t.Errorf("it gave %v, %v", names, err)
	}
}
