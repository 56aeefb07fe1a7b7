package archive

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"testing"
	"time"
)

func TestAPatientReaderOutlastsAnOutage(t *testing.T) {
	store, hasty := startStore(t)
	content, path, patient := noise(1<<20), hasty.path("file"), hasty.Patient(t.Context(), time.Hour)
	for name, read := range map[string]func(Shard) ([]byte, error){
		"a part": func(s Shard) ([]byte, error) { return s.store.read(path) },
		"a download": func(s Shard) ([]byte, error) {
			file, err := s.store.open(path)
			if err != nil {
				return nil, err
			}
			defer file.Close()
			return io.ReadAll(file)
		},
	} {
		spoil := func(status, times int, breaks ...int) {
			store.change(func() {
				store.contents["a/shard-0/file"], store.breaks = content, breaks
				store.before = func(w http.ResponseWriter, _ *http.Request) bool {
					if times--; times >= 0 {
						w.WriteHeader(status)
					}
					return times >= 0
				}
			})
		}
		spoil(http.StatusServiceUnavailable, tries+1, 1000, 0, 0, 70_000)
		if got, err := read(patient); err != nil || !bytes.Equal(got, content) {
			t.Errorf("%s has %d bytes, %v", name, len(got), err)
		}
		spoil(http.StatusServiceUnavailable, 1000)
		if _, err := read(hasty.Patient(t.Context(), time.Millisecond)); err == nil {
			t.Errorf("%s was read from a store that is away", name)
		}
		spoil(http.StatusForbidden, 1)
		if _, err := read(patient); err == nil {
			t.Errorf("%s was asked for again after a refusal", name)
		}
	}
}

func TestAFileIsCreatedOnceWithoutConditions(t *testing.T) {
	for _, refuses := range []bool{true, false} {
		store, shard := startStore(t)
		const key = "a/shard-0/file"
		var rival []byte
		store.change(func() {
			store.before = func(w http.ResponseWriter, r *http.Request) bool {
				switch {
				case refuses && r.Header.Get("If-None-Match") != "":
					w.WriteHeader(http.StatusNotImplemented)
				case r.Method == http.MethodPut:
					body, _ := io.ReadAll(r.Body)
					if _, body, _ = bytes.Cut(body, []byte("\r\n")); rival != nil { // it comes as one signed chunk
						body = rival
					}
					store.contents[key], _, _ = bytes.Cut(body, []byte("\r\n"))
				case store.contents[key] == nil:
					w.WriteHeader(http.StatusNotFound)
				default:
					return false
				}
				return true
			}
		})
		check(t, shard.store.create(shard.path("file"), []byte("first")))
		err := shard.store.create(shard.path("file"), []byte("second"))
		if kept, _ := shard.store.read(shard.path("file")); !errors.Is(err, fs.ErrExist) || string(kept) != "first" {
			t.Errorf("a second writer got %v, and left %q", err, kept)
		}
		store.change(func() { store.contents[key], rival = nil, []byte("rival") })
		if err := shard.store.create(shard.path("file"), []byte("third")); !errors.Is(err, fs.ErrExist) {
			t.Errorf("a writer that was overtaken got %v", err)
		}
	}
}
