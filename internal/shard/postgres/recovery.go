package postgres

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"regexp"
	"strconv"

	"github.com/sluicedb/sluice/internal/shard/wal"
)

// This file mends two faults of PostgreSQL's own recovery, in a stopped server's files.

// forgetPromotion clears the recovery point that a promotion leaves in the control file until its first checkpoint.
// The files are far ahead of that point. A standby would take them for consistent there, and panic over
// missing pages before it had read the records that removed them. With no point, it first replays all its WAL.
func (s *Server) forgetPromotion(c control) error {
	point, err := c.recovered()
	state := c["Database cluster state"]
	if err != nil || point.LSN == 0 || state != "in production" && state != "shutting down" {
		return nil
	}
	file, err := s.root.ReadFile(controlFile)
	if err != nil {
		return err
	}
	if err := clearRecoveryPoint(file, point.LSN); err != nil {
		return err
	}
	return s.write(controlFile, string(file), true)
}

func clearRecoveryPoint(file []byte, point wal.LSN) error {
	// The offset of minRecoveryPoint is the same in 15 to 18. That of the checksum, which ends the contents, is not.
	const offset, sector = 136, 512
	order, table := binary.NativeEndian, crc32.MakeTable(crc32.Castagnoli)
	if len(file) < sector || wal.LSN(order.Uint64(file[offset:])) != point {
		return errors.New("the control file has an unknown layout")
	}
	for end := offset + 8; end < sector; end += 4 {
		if order.Uint32(file[end:]) == crc32.Checksum(file[:end], table) {
			order.PutUint64(file[offset:], 0)
			order.PutUint32(file[end:], crc32.Checksum(file[:end], table))
			return nil
		}
	}
	return errors.New("the control file has no checksum")
}

// dropFutureStates removes the state files of transactions that began after the checkpoint where recovery
// starts, as after a rewind or a copy. PostgreSQL 17 and 18 mean to, but look under the wrong name. They then
// skip the PREPARE record, since its file exists, and the prepared transaction is lost.
func (s *Server) dropFutureStates(ctx context.Context, c control) error {
	const stateDir = dataDir + "/pg_twophase"
	files, err := s.list(stateDir)
	if err != nil || len(files) == 0 || s.Install.Version < 17 {
		return err
	}
	next, err := s.startingXid(ctx, c)
	if err != nil {
		return err
	}
	for _, file := range files {
		if xid, parseErr := strconv.ParseUint(file.Name(), 16, 64); parseErr == nil && xid >= next {
			err = cmp.Or(err, s.root.Remove(stateDir+"/"+file.Name()))
		}
	}
	return cmp.Or(err, s.syncDir(stateDir))
}

var (
	labelledCheckpoint = regexp.MustCompile(`(?s)\(file ([0-9A-F]{8}).*?CHECKPOINT LOCATION: (\S+)`)
	checkpointXid      = regexp.MustCompile(`; xid (\d+:\d+);`)
)

// startingXid returns the next xid as of the checkpoint where recovery will start.
func (s *Server) startingXid(ctx context.Context, c control) (uint64, error) {
	label, err := s.root.ReadFile(dataDir + "/backup_label")
	if errors.Is(err, fs.ErrNotExist) {
		return parseFullXid(c["Latest checkpoint's NextXID"])
	}
	checkpoint := labelledCheckpoint.FindStringSubmatch(string(label))
	if checkpoint == nil {
		return 0, errors.Join(fmt.Errorf("%w: its backup label names no checkpoint", ErrDamaged), err)
	}
	record, err := s.run(ctx, "pg_waldump", "--path="+inherited+walDir, "--timeline=0x"+checkpoint[1], "--start="+checkpoint[2], "--limit=1")
	xid := checkpointXid.FindStringSubmatch(record)
	if xid == nil {
		return 0, cmp.Or(ctx.Err(), errors.Join(fmt.Errorf("%w: its WAL lacks the checkpoint at %s", ErrDamaged, checkpoint[2]), err))
	}
	return parseFullXid(xid[1])
}

func parseFullXid(text string) (uint64, error) {
	var epoch, xid uint64
	_, err := fmt.Sscanf(text, "%d:%d", &epoch, &xid)
	return epoch<<32 | xid, err
}
