package archive

import (
	"errors"
	"io"
	"io/fs"
	"slices"
)

// An estimate compresses about this many pieces of this size, evenly spread over the data.
const samples, sampleSize = 256, 64 << 10

// notBackedUp are the large directories whose files a base backup leaves out.
var notBackedUp = []string{"pg_wal", "pgsql_tmp", "pg_dynshmem"}

// EstimateBase tells roughly how many bytes a base backup of a running server's data directory will take.
func EstimateBase(data fs.FS) (int64, error) {
	files, total, err := measure(data)
	if err != nil {
		return 0, err
	}
	// Each sample stands for one stride.
	stride, estimate, offset := max(total/samples, sampleSize), 0.0, int64(0)
	for _, file := range files {
		for ; offset < file.size; offset += stride {
			estimate += float64(stride) * compressedShare(data, file.name, offset-offset%sampleSize)
		}
		offset -= file.size
	}
	return int64(estimate), nil
}

type sizedFile struct {
	name string
	size int64
}

func measure(data fs.FS) (files []sizedFile, total int64, err error) {
	err = fs.WalkDir(data, ".", func(name string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		switch {
		case errors.Is(err, fs.ErrNotExist): // it was dropped meanwhile
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains(notBackedUp, entry.Name()):
			return fs.SkipDir
		case entry.Type().IsRegular():
			files, total = append(files, sizedFile{name, info.Size()}), total+info.Size()
		}
		return nil
	})
	return files, total, err
}

// compressedShare is zero for a piece that has gone. An unreadable one is for the backup itself to report.
func compressedShare(data fs.FS, name string, offset int64) float64 {
	file, err := data.Open(name)
	if err != nil {
		return 0
	}
	defer file.Close()
	piece, _ := io.ReadAll(io.NewSectionReader(file.(io.ReaderAt), offset, sampleSize))
	if len(piece) == 0 {
		return 0
	}
	return float64(len(encoder().EncodeAll(piece, nil))) / float64(len(piece))
}
