package wal

import (
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
)

// These are the methods of wal_compression, as a block's header has them.
const byPGLZ, byLZ4, byZstd = 0x04, 0x08, 0x10

const largestImage = 8 << 10

var zstdDecoder = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true)) // only a wrong option fails
	return decoder
})

// Expanded is the Image, also if that is compressed. It is nil if it cannot be read.
func (b *Block) Expanded() []byte {
	if b.packed == nil {
		return b.Image
	}
	var err error
	image := make([]byte, 0, largestImage)
	switch b.compression {
	case byPGLZ:
		return expandPGLZ(image, b.packed)
	case byLZ4:
		image, err = expandLZ4(image, b.packed)
	default:
		image, err = zstdDecoder().DecodeAll(b.packed, image)
	}
	if err != nil {
		return nil
	}
	return image
}

// expandLZ4 goes by way of S2, whose library reads that format only to convert it.
func expandLZ4(image, packed []byte) ([]byte, error) {
	converted, size, err := new(s2.LZ4Converter).ConvertBlock(make([]byte, 0, 2*largestImage), packed)
	if err != nil || size > cap(image) {
		return nil, err
	}
	return s2.Decode(image, append(binary.AppendUvarint(nil, uint64(size)), converted...))
}

// expandPGLZ reads PostgreSQL's own format. A byte's bits tell, for each of the next eight items, a literal from a copy of earlier output.
func expandPGLZ(image, packed []byte) []byte {
	const shortest, continued = 3, 18
	for f := fields(packed); len(f) > 0; {
		for kinds := int(f.byte()) | 1<<8; kinds > 1 && len(f) > 0; kinds >>= 1 {
			first := f.byte()
			if kinds&1 == 0 {
				image = append(image, first)
				continue
			}
			length, back := int(first&0x0f)+shortest, int(first>>4)<<8|int(f.byte())
			if length == continued {
				length += int(f.byte())
			}
			if back == 0 || back > len(image) || len(image)+length > largestImage {
				return nil
			}
			for range length {
				image = append(image, image[len(image)-back])
			}
		}
	}
	return image[:min(len(image), largestImage)]
}
