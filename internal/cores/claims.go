package cores

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// claims is how the processes of one machine know of each other's seats, or of each other's homes.
// Numbers beyond the last processor stand for further claims on the first, and so on.
type claims interface {
	// take reports false if the number is claimed already.
	take(number int) bool
	release(number int)
	taken(number int) bool
}

// socketClaims are abstract Unix sockets, named for their processors. They need no file, and end with their process.
type socketClaims struct {
	kind string
	ids  []int
	held map[int]int
	// probe is connected to a name to see whether it is bound.
	probe int
}

func newSocketClaims(kind string) *socketClaims {
	return &socketClaims{kind: kind, ids: members(All), held: map[int]int{}, probe: newSocket()}
}

// newSocket returns -1 on failure, with which nothing can be claimed, and nothing seems to be.
func newSocket() int {
	fd, _ := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	return fd
}

func (s *socketClaims) address(number int) *unix.SockaddrUnix {
	return &unix.SockaddrUnix{Name: fmt.Sprintf("@sluice/%s/%d/%d", s.kind, s.ids[number%len(s.ids)], number/len(s.ids))}
}

func (s *socketClaims) take(number int) bool {
	fd := newSocket()
	if unix.Bind(fd, s.address(number)) != nil {
		_ = unix.Close(fd)
		return false
	}
	s.held[number] = fd
	return true
}

func (s *socketClaims) release(number int) {
	_ = unix.Close(s.held[number])
	delete(s.held, number)
}

func (s *socketClaims) taken(number int) bool { return unix.Connect(s.probe, s.address(number)) == nil }
