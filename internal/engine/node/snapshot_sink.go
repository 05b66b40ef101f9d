package node

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/pacer"
	"github.com/hollowmere/fairlog/internal/storage/record"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

const (
	// copiedRecordBytes is the size of the WAL records that hold copied appends.
	copiedRecordBytes = 64 << 10
	// copyStepBytes is the most that one appendsWrite adds to a WAL flush, which live entries wait for.
	copyStepBytes = 4 * copiedRecordBytes
)

// snapshotSink stores one log of a snapshot in this node's own WAL and indexes.
type snapshotSink struct {
	*incomingSnapshot
	logID uint64
}

func (s snapshotSink) SkipTo(start logstore.Boundary, done func(bool)) {
	if s.isActive() {
		s.group.node.store.Logs.Trim(s.logID, start.Offset)
	}
	done(s.isActive())
}

func (s snapshotSink) StoreAppends(data []byte, appends []record.Append, done func(bool)) {
	s.writeAppends(data, []copiedAppends{{s.logID, appends}}, done)
}

func (s snapshotSink) StoreKeys(page []byte, done func(bool)) {
	if !s.isActive() || s.group.node.store.Keys.Import(s.logID, page) != nil {
		done(false)
		return
	}
	s.waitForDisk(done)
}

// waitForDisk paces the copy by this node's own flushes and checkpoints.
func (s *incomingSnapshot) waitForDisk(done func(bool)) {
	n := s.group.node
	resume := func() { done(s.isActive()) }
	if n.store.Keys.NeedsFlush() {
		n.store.RequestCheckpoint(resume)
	} else {
		n.store.WAL.FlushAndNotify(resume)
	}
}

// copiedAppends is consecutive appends of a log. If they start above its end offset here, the source has trimmed those below.
type copiedAppends struct {
	logID   uint64
	appends []record.Append
}

// writeAppends stores logs, whose concatenated stored form is data. done is as in copySink.
func (s *incomingSnapshot) writeAppends(data []byte, logs []copiedAppends, done func(ok bool)) {
	(&appendsWrite{incomingSnapshot: s, unwritten: data, logs: logs, done: done}).scheduleStep()
}

// appendsWrite writes fetched appends to the WAL in steps of copyStepBytes, and then indexes them.
type appendsWrite struct {
	*incomingSnapshot
	unwritten []byte
	logs      []copiedAppends
	blocks    []wal.Location // The written bytes. All but the last have copiedRecordBytes.
	done      func(bool)
}

func (w *appendsWrite) scheduleStep() {
	w.group.node.store.GetPacer().Go(pacer.Read, min(len(w.unwritten), copyStepBytes), func() {}, w.writeStep)
}

func (w *appendsWrite) writeStep() {
	if !w.isActive() {
		w.done(false)
		return
	}
	n, isFirst := w.group.node, len(w.blocks) == 0
	step := w.unwritten[:min(len(w.unwritten), copyStepBytes)]
	w.unwritten = w.unwritten[len(step):]
	for block := range slices.Chunk(step, copiedRecordBytes) {
		location := n.appendRecord(nil, block, recordCopiedData)
		w.blocks = append(w.blocks, location.Slice(int(location.Length)-len(block), len(block)))
	}
	if isFirst {
		w.setWritePositions(append(w.writePositions, w.blocks[0].Position))
	}
	if len(w.unwritten) > 0 {
		n.store.WAL.FlushAndNotify(w.scheduleStep)
		return
	}
	w.indexAppends()
	w.setWritePositions(slices.DeleteFunc(w.writePositions, func(position uint64) bool { return position == w.blocks[0].Position }))
	w.waitForDisk(w.done)
}

// setWritePositions keeps checkpoints from reclaiming the segments of unfinished writes.
func (s *incomingSnapshot) setWritePositions(positions []uint64) {
	if s.writePositions, s.chunkPosition = positions, 0; len(positions) > 0 {
		s.chunkPosition = positions[0]
	}
}

func (w *appendsWrite) indexAppends() {
	g, logs := w.group, w.group.node.store.Logs
	var pieces []wal.Location
	position := 0
	for _, log := range w.logs {
		if _, isListed := g.copiedLogs[log.logID]; !isListed {
			g.copiedLogs[log.logID] = 0
		}
		if firstOffset := log.appends[0].FirstOffset; firstOffset > logs.GetEndOffset(log.logID) {
			logs.Trim(log.logID, firstOffset)
		}
		for index := range log.appends {
			pieces = pieces[:0]
			for end := position + log.appends[index].GetStoredSize(); position < end; {
				start := position % copiedRecordBytes
				size := min(end-position, copiedRecordBytes-start)
				pieces = append(pieces, w.blocks[position/copiedRecordBytes].Slice(start, size))
				position += size
			}
			logs.Add(log.logID, &log.appends[index], pieces)
		}
	}
}
