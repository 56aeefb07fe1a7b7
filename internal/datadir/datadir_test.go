package datadir

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestClaim(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	refused := func(dir, role, want string) {
		t.Helper()
		if _, err := Claim(dir, role, "member.*"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
	for range 2 {
		release, err := Claim(dir, "shard 1", "member.*")
		if err != nil {
			t.Fatal(err)
		}
		refused(dir, "shard 1", "another node is using")
		release()
	}
	refused(dir, "shard 2", "belongs to shard 1")
	refused(filepath.Dir(dir), "shard 1", "neither empty nor")
	if err := os.WriteFile(filepath.Join(dir, labelFile), []byte(`{"format": 99, "role": "shard 1"}`), 0o644); err != nil {
		t.Fatal(err)
	}
	refused(dir, "shard 1", "has data format 99")

	for _, name := range []string{labelFile, "member.json"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte("\x00\x00"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	release, err := Claim(dir, "shard 1", "member.*")
	if err != nil {
		t.Fatal("a member whose label is damaged:", err)
	}
	release()
	refused(dir, "shard 2", "belongs to shard 1")
}

func TestNoFlippedBitInALabelStopsItsNode(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, labelFile)
	claim := func(text []byte) []byte {
		t.Helper()
		if err := errors.Join(os.WriteFile(path, text, 0o644), os.WriteFile(filepath.Join(dir, "member.json"), nil, 0o644)); err != nil {
			t.Fatal(err)
		}
		release, err := Claim(dir, "shard 1", "member.*")
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		release()
		mended, _ := os.ReadFile(path)
		return mended
	}
	sound := claim([]byte(`{"format":1,"role":"shard 1"}`)) // as release 0.6.0 wrote it
	for bit := range 8 * len(sound) {
		text := bytes.Clone(sound)
		text[bit/8] ^= 1 << (bit % 8)
		if mended := claim(text); !bytes.Equal(mended, sound) {
			t.Fatalf("%s has become %s", text, mended)
		}
	}
}
