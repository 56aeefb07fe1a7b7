package postgres

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"path"
	"regexp"
)

// PostgreSQL changes the pages of its visibility and free space maps without logging an image, so replay does not mend one that a
// loss of power has torn. It reads such a page as zeros, which is always right, but leaves it on the disk. There every
// reading and every base backup would take it for damage, and on all members at once. So the node writes those zeros.

var mapFile = regexp.MustCompile(`^\d+_(vm|fsm)(\.\d+)?$`)

// mendMaps takes a stopped server. It looks once in the node's life, and after a copy or a rewind, which read beside writes.
func (s *Server) mendMaps(ctx context.Context, hasChecksums bool) error {
	if s.mapsMended && !s.exists(labelFile) {
		return nil
	}
	databases, err := s.names(dataDir + "/base")
	if isHardship(err) {
		return err
	}
	dirs := []string{dataDir + "/global"}
	for _, database := range databases {
		dirs = append(dirs, dataDir+"/base/"+database)
	}
	pages := make([]byte, chunkPages*pageSize)
	// What else is wrong with a file, PostgreSQL will say.
	for _, dir := range dirs {
		names, err := s.names(dir)
		for _, name := range names {
			if mapFile.MatchString(name) && !isHardship(err) && ctx.Err() == nil {
				err = s.mendMap(path.Join(dir, name), pages, hasChecksums)
			}
		}
		if isHardship(err) {
			return err
		}
	}
	s.mapsMended = ctx.Err() == nil
	return ctx.Err()
}

// mendMap does not sync, since the next loss of power brings the next look.
func (s *Server) mendMap(name string, buffer []byte, hasChecksums bool) error {
	file, err := s.root.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for page := 0; err == nil; {
		var n int
		n, err = file.ReadAt(buffer, int64(page)*pageSize)
		for rest := buffer[:n]; len(rest) >= pageSize; rest, page = rest[pageSize:], page+1 {
			if isReadable(rest[:pageSize], uint32(firstBlock(name)+page), hasChecksums) {
				continue
			}
			slog.Info("clearing a torn page of a map, which vacuum fills again", "file", name, "page", page)
			if _, err := file.WriteAt(zeroPage[:], int64(page)*pageSize); err != nil {
				return err
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}
