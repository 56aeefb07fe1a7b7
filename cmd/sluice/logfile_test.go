package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestALogIsBoundedAndKeepsLastWords(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.log")
	stderr, err := os.Create(path)
	testcluster.Check(t, err)
	defer stderr.Close()
	log, err := openLogFile(path, stderr)
	testcluster.Check(t, err)
	defer log.files.Close()
	for range (oldLogFiles + 2) * logFileMB {
		_, err := log.Write(make([]byte, 1<<20-1))
		testcluster.Check(t, err)
	}
	_, err = stderr.WriteString("panic")
	testcluster.Check(t, err)
	if text, _ := os.ReadFile(path); !bytes.HasSuffix(text, []byte("panic")) || len(text) > logFileMB<<20 {
		t.Errorf("the newest file has %d bytes, and should end with the panic", len(text))
	}
	testcluster.Eventually(t, "the oldest file is deleted", func() bool {
		files, _ := os.ReadDir(filepath.Dir(path))
		return len(files) == 1+oldLogFiles
	})
}
