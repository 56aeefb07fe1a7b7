package postgres

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

// This file mends faults of PostgreSQL's own recovery, in a stopped server's files.

// forgetPromotion clears the recovery point that a promotion leaves in the control file until its first checkpoint.
// The files are far ahead of that point. A standby would take them for consistent there, and panic over
// missing pages before it had read the records that removed them. With no point, it first replays all its WAL.
func (s *storage) forgetPromotion(c control) error {
	point, err := c.recovered()
	if err != nil || point.LSN == 0 || !c.ledLast() {
		return nil
	}
	return s.editControl(point.LSN, func(file []byte) { binary.NativeEndian.PutUint64(file[recoveryPointAt:], 0) })
}

// showTimeline takes the end of a settled server's log, before a rewind replaces its control file. Before 16, pg_rewind takes the
// last checkpoint's timeline for the server's. It then fails on a member that has had no checkpoint since the last promotion.
func (s *storage) showTimeline(end wal.Position) error {
	return s.editControl(end.LSN, func(file []byte) { binary.NativeEndian.PutUint32(file[checkpointTimelineAt:], uint32(end.Timeline)) })
}

// The offsets of checkPointCopy.ThisTimeLineID and minRecoveryPoint are the same in 15 to 18. That of the checksum, which ends the contents, is not.
const checkpointTimelineAt, recoveryPointAt = 48, 136

// editControl changes a control file that has this recovery point.
func (s *storage) editControl(point wal.LSN, edit func(file []byte)) error {
	const sector = 512
	file, err := s.root.ReadFile(controlFile)
	if err != nil {
		return err
	}
	order, table := binary.NativeEndian, crc32.MakeTable(crc32.Castagnoli)
	if len(file) < sector || wal.LSN(order.Uint64(file[recoveryPointAt:])) != point {
		return errors.New("the control file has an unknown layout")
	}
	for end := recoveryPointAt + 8; end < sector; end += 4 {
		if order.Uint32(file[end:]) == crc32.Checksum(file[:end], table) {
			edit(file)
			order.PutUint32(file[end:], crc32.Checksum(file[:end], table))
			return s.write(controlFile, string(file), true)
		}
	}
	return errors.New("the control file has no checksum")
}

// dropFutureStates removes the state files of transactions that began after the checkpoint where recovery
// starts, as after a rewind or a copy. PostgreSQL 17 and 18 mean to, but look under the wrong name. They then
// skip the PREPARE record, since its file exists, and the prepared transaction is lost.
func (s *storage) dropFutureStates(ctx context.Context, c control) error {
	const stateDir = dataDir + "/" + preparedDir
	files, err := s.list(stateDir)
	if err != nil || len(files) == 0 || s.Install.Version < 17 {
		return err
	}
	start, err := s.startingCheckpoint(ctx, c)
	if err != nil {
		return err
	}
	for _, file := range files {
		if xid, parseErr := strconv.ParseUint(file.Name(), 16, 64); parseErr == nil && xid >= start.nextXid {
			err = cmp.Or(err, s.root.Remove(stateDir+"/"+file.Name()))
		}
	}
	return cmp.Or(err, s.sync(stateDir))
}

// dropUnfinishedStates removes the state files that a checkpoint was writing when it was interrupted, if replay will
// meet their PREPARE records. PostgreSQL would die of reading them first.
func (s *storage) dropUnfinishedStates(c control) error {
	const stateDir = dataDir + "/" + preparedDir
	names, err := s.names(stateDir)
	unfinished := map[uint32]string{}
	for _, name := range names {
		xid, parseErr := strconv.ParseUint(name, 16, 64)
		state, readErr := s.root.ReadFile(stateDir + "/" + name)
		if damage.IsHardship(readErr) {
			return readErr
		} else if parseErr == nil && readErr == nil && !damage.IsWholeState(state) {
			unfinished[uint32(xid)] = name
		}
	}
	if len(unfinished) == 0 {
		return err
	}
	scanErr := s.scanReplay(c, func(r *wal.Record) {
		if name, is := unfinished[r.Xid]; is && r.Prepares() {
			err = cmp.Or(err, s.root.Remove(stateDir+"/"+name))
		}
	})
	if damage.IsHardship(scanErr) {
		return scanErr
	}
	return cmp.Or(err, s.sync(stateDir))
}

// syncMaps syncs the visibility maps of a standby that was shut down, which PostgreSQL may not have done. Replay
// writes other pages again, but passes over a bit that is clear already, so no later restartpoint would sync it.
func (s *storage) syncMaps(c control) error {
	if !c.stoppedAsStandby() {
		return nil // after a crash, PostgreSQL syncs all files itself
	}
	dirs, err := s.data().RelationDirs()
	for _, dir := range dirs {
		names, listErr := s.names(path.Join(dataDir, dir))
		err = cmp.Or(err, listErr)
		for _, name := range names {
			if !strings.Contains(name, visibilityMap) {
				continue
			}
			// PostgreSQL reports a file that it may not open.
			if syncErr := s.sync(path.Join(dataDir, dir, name)); !errors.Is(syncErr, fs.ErrPermission) {
				err = cmp.Or(err, syncErr)
			}
		}
	}
	return err
}

var (
	labelledCheckpoint = regexp.MustCompile(`(?s)\(file ([0-9A-F]{8}).*?CHECKPOINT LOCATION: (\S+)`)
	checkpointXids     = regexp.MustCompile(`; xid (\d+:\d+);.* oldest running xid (\d+);`)
)

// checkpoint is what one says of transactions.
type checkpoint struct {
	nextXid uint64
	// oldestRunning is zero in a checkpoint at a shutdown.
	oldestRunning uint32
}

// startingCheckpoint returns the one where recovery will start. After a copy or a rewind, that is not the control file's.
func (s *storage) startingCheckpoint(ctx context.Context, c control) (checkpoint, error) {
	label, err := s.root.ReadFile(labelFile)
	if errors.Is(err, fs.ErrNotExist) {
		return parseCheckpoint(c["Latest checkpoint's NextXID"], c["Latest checkpoint's oldestActiveXID"])
	}
	place := labelledCheckpoint.FindStringSubmatch(string(label))
	if place == nil {
		return checkpoint{}, errors.Join(fmt.Errorf("%w: its backup label names no checkpoint", ErrDamaged), err)
	}
	timeline, _ := strconv.ParseUint(place[1], 16, 32)
	at, _ := wal.ParseLSN(place[2])
	// Given only the directory, pg_waldump would trip over an empty segment that a rewind has left.
	args := []string{"--start=" + place[2], "--limit=1", inherited + segmentFile(timeline, at)}
	if next := segmentFile(timeline, at+wal.SegmentSize); s.exists(next) {
		args = append(args, inherited+next) // the record may end there
	}
	record, err := s.run(ctx, "pg_waldump", args...)
	xids := checkpointXids.FindStringSubmatch(record)
	if xids == nil {
		return checkpoint{}, cmp.Or(ctx.Err(), errors.Join(fmt.Errorf("%w: its WAL lacks the checkpoint at %s", ErrDamaged, place[2]), err))
	}
	return parseCheckpoint(xids[1], xids[2])
}

func parseCheckpoint(nextXid, oldestRunning string) (c checkpoint, err error) {
	var epoch uint64
	_, err = fmt.Sscanf(nextXid+" "+oldestRunning, "%d:%d %d", &epoch, &c.nextXid, &c.oldestRunning)
	c.nextXid |= epoch << 32
	return c, err
}
