package guard

import (
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/sys/unix"
)

// architectures pass 64-bit arguments with the low half first, as the filter expects.
var architectures = map[string]uint32{"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64}

// region is a range of addresses.
type region struct{ start, end uint64 }

func (r region) contains(address uint64) bool { return r.start <= address && address < r.end }
func (r region) overlaps(o region) bool       { return r.start < o.end && o.start < r.end }

// heaps returns where Linux puts a program and its heap: at the bottom, or within an eighth of the address space
// above two thirds of it. Replay reads the WAL into its heap, again at each commit, and the filter must not stop that.
// It cannot go by where the shared memory is, since that is mapped later.
func heaps() ([2]region, error) {
	const onStack = 25 // AT_RANDOM
	vector, err := unix.Auxv()
	at := slices.IndexFunc(vector, func(entry [2]uintptr) bool { return entry[0] == onStack })
	if at < 0 {
		return [2]region{}, fmt.Errorf("%w: the address space has no known size: %w", ErrRefused, err)
	}
	sixteenth := uint64(1) << bits.Len64(uint64(vector[at][1])) / 16
	return [2]region{{0, 1 << 32}, {10 * sixteenth, 13 * sixteenth}}, nil
}

// These are offsets in struct seccomp_data.
const numberAt, architectureAt, secondHighAt, thirdLowAt = 0, 4, 28, 32

type program = []unix.SockFilter

func load(offset uint32) program {
	return program{{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: offset}}
}

func verdict(action uint32) program { return program{{Code: unix.BPF_RET, K: action}} }

// when runs the body if the loaded value passes a test, and unless if it does not.
func when(test uint16, operand uint32, body ...program) program {
	all := slices.Concat(body...)
	return append(program{{Code: unix.BPF_JMP | test, K: operand, Jf: uint8(len(all))}}, all...)
}

func unless(test uint16, operand uint32, body ...program) program {
	p := when(test, operand, body...)
	p[0].Jt, p[0].Jf = p[0].Jf, 0
	return p
}

// filter stops reads of whole pages, unless they go to the heap, and questions for a file's length.
func filter(architecture uint32, heaps [2]region) program {
	allow, stop := verdict(unix.SECCOMP_RET_ALLOW), verdict(unix.SECCOMP_RET_USER_NOTIF)
	allowWithin := func(r region) program {
		return when(unix.BPF_JGE, uint32(r.start>>32), unless(unix.BPF_JGE, uint32(r.end>>32), allow))
	}
	return slices.Concat(
		load(architectureAt), unless(unix.BPF_JEQ, architecture, allow),
		load(numberAt),
		when(unix.BPF_JEQ, unix.SYS_PREAD64,
			load(thirdLowAt), when(unix.BPF_JSET, pageSize-1, allow),
			load(secondHighAt), allowWithin(heaps[0]), allowWithin(heaps[1]),
			stop),
		when(unix.BPF_JEQ, unix.SYS_PREADV, stop),
		when(unix.BPF_JEQ, unix.SYS_PREADV2, stop),
		when(unix.BPF_JEQ, unix.SYS_LSEEK, load(thirdLowAt), when(unix.BPF_JEQ, unix.SEEK_END, stop), allow),
		// A ring's reads are no system calls.
		when(unix.BPF_JEQ, unix.SYS_IO_URING_SETUP, verdict(unix.SECCOMP_RET_ERRNO|uint32(unix.EPERM))),
		allow,
	)
}
