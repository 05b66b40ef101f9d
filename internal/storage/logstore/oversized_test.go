package logstore

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

func (h *harness) getLargestDataFileBytes() (largestBytes int64) {
	for _, name := range h.listFiles() {
		if sizeBytes, _ := vfs.GetFileSize(h.fs, indexDirectory+"/"+name); strings.HasSuffix(name, ".data") {
			largestBytes = max(largestBytes, sizeBytes)
		}
	}
	return largestBytes
}

// extendModel adds an append of one record to the model alone.
func (h *harness) extendModel(logID, recordBytes int) (record.Append, modelAppend) {
	log, records := &h.logs[logID], [][]byte{bytes.Repeat([]byte{byte(1 + logID)}, recordBytes)}
	digest, bodyBytes := record.DigestRecords(records)
	added := record.Append{
		CommitTime: h.loop.UnixNano(), Digest: digest, FirstOffset: log.end.Offset, FirstByte: log.end.Byte, RecordCount: 1, BodyBytes: uint32(bodyBytes),
	}
	stored := record.EncodeBody(added.EncodeEnvelope(nil), records)
	expected := modelAppend{log.end, Boundary{added.GetEndOffset(), log.end.Byte + uint64(len(stored)), added.CommitTime}, stored, 1}
	log.appends, log.end = append(slices.Clip(log.appends), expected), expected.end
	return added, expected
}

func TestRunOfStagedUploadsIsSplitIntoBoundedDataFiles(t *testing.T) {
	const logCount, recordBytes, envelopeBytes = 400, testSegmentBytes / 4, 20
	h := newHarness(t, 1, testSegmentBytes, logCount, 0)
	var commits []func()
	for logID := range logCount {
		added, expected := h.extendModel(logID, recordBytes)
		chunk := h.wal.Append(nil, expected.stored[envelopeBytes:])
		commits = append(commits, func() {
			h.store.Add(uint64(logID), &added, []wal.Location{h.wal.Append(nil, expected.stored[:envelopeBytes]), chunk})
		})
		h.wal.Flush()
		h.loop.Advance(time.Millisecond)
	}
	for _, commit := range commits {
		commit()
	}
	h.wal.Flush()
	h.runIdle(2 * time.Minute)
	if actual, limit := h.getLargestDataFileBytes(), int64((maxWindowCount+1)*testSegmentBytes); actual == 0 || actual > limit {
		t.Errorf("largest data file = %d bytes, expected 1 to %d", actual, limit)
	}
	h.crashAndRestart()
	h.verifyLogs()
}

func TestDataWriterRefusesALocationThatItCannotEncode(t *testing.T) {
	h := newHarness(t, 1, testSegmentBytes, 1, 0)
	writer := h.store.newDataWriter()
	lastOffset := maxDataFileBytes - len(dataFileHeader) - 100
	if _, err := writer.locateAppend(lastOffset, 100); err != nil {
		t.Errorf("an append that ends at the limit: %v", err)
	}
	if piece, err := writer.locateAppend(lastOffset, 101); err == nil {
		t.Errorf("an append that ends above the limit is at %+v, expected an error", piece)
	}
	writer.dataFileNumber = maxDataFileNumber + 1
	if piece, err := writer.locateAppend(0, 1); err == nil {
		t.Errorf("an append in file %d is at %+v, expected an error", writer.dataFileNumber, piece)
	}
}

// installLegacyTable writes a sparse data file and its table as release 77f9a9b did. Log firstLogID+i gets
// three appends from fileOffsets[i] on. All logs' appends have the same boundaries.
func (h *harness) installLegacyTable(firstLogID int, fileOffsets ...uint64) *table {
	s, writer := h.store, h.store.newDataWriter()
	file, err := h.fs.Open(s.directory.getPath(writer.data.name), vfs.Create)
	h.requireNoError(err)
	_, err = file.WriteAt([]byte(dataFileHeader), 0)
	h.requireNoError(err)
	var endOffset uint64
	for index, fileOffset := range fileOffsets {
		log, entries := s.getOrCreateLog(uint64(firstLogID+index)), &blockList{}
		for range 3 {
			_, added := h.extendModel(firstLogID+index, 5000)
			_, err = file.WriteAt(added.stored, int64(fileOffset))
			h.requireNoError(err)
			piece := wal.Location{Position: compactedFlag | writer.dataFileNumber<<dataOffsetBits | fileOffset, Length: uint32(len(added.stored))}
			entries.addEntry(&entry{added.start, added.end, []wal.Location{piece}})
			log.end, fileOffset = added.end, fileOffset+uint64(len(added.stored))
		}
		writer.index.inputs, endOffset = append(writer.index.inputs, tableInput{incarnation: log.incarnation, copied: entries}), vfs.AlignUp(fileOffset)
	}
	h.requireNoError(file.Allocate(int64(endOffset)))
	h.requireNoError(file.Sync())
	writer.index.output.dataFiles = []dataFile{{writer.dataFileNumber, endOffset}}
	h.installTable(writer.index)
	return writer.index.output
}

// installTable writes the table of writer, which replaces its sources.
func (h *harness) installTable(writer *tableWriter) {
	for isDone := false; !isDone; {
		var err error
		isDone, err = writer.runStep()
		h.requireNoError(err)
	}
	h.store.replaceTables(&h.store.tables.current, append(excludeTables(h.store.tables.current, writer.sourceTables), writer.output))
}

// newOversizedHarness returns a store whose durable manifest has a data file of over 4 GiB with fileNumber, and a
// small one after it. Log 2 starts exactly 2 GiB after log 0, and an append of log 1 spans offset 2^31.
func newOversizedHarness(t *testing.T, seed, fileNumber uint64, isMerged bool) *harness {
	h := newHarness(t, seed, testSegmentBytes, 7, 0)
	h.store.counters.dataFileNumber = fileNumber - 1
	sources := []*table{h.installLegacyTable(0, 20_000, 1<<31-7000, 1<<31+20_000, 1<<31+50_000, 1<<32+8), h.installLegacyTable(5, 8, 45_000)}
	if isMerged {
		h.installTable(h.store.newTableWriter(sources, makeInputs(maintenancePlan{end: 2}, sources, h.store.snapshotLogs())))
	}
	h.runCheckpoint()
	return h
}

func TestOpenRecoversTheAppendsOfAnOversizedDataFile(t *testing.T) {
	for _, fileNumber := range []uint64{3, 4, 5, 6} {
		for _, isMerged := range []bool{false, true} {
			t.Run(fmt.Sprintf("file=%d,merged=%t", fileNumber, isMerged), func(t *testing.T) {
				h := newOversizedHarness(t, fileNumber, fileNumber, isMerged)
				h.crashAndRestart()
				h.verifyLogs()
				h.crashAndRestart() // Before the checkpoint that lists the new files.
				h.verifyLogs()
				h.dropLog(3)
				h.runCheckpoint()
				h.store.StartErasure(0)
				h.runIdle(time.Minute)
				if !h.store.IsErased() || h.getLargestDataFileBytes() > 1<<20 {
					t.Errorf("IsErased = %t and files = %v, expected an erasure and no oversized file", h.store.IsErased(), h.listFiles())
				}
				h.crashAndRestart()
				h.verifyLogs()
			})
		}
	}
}

func TestRewriteOfAnOversizedDataFileSurvivesAFailureAtEachOperation(t *testing.T) {
	for failingIndex, isComplete := 0, false; !isComplete; failingIndex++ {
		h := newOversizedHarness(t, uint64(failingIndex), 4, true)
		h.fs.Crash()
		remainingCount := failingIndex
		h.fs.SetHook(func(_ vfs.Operation, path string) error {
			if strings.HasPrefix(path, indexDirectory) {
				if remainingCount--; remainingCount < 0 {
					return errClosed
				}
			}
			return nil
		})
		isComplete = h.openStore() == nil
		h.fs.SetHook(nil)
		h.crashAndRestart()
		h.verifyLogs()
	}
}
