package logcopy

import (
	"errors"

	"github.com/hollowmere/fairlog/internal/storage/logstore"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// pageWriter writes fetched appends to data files, one page at a time.
type pageWriter struct {
	snapshot  *incomingSnapshot
	ingestion *logstore.Ingestion // Has the pages since the last commit, or is nil.
}

// writePage calls done in a later event, with false if the snapshot cannot continue.
func (w *pageWriter) writePage(written page, done func(ok bool)) {
	g := w.snapshot.group
	if w.ingestion == nil {
		w.ingestion = g.Store.Logs.NewIngestion()
	}
	for _, part := range written.parts {
		g.listCopiedLog(part.LogID)
	}
	w.ingestion.Write(written.data, written.parts, func(err error) {
		if err != nil || w.ingestion.IsFull() || !w.snapshot.canContinue() {
			w.commitPages(done)
		} else {
			done(true)
		}
	})
}

// commitPages adds the written pages to their logs, unless the snapshot has been abandoned.
func (w *pageWriter) commitPages(done func(ok bool)) {
	s, ingestion := w.snapshot, w.ingestion
	if w.ingestion = nil; ingestion == nil {
		done(s.canContinue())
		return
	}
	ingestion.Commit(s.isCurrent, func(err error) {
		if err != nil && !errors.Is(err, logstore.ErrDiscarded) {
			s.group.Logger.Warn("cannot store the records of a snapshot; its copy will be repeated", "group", s.group.id, "error", err)
		}
		done(err == nil && s.canContinue())
	})
}

// snapshotSink stores one log of a snapshot in this node's own indexes.
type snapshotSink struct {
	pageWriter
	logID uint64
}

func (s *snapshotSink) SkipTo(start logstore.Boundary, done func(bool)) {
	s.commitPages(func(ok bool) {
		if ok {
			s.snapshot.group.Store.Logs.SkipTo(s.logID, start)
		}
		done(ok)
	})
}

func (s *snapshotSink) StoreAppends(data []byte, _ []record.Append, done func(bool)) {
	if !s.snapshot.canContinue() {
		done(false)
		return
	}
	s.writePage(page{data, []logstore.IngestedPart{{LogID: s.logID, SizeBytes: len(data)}}}, done)
}

// StoreKeys paces the copy by this node's own flushes and checkpoints.
func (s *snapshotSink) StoreKeys(keys []byte, done func(bool)) {
	g := s.snapshot.group
	if !s.snapshot.canContinue() || g.Store.Keys.Import(s.logID, keys) != nil {
		done(false)
		return
	}
	g.paceKeys(func() { done(s.snapshot.canContinue()) })
}
