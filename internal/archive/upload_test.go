package archive

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// partStore takes one upload in parts. It is its client's transport, so no request leaves the process.
type partStore struct {
	parts             [][]byte
	begun             int
	complete, aborted bool
	// fails says whether a request's answer is lost, after it has had its effect.
	fails func(*http.Request) bool
}

func (s *partStore) RoundTrip(r *http.Request) (*http.Response, error) {
	w, query := httptest.NewRecorder(), r.URL.Query()
	switch {
	case query.Has("uploads"):
		s.begun++
		fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>id</UploadId></InitiateMultipartUploadResult>")
	case query.Has("uploadId") && s.complete:
		w.WriteHeader(http.StatusNotFound)
		fmt.Fprint(w, "<Error><Code>NoSuchUpload</Code></Error>")
	case query.Has("partNumber"):
		data, _ := io.ReadAll(cmp.Or[io.ReadCloser](r.Body, http.NoBody))
		if sum := md5.Sum(data); r.Header.Get("Content-Md5") != base64.StdEncoding.EncodeToString(sum[:]) {
			w.WriteHeader(http.StatusBadRequest)
			break
		}
		number, _ := strconv.Atoi(query.Get("partNumber"))
		s.parts = append(s.parts[:number-1], data)
	case r.Method == http.MethodPost:
		list, _ := io.ReadAll(r.Body)
		s.complete = bytes.Count(list, []byte("<PartNumber>")) == len(s.parts)
		fmt.Fprint(w, "<CompleteMultipartUploadResult><Bucket>backups</Bucket></CompleteMultipartUploadResult>")
	case r.Method == http.MethodDelete:
		s.aborted = true
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodHead && s.complete:
		w.Header().Set("Last-Modified", noon.Format(http.TimeFormat))
	default:
		w.WriteHeader(http.StatusNotFound)
	}
	if s.fails != nil && s.fails(r) {
		w = httptest.NewRecorder()
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	return w.Result(), nil
}

// as returns a patient bucket whose library believes that it talks to a host.
func (s *partStore) as(t *testing.T, host string) *bucket {
	client, err := minio.New(host, &minio.Options{Transport: s, Creds: credentials.NewStaticV4("id", "key", ""), Secure: true, Region: "auto", MaxRetries: 1})
	check(t, err)
	return &bucket{name: "backups", client: func() (*minio.Client, error) { return client, nil }, patience: &patience{t.Context(), time.Minute}}
}

const uploaded = "s3://backups/file"

func TestGooglesStoreGetsABaseBackup(t *testing.T) {
	store := &partStore{}
	check(t, store.as(t, "storage.googleapis.com").write(uploaded, 0, content(noise(1000))))
	if !store.complete || !bytes.Equal(slices.Concat(store.parts...), noise(1000)) {
		t.Errorf("it has %d parts, complete: %v", len(store.parts), store.complete)
	}
}

func TestAnUploadGoesOnAfterAnyOfItsAnswersIsLost(t *testing.T) {
	for _, size := range []int{0, 1, 200, 250} {
		parts := max((size+99)/100, 1)
		for lost := 2; lost <= parts+2; lost++ {
			requests := 0
			store := &partStore{fails: func(*http.Request) bool { requests++; return requests == lost }}
			check(t, store.as(t, "store.invalid").writeParts(uploaded, 100, content(noise(size))))
			if store.begun != 1 || !store.complete || len(store.parts) != parts || !bytes.Equal(slices.Concat(store.parts...), noise(size)) {
				t.Errorf("%d bytes without answer %d: begun %d times, %d parts, complete: %v", size, lost, store.begun, len(store.parts), store.complete)
			}
		}
	}
}

func TestAnUploadWhoseSourceFailsLeavesNothing(t *testing.T) {
	store := &partStore{}
	err := store.as(t, "store.invalid").writeParts(uploaded, 100, func(w io.Writer) error {
		return errors.Join(content(noise(150))(w), io.ErrUnexpectedEOF)
	})
	if err == nil || store.complete || !store.aborted {
		t.Errorf("it gave %v, complete: %v, aborted: %v", err, store.complete, store.aborted)
	}
}
