package main

import (
	"bytes"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A keeper is this program, run as the parent of one batch. Nodes outlive the commands that start them, and
// then become its children. So all that a batch has started can be counted, and ended.
const keeperName = "test-keeper"

// grace is how long a keeper lets clusters stop by themselves once their test's process has gone.
const grace = 30 * time.Second

// underKeeper makes a command run below a keeper, on these cores.
func underKeeper(cmd *exec.Cmd, cores []int) {
	cmd.Path, cmd.Args = "/proc/self/exe", append([]string{keeperName, strings.Trim(fmt.Sprint(cores), "[]")}, cmd.Args...)
	// Linux may share processors among process sessions. Each node and backend starts its own,
	// so batches that stayed in ours would together get no more than one of those.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGTERM}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = 2 * grace
}

// keepIfAsked does not return in a keeper.
func keepIfAsked() {
	if os.Args[0] != keeperName {
		return
	}
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGTERM)
	test, err := startOn(os.Args[1], os.Args[2:])
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		<-stop
		_ = test.Kill()
	}()
	code := 1
	for {
		var status syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &status, 0, nil); {
		case err == syscall.ECHILD:
			os.Exit(code)
		case pid == test.Pid:
			if code = status.ExitStatus(); status.Signaled() {
				fmt.Println("the test's process ended:", status.Signal())
			}
			time.AfterFunc(grace, killDescendants)
		}
	}
}

func startOn(cores string, args []string) (*os.Process, error) {
	var set unix.CPUSet
	for core := range strings.FieldsSeq(cores) {
		n, _ := strconv.Atoi(core)
		set.Set(n)
	}
	runtime.LockOSThread() // a child inherits the processors of the thread that starts it
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return nil, err
	}
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return nil, err
	}
	return os.StartProcess(args[0], args, &os.ProcAttr{Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}})
}

func killDescendants() {
	for ; ; time.Sleep(100 * time.Millisecond) {
		for _, pid := range children(os.Getpid()) {
			_ = syscall.Kill(pid, syscall.SIGKILL) // and its children become ours
		}
	}
}

func children(pid int) (found []int) {
	tasks := fmt.Sprintf("/proc/%d/task/", pid)
	threads, _ := os.ReadDir(tasks)
	for _, thread := range threads {
		listed, _ := os.ReadFile(tasks + thread.Name() + "/children")
		for field := range bytes.FieldsSeq(listed) {
			if child, err := strconv.Atoi(string(field)); err == nil {
				found = append(found, child)
			}
		}
	}
	return found
}

// cpuBelow returns the processor seconds of a process and all its descendants, living or dead. It misses one that ends meanwhile.
func cpuBelow(pid int) (seconds float64) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	const user, childrensSystem = 11, 14 // of the fields after the command, in proc(5)
	if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > childrensSystem {
		for _, field := range fields[user : childrensSystem+1] {
			ticks, _ := strconv.Atoi(string(field))
			seconds += float64(ticks) / 100 // USER_HZ
		}
	}
	for _, child := range children(pid) {
		seconds += cpuBelow(child)
	}
	return seconds
}
