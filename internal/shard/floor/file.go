package floor

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/internal/wal"
)

// Memory is where Linux keeps files that last until the machine stops.
const Memory = "/dev/shm"

// A file is one page: the number of the slot that counts, two slots, and the path of the member's directory with its mountView.
// A save fills the other slot and then changes the number, so a process may die at any instruction.
const (
	filePrefix = "sluice-floor-"
	fileSize   = 4096
	slotsAt    = 8
	slotSize   = 64
	dirAt      = slotsAt + 2*slotSize
	// A slot has five numbers, a seal, and two more that earlier releases left zero.
	sealAt   = 5 * 8
	sharedAt = sealAt + 8
)

// The second number of a slot is one of these, or zero.
const (
	trusted = 1 + iota
	outdated
)

// File keeps a Record in mapped memory, so that saving takes no system call and cannot fail.
type File struct {
	page []byte
	// seed begins each seal. It ties the Record to this boot of the machine, and to its member.
	seed uint32
}

// OpenFile takes over the file of a name in memory, a directory of a tmpfs, and returns what was left there. The name should be
// one that other users cannot guess. A Record that is damaged, or that a running process may still raise, reads as zero.
// Dir is the member's directory, for Sweep.
func OpenFile(memory, name, dir string) (*File, Record, error) {
	var system unix.Statfs_t
	if err := unix.Statfs(memory, &system); err != nil || system.Type != unix.TMPFS_MAGIC {
		return nil, Record{}, fmt.Errorf("%s: %w", memory, cmp.Or(err, errors.New("it is no tmpfs")))
	}
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, Record{}, err
	}
	path := filepath.Join(memory, filePrefix+name)
	file, err := lock(path, os.O_CREATE)
	if errors.Is(err, unix.EWOULDBLOCK) && os.Remove(path) == nil {
		file, err = lock(path, os.O_CREATE|os.O_EXCL)
	}
	if err != nil {
		return nil, Record{}, err
	}
	defer file.Close() // the mapping keeps the lock
	// A store to a page that a full tmpfs could not supply would end the process.
	if err := unix.Fallocate(int(file.Fd()), 0, 0, fileSize); err != nil {
		return nil, Record{}, fmt.Errorf("%s: %w", path, err)
	}
	page, err := unix.Mmap(int(file.Fd()), 0, fileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, Record{}, fmt.Errorf("%s: %w", path, err)
	}
	owner := dir + "\x00" + mountView()
	if clear(page[dirAt:]); len(owner) < fileSize-dirAt {
		copy(page[dirAt:], owner)
	}
	f := &File{page: page, seed: crc32.ChecksumIEEE(append(boot, name...))}
	return f, f.load(), nil
}

// lock opens a file that belongs to this user alone, and that no other process has.
func lock(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW|flags, 0o600)
	if err != nil {
		return nil, err
	}
	var stat unix.Stat_t
	err = unix.Fstat(int(file.Fd()), &stat)
	if isPrivate := int(stat.Uid) == os.Geteuid() && stat.Mode == unix.S_IFREG|0o600; err == nil && !isPrivate {
		err = fs.ErrPermission
	}
	if err == nil {
		err = unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return file, nil
}

// Sweep removes the files of members whose directories are gone. It ignores failures, since each file costs only a page.
func Sweep(memory string) {
	paths, _ := filepath.Glob(filepath.Join(memory, filePrefix+"*"))
	for _, path := range paths {
		if !isOrphan(path) {
			continue
		}
		if file, err := lock(path, 0); err == nil {
			_, _ = os.Remove(path), file.Close()
		}
	}
}

// mountView names what this process sees of the file systems, or is empty. The kernel
// gives an ended namespace's number to the next, so its mounts count too.
func mountView() string {
	namespace, err := os.Readlink("/proc/self/ns/mnt")
	mounts, err2 := os.ReadFile("/proc/self/mountinfo")
	if err != nil || err2 != nil {
		return ""
	}
	return fmt.Sprintf("%s %08x", namespace, crc32.ChecksumIEEE(mounts))
}

func isOrphan(path string) bool {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	dir := make([]byte, fileSize-dirAt)
	if _, err := file.ReadAt(dir, dirAt); err != nil || dir[0] == 0 {
		return false
	}
	// Containers may share the memory and nothing else, so a directory that cannot be seen may well be there.
	path, view, _ := strings.Cut(strings.TrimRight(string(dir), "\x00"), "\x00")
	if view == "" || view != mountView() {
		return false
	}
	_, err = os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func (f *File) current() *atomic.Uint64 { return (*atomic.Uint64)(unsafe.Pointer(&f.page[0])) }

func (f *File) slot(number uint64) []byte { return f.page[slotsAt+number%2*slotSize:][:slotSize] }

func (f *File) seal(number uint64) uint64 {
	sum := crc32.Update(f.seed, crc32.IEEETable, f.slot(number)[:sealAt])
	return 1<<32 | uint64(crc32.Update(sum, crc32.IEEETable, bytes.TrimRight(f.slot(number)[sharedAt:], "\x00")))
}

func (f *File) load() (r Record) {
	number := f.current().Load()
	word := func(i int) uint64 { return binary.LittleEndian.Uint64(f.slot(number)[8*i:]) }
	if word(sealAt/8) != f.seal(number) {
		return Record{}
	}
	r = Record{Incarnation: word(0), Trusted: word(1) == trusted, Outdated: word(1) == outdated, At: wal.Position{System: word(2), Timeline: word(3), LSN: wal.LSN(word(4))}}
	if timeline := word(sharedAt / 8); timeline > 0 {
		r.Shared = wal.Position{System: r.At.System, Timeline: timeline, LSN: wal.LSN(word(sharedAt/8 + 1))}
	}
	return r
}

// Save takes one caller at a time.
func (f *File) Save(r Record) {
	var standing uint64
	if r.Trusted {
		standing = trusted
	} else if r.Outdated {
		standing = outdated
	}
	number := f.current().Load() + 1
	slot := f.slot(number)
	for i, word := range [...]uint64{r.Incarnation, standing, r.At.System, r.At.Timeline, uint64(r.At.LSN), 0, r.Shared.Timeline, uint64(r.Shared.LSN)} {
		binary.LittleEndian.PutUint64(slot[8*i:], word)
	}
	binary.LittleEndian.PutUint64(slot[sealAt:], f.seal(number))
	f.current().Store(number)
	binary.LittleEndian.PutUint64(f.slot(number - 1)[sealAt:], 0) // or damage to the number could bring that slot back
}

// Close leaves the Record to the next process. Nothing may be saved from then on.
func (f *File) Close() { _ = unix.Munmap(f.page) }
