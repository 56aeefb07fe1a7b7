package alarm

import (
	"testing"
	"time"
)

func TestAlarmRingsAtTheTimeLastSet(t *testing.T) {
	a, err := New()
	if err != nil {
		t.Fatal(err)
	}
	a.Set(Now() - time.Millisecond)
	if !a.Wait() {
		t.Fatal("a past time did not ring")
	}
	at := Now() + 30*time.Millisecond
	a.Set(Now())
	a.Set(at)
	if !a.Wait() || Now() < at {
		t.Fatal("it rang at a time that was replaced")
	}
	time.AfterFunc(time.Millisecond, a.Close)
	if a.Wait() {
		t.Fatal("it rang twice")
	}
}

func TestPulsesAreAPeriodApart(t *testing.T) {
	start := Now()
	<-Pulse()
	<-Pulse()
	if took := Now() - start; took < Period {
		t.Fatalf("two pulses in %v", took)
	}
}
