package feed

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
)

func silentFor(d, limit time.Duration) *silence {
	s := &silence{limit: limit}
	s.since.Store(int64(alarm.Now() - d))
	return s
}

func TestSilenceIsCountedOnTheClockOfLeases(t *testing.T) {
	s := silentFor(45*time.Minute, time.Hour)
	if !s.isHalfOver() || s.isOver() {
		t.Error("three quarters of the limit are not between a half and all of it")
	}
	if s.end(); s.isHalfOver() || time.Duration(s.since.Load()) > alarm.Now() {
		t.Error("a message has not ended the silence at the present time")
	}
}

func TestSilenceHasNoLimitAtZeroOrWhileSuspended(t *testing.T) {
	if s := silentFor(time.Hour, 0); s.isHalfOver() || s.isOver() {
		t.Error("zero is a limit")
	}
	s := silentFor(time.Hour, time.Minute)
	resume := s.suspend()
	if s.isOver() {
		t.Error("it ends while the consumer cannot be asked")
	}
	if resume(); !s.isOver() {
		t.Error("the time before does not count")
	}
}
