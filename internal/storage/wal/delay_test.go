package wal

import (
	"testing"
	"time"
)

func TestDelayFollowsTheOldestRecordAndAnIdleSlowDisk(t *testing.T) {
	f := newFixture(t, 1, 1<<20)
	f.commitRecords(20, 100)
	f.loop.SyncTime = 150 * time.Millisecond
	f.appendRecord(100)
	f.Flush()
	expectDelay := func(elapsed, expected time.Duration) {
		f.loop.Advance(elapsed)
		if actual := f.GetDelay().Truncate(time.Millisecond); actual != expected {
			t.Fatalf("GetDelay at %v = %v, expected %v", f.loop.Now(), actual, expected)
		}
	}
	expectDelay(10*time.Millisecond, 10*time.Millisecond)
	expectDelay(5*time.Second, f.loop.SyncTime)
	f.loop.SyncTime = 0
	expectDelay(time.Second, 0)
}
