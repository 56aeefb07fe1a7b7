package cores

import (
	"strconv"

	"golang.org/x/sys/unix"
)

// socketClaims are abstract Unix sockets, named for their processors. They need no file, and end with their process.
type socketClaims struct {
	ids  []int
	held map[int]int
	// probe is connected to a name to see whether it is bound.
	probe int
}

func newSocketClaims() *socketClaims {
	return &socketClaims{ids: members(All), held: map[int]int{}, probe: newSocket()}
}

// newSocket returns -1 on failure, with which nothing can be claimed, and nothing seems to be.
func newSocket() int {
	fd, _ := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	return fd
}

func (s *socketClaims) address(core int) *unix.SockaddrUnix {
	return &unix.SockaddrUnix{Name: "@sluice/seat/" + strconv.Itoa(s.ids[core])}
}

func (s *socketClaims) take(core int) bool {
	fd := newSocket()
	if unix.Bind(fd, s.address(core)) != nil {
		_ = unix.Close(fd)
		return false
	}
	s.held[core] = fd
	return true
}

func (s *socketClaims) release(core int) {
	_ = unix.Close(s.held[core])
	delete(s.held, core)
}

func (s *socketClaims) taken(core int) bool { return unix.Connect(s.probe, s.address(core)) == nil }
