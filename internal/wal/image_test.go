package wal

import "testing"

func FuzzExpanded(f *testing.F) {
	f.Add(uint8(byPGLZ), []byte{0b10, 'a', 0x0f, 1, 200})
	f.Add(uint8(byLZ4), []byte{0x1f, 'a', 1, 0, 200, 0x50, 1, 2, 3, 4, 5})
	f.Add(uint8(byZstd), []byte{0x28, 0xb5, 0x2f, 0xfd, 0x20, 1, 9, 0, 0, 'a'})
	f.Fuzz(func(t *testing.T, compression uint8, packed []byte) {
		if image := (&Block{compression: compression, packed: packed}).Expanded(); len(image) > largestImage {
			t.Errorf("an image of %d bytes", len(image))
		}
	})
}
