package hugepages

import (
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyFullRegionsAreFilled(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, 3*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(memory) //nolint:errcheck // it is mapped
	start := uintptr(unsafe.Pointer(&memory[0]))
	skip := -start % size
	for i := range memory {
		memory[i] = byte(i)
	}
	half := memory[skip+size : skip+size+size/2]
	if err := unix.Madvise(half, unix.MADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	collapse(t.Context())
	if !nearlyFull(start+skip) || nearlyFull(start+skip+size) || memory[skip+1] != byte(skip+1) {
		t.Error("a full region must keep its bytes, and one that is half given back must stay so")
	}
}
