package cores

import (
	"fmt"
	"unsafe"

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
	// names has the addresses that were probed.
	names map[int]*rawAddress
}

type rawAddress struct {
	unix.RawSockaddrUnix
	size uintptr
}

func newSocketClaims(kind string) *socketClaims {
	return &socketClaims{kind: kind, ids: members(All), held: map[int]int{}, probe: newSocket(), names: map[int]*rawAddress{}}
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
	if s.taken(number) { // which is far cheaper than a try
		return false
	}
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

// taken is asked many times in a period, so it does not wake Go's monitor thread.
func (s *socketClaims) taken(number int) bool {
	if s.names[number] == nil {
		s.names[number] = rawAddressOf(s.address(number).Name)
	}
	address := s.names[number]
	_, _, errno := unix.RawSyscall(unix.SYS_CONNECT, uintptr(s.probe), uintptr(unsafe.Pointer(address)), address.size)
	return errno == 0
}

func rawAddressOf(name string) *rawAddress {
	address := &rawAddress{RawSockaddrUnix: unix.RawSockaddrUnix{Family: unix.AF_UNIX}}
	for i := 1; i < len(name); i++ { // an abstract name begins with a zero
		address.Path[i] = int8(name[i])
	}
	address.size = unsafe.Offsetof(address.Path) + uintptr(len(name))
	return address
}
