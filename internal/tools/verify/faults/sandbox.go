package faults

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/tools/local"
)

// The addresses are from the range set aside for network tests, and exist only inside its own network namespaces.
const routerHost = "198.18.255.254"

const smallDisk = "size=4g"

// Isolate has cmd start in network and mount namespaces of its own, which needs root.
func Isolate(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS}
}

// Sandbox gives each node a network namespace, with this process as the router
// between them. Everything that it changes ends with this process and the nodes.
type Sandbox struct {
	hosts      map[string]string
	namespaces map[string]*os.File
	cuts       []string
}

// NewSandbox makes the network, and returns each node's address in it. It
// refuses unless this process was started by Isolate.
func NewSandbox(nodes []local.Node) (*Sandbox, map[string]string, error) {
	for _, kind := range []string{"net", "mnt"} {
		own, err1 := os.Readlink("/proc/self/ns/" + kind)
		parents, err2 := os.Readlink(fmt.Sprintf("/proc/%d/ns/%s", os.Getppid(), kind))
		if err := errors.Join(err1, err2); err != nil {
			return nil, nil, err
		} else if own == parents {
			return nil, nil, errors.New("this process has no namespaces of its own, so it will not touch the network")
		}
	}
	s := &Sandbox{hosts: map[string]string{}, namespaces: map[string]*os.File{}}
	err := errors.Join(ip("link set lo up", "address add "+routerHost+" dev lo"), os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0))
	// A namespace inherits this setting, with which the router would not answer a node that it has not yet called.
	for _, links := range []string{"all", "default"} {
		err = errors.Join(err, os.WriteFile("/proc/sys/net/ipv4/conf/"+links+"/arp_ignore", []byte("0"), 0))
	}
	for i := 0; i < len(nodes) && err == nil; i++ {
		err = s.addHost(nodes[i].Name)
	}
	return s, s.hosts, err
}

// ip runs commands of iproute2 in the calling thread's network namespace.
func ip(commands ...string) error {
	cmd := exec.Command("ip", "-batch", "-")
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("ip, from iproute2: %w %s", err, output)
	}
	return nil
}

// onThread runs work on a thread that it may move to another namespace, since the thread is not used again.
func onThread(work func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- work()
	}()
	return <-done
}

func (s *Sandbox) addHost(node string) error {
	n := len(s.hosts)
	host, link := fmt.Sprintf("198.18.%d.%d", n/250, n%250+1), fmt.Sprint("host", n)
	s.hosts[node] = host
	router, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return err
	}
	defer router.Close()
	err = onThread(func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return err
		}
		if s.namespaces[node], err = os.Open("/proc/thread-self/ns/net"); err != nil {
			return err
		}
		return ip(fmt.Sprintf("link add eth0 type veth peer name %s netns /proc/%d/fd/%d", link, os.Getpid(), router.Fd()),
			"link set lo up", "link set eth0 up", "address add "+host+" dev eth0", "route add default via "+routerHost+" dev eth0 onlink")
	})
	if err != nil {
		return err
	}
	return ip("link set "+link+" up", "route add "+host+" dev "+link+" src "+routerHost)
}

// within runs work in a node's namespace, which the processes that it starts inherit.
func (s *Sandbox) within(node string, work func() error) error {
	return onThread(func() error {
		if err := unix.Setns(int(s.namespaces[node].Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return work()
	})
}

// cut silently drops what some nodes send to others. Clients still reach every node.
func (s *Sandbox) cut(from, to []string) error {
	var commands []string
	for _, sender := range from {
		for _, receiver := range to {
			rule := fmt.Sprintf("from %s to %s blackhole", s.hosts[sender], s.hosts[receiver])
			s.cuts, commands = append(s.cuts, "rule delete "+rule), append(commands, "rule add "+rule)
		}
	}
	return ip(commands...)
}

func (s *Sandbox) mend() error {
	cuts := s.cuts
	if s.cuts = nil; cuts == nil {
		return nil
	}
	return ip(cuts...)
}

// mountDisk puts a file system in memory on dir, so that it can be filled without harm.
func (s *Sandbox) mountDisk(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	return unix.Mount("tmpfs", dir, "tmpfs", 0, smallDisk+",mode=755")
}

// replaceMemory gives the calling thread, and the processes that it starts, dir as their /dev/shm.
// The needed paths that lie in the machine's own stay where they are.
func replaceMemory(dir string, needed []string) error {
	const memory = "/dev/shm"
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return err
	}
	if err := os.Chmod(dir, os.ModeSticky|0o777); err != nil {
		return err
	}
	for _, path := range needed {
		rest, inside := strings.CutPrefix(path, memory+"/")
		if !inside {
			continue
		}
		top, _, _ := strings.Cut(rest, "/")
		if err := bind(filepath.Join(memory, top), filepath.Join(dir, top)); err != nil {
			return err
		}
	}
	return bind(dir, memory)
}

func bind(from, to string) error {
	info, err := os.Stat(from)
	if err != nil {
		return err
	}
	if info.IsDir() {
		err = os.MkdirAll(to, 0o755)
	} else if _, err = os.Stat(to); err != nil {
		err = os.WriteFile(to, nil, 0o600)
	}
	return cmp.Or(err, unix.Mount(from, to, "", unix.MS_BIND|unix.MS_REC, ""))
}

// fillDisk shrinks such a file system to what it holds, or to one block, since zero means no limit.
func (s *Sandbox) fillDisk(dir string) (err error) {
	const attempts = 100 // it may grow between the two calls
	for range attempts {
		var stat unix.Statfs_t
		if err := unix.Statfs(dir, &stat); err != nil {
			return err
		}
		if err = resizeDisk(dir, fmt.Sprint("nr_blocks=", max(stat.Blocks-stat.Bfree, 1))); err == nil {
			return nil
		}
	}
	return err
}

func resizeDisk(dir, size string) error { return unix.Mount("", dir, "", unix.MS_REMOUNT, size) }
