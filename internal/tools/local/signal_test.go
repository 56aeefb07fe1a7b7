package local

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
)

func TestMain(m *testing.M) {
	if os.Getenv("SLUICE_TEST_WRITER") == "" {
		os.Exit(m.Run())
	}
	for range 8 {
		go func() {
			for {
				_, _ = os.Stdout.WriteString(".")
			}
		}()
	}
	select {}
}

func TestAStoppedProcessDoesNothingMore(t *testing.T) {
	output, err := os.Create(t.TempDir() + "/output")
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	size := func() int64 {
		info, err := output.Stat()
		if err != nil {
			t.Fatal(err)
		}
		return info.Size()
	}
	for range 10 {
		writer := exec.CommandContext(t.Context(), os.Args[0])
		writer.Env, writer.Stdout = []string{"SLUICE_TEST_WRITER=1"}, output
		before := size()
		if err := writer.Start(); err != nil {
			t.Fatal(err)
		}
		if !awaitAll(signalLimit, func(process) bool { return size() > before }, make([]process, 1)) {
			t.Fatal("the writer wrote nothing")
		}
		if err := Signal(syscall.SIGSTOP, writer.Process.Pid); err != nil {
			t.Fatal(err)
		}
		stopped := size()
		// A parent hears of a stop once it is complete.
		if _, err := syscall.Wait4(writer.Process.Pid, nil, syscall.WUNTRACED, nil); err != nil {
			t.Fatal(err)
		}
		if more := size() - stopped; more != 0 {
			t.Errorf("a stopped process wrote %d bytes", more)
		}
		_, _ = writer.Process.Kill(), writer.Wait()
	}
}
