package pgwire

import "io"

// ReadAt returns, in new memory, the whole messages that lie within size bytes of offset, and at least one.
func ReadAt(source io.ReaderAt, offset int64, size int) ([]byte, error) {
	return ReadInto(make([]byte, max(size, HeaderSize)), source, offset)
}

// ReadInto is ReadAt for the size of b, which it uses unless the first message is larger.
func ReadInto(b []byte, source io.ReaderAt, offset int64) ([]byte, error) {
	n, err := source.ReadAt(b, offset)
	if n < HeaderSize {
		return nil, err
	}
	if first := Size(b); first > n {
		b = make([]byte, first)
		if n, err = source.ReadAt(b, offset); n < first {
			return nil, err
		}
	}
	rest := b[:n]
	for m, after := Cut(rest); m != nil; m, after = Cut(rest) {
		rest = after
	}
	return b[:n-len(rest)], nil
}
