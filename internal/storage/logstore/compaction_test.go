package logstore

import (
	"testing"
	"time"
)

const testSegmentBytes = 64 << 10

// runRetention appends to every log once a second, and trims the logs from firstExpiringLog on to age.
func (h *harness) runRetention(duration, age time.Duration, firstExpiringLog int) {
	for logID := firstExpiringLog; logID < len(h.logs); logID++ {
		h.store.SetRetention(uint64(logID), age, 0)
	}
	for second := range int(duration / time.Second) {
		for logID := range h.logs {
			h.addAppend(logID, 1, 1000, 1)
			if logID >= firstExpiringLog {
				h.trimLog(logID, h.logs[logID].findBoundary(BoundaryLimit{CommitTime: h.loop.UnixNano() - int64(age)}).Offset)
			}
		}
		if h.loop.Advance(time.Second); second%3 == 0 {
			h.runCheckpoint()
		}
	}
}

func (h *harness) addRounds(roundCount int) {
	for round := range roundCount {
		for logID := range h.logs {
			h.addAppend(logID, 1, 1000, 1)
		}
		if round%10 == 9 {
			h.runCheckpoint()
		}
	}
}

func TestShortRetentionNeedsNoCompaction(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 20, 0)
	h.runRetention(12*time.Minute, 10*time.Second, 0)
	if actual := h.store.GetStats().CompactionWrittenBytes; actual != 0 {
		t.Errorf("compactionWrittenBytes = %d, expected 0", actual)
	}
	if actual, limit := h.getLiveSegmentCount(), 6; actual > limit {
		t.Errorf("liveSegmentCount = %d, expected at most %d", actual, limit)
	}
	h.verifyLogs()
}

func TestDataThatOutlivesTheSortHorizonIsCopiedOnce(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 8, 0)
	h.runRetention(15*time.Minute, 12*time.Minute, 0)
	storedBytes := uint64(len(h.logs)) * h.logs[0].end.Byte
	if actual := h.store.GetStats().CompactionWrittenBytes; actual < storedBytes*9/10 || actual > storedBytes*11/10 {
		t.Errorf("compactionWrittenBytes = %d, expected about %d", actual, storedBytes)
	}
	h.verifyLogs()
}

func TestByteRetentionPredictsExpiry(t *testing.T) {
	rules := policy{now: int64(time.Hour), compactionAge: defaultCompactionAge}
	live := &section{end: Boundary{Byte: 1000, PreviousCommitTime: int64(55 * time.Minute)}}
	for laterBytes, expected := range map[uint64]bool{0: false, 300: false, 400: true, 2000: true} {
		log := &logState{logBounds: logBounds{end: Boundary{Byte: 1000 + laterBytes}}, retentionBytes: 1000}
		if actual := rules.isExpiring(log, live, 10*time.Minute); actual != expected {
			t.Errorf("isExpiring after %d bytes in 5 minutes = %t, expected %t", laterBytes, actual, expected)
		}
	}
}

func TestUntrimmedLogDoesNotPinSegments(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 20, 0)
	h.runRetention(12*time.Minute, 10*time.Second, 1)
	if actual, limit := h.getLiveSegmentCount(), 16; actual > limit {
		t.Errorf("liveSegmentCount = %d, expected at most %d", actual, limit)
	}
	if actual, limit := h.store.GetStats().CompactedBytes, h.logs[0].end.Byte*5/4; actual > limit {
		t.Errorf("compactedBytes = %d, expected at most %d", actual, limit)
	}
	h.crashAndRestart()
	h.verifyLogs()
}

func TestLittleExpiringDataDoesNotPinSegments(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 20, 0)
	h.store.SetRetention(1, 9*time.Minute, 0)
	h.runRetention(8*time.Minute, 10*time.Second, 2)
	if actual, limit := h.getLiveSegmentCount(), 50; actual > limit {
		t.Errorf("liveSegmentCount = %d, expected at most %d", actual, limit)
	}
	h.verifyLogs()
}

// addUnsortedRounds is addRounds with a retention that keeps the appends in the WAL.
func (h *harness) addUnsortedRounds(roundCount int) {
	h.setRetention(time.Second)
	h.addRounds(roundCount)
}

func (h *harness) setRetention(age time.Duration) {
	for logID := range h.logs {
		h.store.SetRetention(uint64(logID), age, 0)
	}
}

func TestUnsortedDataIsCompactedUnlessTheDiskIsBusy(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 10, 0)
	h.addUnsortedRounds(300)
	h.runIdle(4 * time.Minute)
	if actual := h.store.GetStats().CompactedBytes; actual != 0 {
		t.Fatalf("compactedBytes of expiring data = %d, expected 0", actual)
	}
	h.setRetention(0)
	rules := h.store.makePolicy()
	rules.isDiskBusy = true
	if plan, found := newPlanner(rules, h.store.tables.current, h.store.snapshotLogs()).choosePlan(); found {
		t.Fatalf("plan on a busy disk = %+v, expected none", plan)
	}
	h.runIdle(15 * time.Second)
	if actual := h.getLiveSegmentCount(); actual != 0 {
		t.Errorf("liveSegmentCount = %d, expected 0", actual)
	}
	writtenBytes := h.store.GetStats().CompactionWrittenBytes
	if h.runIdle(time.Hour); h.store.GetStats().CompactionWrittenBytes != writtenBytes {
		t.Errorf("compactionWrittenBytes grew from %d to %d while idle", writtenBytes, h.store.GetStats().CompactionWrittenBytes)
	}
	h.verifyLogs()
}

func TestTrimsFreeCompactedFiles(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 10, 0)
	h.addRounds(600)
	h.runIdle(11 * time.Minute)
	for logID := 1; logID < len(h.logs); logID++ {
		h.dropLog(logID)
	}
	h.runIdle(time.Minute)
	if actual, limit := h.store.GetStats().CompactedBytes, h.logs[0].end.Byte*11/10; actual == 0 || actual > limit {
		t.Errorf("compactedBytes = %d, expected 1 to %d", actual, limit)
	}
	h.verifyLogs()
	h.trimLog(0, h.logs[0].end.Offset)
	if h.runIdle(time.Minute); len(h.listFiles()) > 0 {
		t.Errorf("files = %v, expected none", h.listFiles())
	}
}

func TestPrefixTrimFreesSegmentsOfMergedTable(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 10, 0)
	h.addUnsortedRounds(200)
	h.runIdle(2 * time.Minute)
	segmentCount := h.getLiveSegmentCount()
	for logID := range h.logs {
		h.trimLog(logID, 100)
	}
	h.runIdle(10 * time.Second)
	if actual, limit := h.getLiveSegmentCount(), segmentCount/2+1; actual > limit || h.store.GetStats().CompactedBytes > 0 {
		t.Errorf("liveSegmentCount = %d with %+v, expected at most %d and no compacted bytes", actual, h.store.GetStats(), limit)
	}
	h.verifyLogs()
}

func TestTableCountIsBounded(t *testing.T) {
	for _, test := range []struct {
		interval time.Duration
		limit    int
	}{{3 * time.Second, 64}, {20 * time.Millisecond, maxTableCount + 250}} {
		h := newHarness(t, 1, testSegmentBytes, 2, 0)
		for round := range 1500 {
			h.addAppend(round%2, 1, 2000, 1)
			h.runCheckpoint()
			h.loop.Advance(test.interval)
			if actual := h.store.GetStats().TableCount; actual > test.limit {
				t.Fatalf("tableCount with a checkpoint every %v = %d, expected at most %d", test.interval, actual, test.limit)
			}
		}
		h.verifyLogs()
	}
}
