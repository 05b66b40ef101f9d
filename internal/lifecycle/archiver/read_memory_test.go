package archiver

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/platform/eventloop"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// putBlock returns an archive that has one block, with an append of one record.
func putBlock(t *testing.T, recordBytes int) (*archive.Archive, archive.Block) {
	records := [][]byte{make([]byte, recordBytes)}
	digest, bodyBytes := record.DigestRecords(records)
	stored := record.Append{CommitTime: 1, Digest: digest, RecordCount: 1, BodyBytes: uint32(bodyBytes)}
	bucket, builder, part := new(objectstore.Memory), new(archive.Builder), new(archivepb.Part)
	a, createErr := archive.Open(bucket, "id", 1), archive.Create(bucket, "id")
	_, addErr := builder.AddAppends(part, logstore.Boundary{}, record.EncodeBody(stored.EncodeEnvelope(nil), records))
	builder.FlushAppends(part)
	if _, err := a.PutObject(builder, &archivepb.Manifest{Name: "object"}); err != nil || createErr != nil || addErr != nil {
		t.Fatal(err, createErr, addErr)
	}
	return a, archive.Block{Block: part.AppendBlocks[0], ObjectName: "object"}
}

// All blocks are requested before the first arrives.
func TestBlocksOfConcurrentReadsStayWithinTheMemoryOfTheNode(t *testing.T) {
	const tenantCount, memoryBytes = 16, 2 << 20
	for _, test := range []struct{ shardCount, recordBytes, maxCount int }{{1, 512 << 10, 4}, {1, 3 << 20, 1}, {8, 3 << 20, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			a, block := putBlock(t, test.recordBytes)
			loop, answeredCount, downloadCount, peakCount := eventloop.NewManual(), 0, 0, 0
			var services []*Service
			config := Config{Loop: loop, Options: Options{MemoryBytes: memoryBytes, AwaitDownload: func(uint64, int) {
				downloadCount++
				count := downloadCount - answeredCount
				for _, s := range services {
					for _, r := range s.reads.readers {
						if len(r.requests) == 0 && slices.ContainsFunc(r.blocks, isLoaded) {
							count++
						}
					}
				}
				peakCount = max(peakCount, count)
			}}}
			for range test.shardCount {
				s := NewService(config)
				s.archive, s.readDivisor, services = a, test.shardCount, append(services, s)
				config.First = services[0]
			}
			for index := range tenantCount {
				r := services[index%test.shardCount].getReader(new(groupstate.Log))
				r.requests = []*readRequest{{done: func(_ *reader, loaded *cachedBlock, err error) {
					if answeredCount++; err != nil || len(loaded.appends) != 1 {
						t.Errorf("%d appends and error %v, expected one append", len(loaded.appends), err)
					}
				}}}
				r.awaitBlock(r.requests[0], r.loadBlock(block))
			}
			loop.RunUntilIdle()
			if maxCount := test.maxCount + 1; answeredCount != tenantCount || peakCount > maxCount { // One can await its answer.
				t.Errorf("%d answers and up to %d blocks in memory, expected %d and at most %d", answeredCount, peakCount, tenantCount, maxCount)
			}
		})
	}
}

// The downloads of one shard can hold the budget for longer than readTimeout.
func TestReadThatTimesOutBehindAnotherShardsDownloadsRefusesNoOtherRead(t *testing.T) {
	const memoryBytes = 2 << 20
	for _, isBucketSilent := range []bool{false, true} {
		a, block := putBlock(t, 3<<20)
		loop := eventloop.NewManual()
		config := Config{Loop: loop, Options: Options{MemoryBytes: memoryBytes}}
		config.First = NewService(config)
		waiting := NewService(config)
		waiting.archive = a
		waiting.largeDownloadBudget.Reserve(loop, memoryBytes, func() {})
		var readErr error
		r := waiting.getReader(new(groupstate.Log))
		r.requests = []*readRequest{{deadline: readTimeout, done: func(_ *reader, _ *cachedBlock, err error) { readErr = err }}}
		r.awaitBlock(r.requests[0], r.loadBlock(block))
		loop.Advance(readTimeout - time.Second)
		if !isBucketSilent {
			var small archive.Block
			config.First.archive, small = putBlock(t, 10)
			config.First.getReader(new(groupstate.Log)).loadBlock(small)
		}
		loop.Advance(time.Second)
		waiting.expireReaders(loop.Now())
		loop.RunUntilIdle()
		if isAdmitted := waiting.reads.admitRead(loop.Now()); !errors.Is(readErr, errTimeout) || isAdmitted == isBucketSilent {
			t.Errorf("isBucketSilent=%t: error = %v and isAdmitted=%t, expected a timeout and %t", isBucketSilent, readErr, isAdmitted, !isBucketSilent)
		}
	}
}
