package local

import (
	"bytes"
	"log/slog"
	"runtime/debug"
	"testing"
)

func TestPanicsAreFoundInALog(t *testing.T) {
	const before = "level=INFO msg=started\n"
	var text, json bytes.Buffer
	for _, handler := range []slog.Handler{slog.NewTextHandler(&text, nil), slog.NewJSONHandler(&json, nil)} {
		slog.New(handler).Error("it failed", "stack", string(debug.Stack()))
	}
	const etcd = "panic: failed to open\n\ngoroutine 1 [running]:\ngo.etcd.io/etcd/server/v3/storage.Open()\n\n"
	const own = "panic: index out of range\n[signal SIGSEGV]\n\ngoroutine 7 [running]:\nmain.f()\n\ngoroutine 8 [select]:\ngo.etcd.io/raft.run()\n"
	for log, want := range map[string]bool{
		text.String(): true, json.String(): true, own: true, etcd + own: true, etcd: false,
		"fatal error: concurrent map writes\n\ngoroutine 7 [running]:\nmain.f()\n":  true,
		"level=ERROR msg=\"PANIC: could not write\" query=\"panic: goroutine 1\"\n": false,
	} {
		if got := firstPanic(before + log); got != "" != want {
			t.Errorf("%q gives %q", log, got)
		}
	}
}
