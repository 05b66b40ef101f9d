package groupstate

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

const testTime = int64(1_800_000_000 * time.Second)

// newTestState returns a group whose logs have an hour of appends, and with hasArchive have been uploaded.
func newTestState(logCount int, hasArchive bool) *State {
	s, random := New(), rand.New(rand.NewPCG(1, 2))
	s.Elapsed = testTime
	for range logCount {
		log := &Log{TenantID: random.Uint64N(1 << 20), EndOffset: random.Uint64N(1 << 24), EndByte: random.Uint64N(1 << 34)}
		s.AdvanceTime(log, testTime-random.Int64N(int64(time.Hour)))
		if hasArchive {
			progress := Progress{End: logstore.Boundary{Offset: log.EndOffset, Byte: log.EndByte, PreviousCommitTime: log.LastTime}, KeyTime: log.LastTime}
			log.Archive = &Archive{Head: SegmentID{1, 20, 3, random.Uint64()}, Chained: progress, Uploaded: progress, FenceTime: log.LastTime}
		}
		s.Logs[random.Uint64N(1<<28)] = log
	}
	return s
}

func TestStateKeepsItsOwnFieldsInEachEncoding(t *testing.T) {
	expected := newTestState(3, true)
	expected.minCorrectableElapsed = expected.Elapsed
	applyBatch(expected, 2, 100, Batch(nil).RequireMetadata(4).RecordDeletion(5).RequireMetadata(6).
		StageChunk(1, []byte("a")).StageChunk(2, []byte("bb")).StageChunk(1, []byte("ccc")))
	for _, formatVersion := range []uint32{3, 4} {
		if actual, err := Decode(expected.EncodeForPeer(formatVersion)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("state in format version %d = %+v, error = %v, expected %+v", formatVersion, actual, err, expected)
		}
	}
}

func TestFormat3DecodersRefuseMessages(t *testing.T) {
	state := newTestState(1, true)
	description, _ := new(Log).Encode(DescriptorFormatVersion)
	_, logErr := decodeFormat3Log(description, nil)
	for index, err := range []error{
		logErr, New().decodeFormat3(state.Encode()),
		RetainedLogs{}.decodeFormat3(RetainedLogs{}.Encode()), RetainedLogs{}.decodeFormat3Activated(RetainedLogs{}.Encode()),
	} {
		if err == nil {
			t.Errorf("decoder %d has accepted a message", index)
		}
	}
}

func TestActivatedLogsKeepTheirStarts(t *testing.T) {
	logs := RetainedLogs{7: {Log: Log{Start: logstore.Boundary{Offset: 1, Byte: 2, PreviousCommitTime: 3}}}, 8: {}}
	for _, formatVersion := range []uint32{3, 4} {
		actual := RetainedLogs{}
		if err := actual.DecodeActivated(logs.EncodeActivated(formatVersion)); err != nil || !reflect.DeepEqual(actual, logs) {
			t.Errorf("logs in format version %d = %+v, error = %v, expected %+v", formatVersion, actual, err, logs)
		}
	}
}

func FuzzDecodeLog(f *testing.F) {
	for _, log := range newTestState(1, true).Logs {
		log.KeyHasher, log.Timeline.Cuts = &keyindex.TenantHasher{TenantID: 1}, TimeCuts{{1, 2}}
		for _, formatVersion := range []uint32{3, 4} {
			description, ages := log.Encode(formatVersion)
			f.Add(description, ages)
			f.Add(RetainedLogs{1: {Log: *log}}.EncodeForPeer(formatVersion), ages)
		}
	}
	f.Fuzz(func(t *testing.T, description, ages []byte) {
		_, _ = RetainedLogs{}.Decode(description), RetainedLogs{}.DecodeActivated(description) // Must not panic.
		expected, err := DecodeLog(description, ages)
		if err != nil {
			return
		}
		if actual, err := DecodeLog(expected.Encode(DescriptorFormatVersion)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("log after encoding = %+v, error = %v, expected %+v", actual, err, expected)
		}
	})
}

// BenchmarkCheckpoint encodes and decodes 100,000 logs in 64 groups.
func BenchmarkCheckpoint(b *testing.B) {
	const groupCount = 64
	for _, hasArchive := range []bool{false, true} {
		var states []*State
		for range groupCount {
			states = append(states, newTestState(100_000/groupCount, hasArchive))
		}
		for _, formatVersion := range []uint32{3, 4} {
			encoded := states[0].EncodeForPeer(formatVersion)
			b.Run(fmt.Sprintf("encode/archive=%t/format=%d", hasArchive, formatVersion), func(b *testing.B) {
				for b.Loop() {
					for _, state := range states {
						state.EncodeForPeer(formatVersion)
					}
				}
				b.ReportMetric(float64(len(encoded))/float64(len(states[0].Logs)), "bytes/log")
			})
			b.Run(fmt.Sprintf("decode/archive=%t/format=%d", hasArchive, formatVersion), func(b *testing.B) {
				for b.Loop() {
					for range groupCount {
						if _, err := Decode(encoded); err != nil {
							b.Fatal(err)
						}
					}
				}
			})
		}
	}
}
