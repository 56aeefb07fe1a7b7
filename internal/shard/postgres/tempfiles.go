package postgres

import (
	"fmt"
	"syscall"
)

// A statement's temporary files must not fill the disk, which would end the term, and then the next member's.
// PostgreSQL's limit is for each process, and a parallel statement has three.
const (
	tempLimitSetting = "temp_file_limit"
	tempShare        = 4
	minTempLimitMB   = 16
)

// defaultTempLimitMB returns the limit that suits a disk with so many bytes free.
func defaultTempLimitMB(free uint64) int {
	const mostThatPostgresTakes = 1<<21 - 1
	return int(min(max(free>>20/tempShare, minTempLimitMB), mostThatPostgresTakes))
}

// FitTempLimit renews a primary's default limit on temporary files, if the free space has changed by over a quarter.
// It must not be called beside another change of the configuration.
func (s *Server) FitTempLimit() error {
	if _, chosen := s.settings[tempLimitSetting]; chosen {
		return nil
	}
	free, err := s.FreeBytes()
	if err != nil {
		return err
	}
	var was int
	if _, err := fmt.Sscanf(s.configured[tempLimitSetting], "%dMB", &was); err != nil {
		return err
	}
	limit := defaultTempLimitMB(free)
	if max(limit-was, was-limit) <= was/4 {
		return nil
	}
	if err := s.configure(s.configured, map[string]string{tempLimitSetting: fmt.Sprint(limit, "MB")}); err != nil {
		return err
	}
	return s.latest.Load().Signal(syscall.SIGHUP)
}
