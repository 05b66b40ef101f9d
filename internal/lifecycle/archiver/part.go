package archiver

import (
	"errors"
	"fmt"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/keyindex"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

const (
	// keyPageBytes keeps a page small enough for one command of a restore.
	keyPageBytes = 64 << 10
	// busyRetryDelay follows a read that found the disk's queue full.
	busyRetryDelay = 50 * time.Millisecond
)

// part copies one log's keys, and then its appends, into an upload, as far as they fit.
type part struct {
	keyExport
	upload       *upload
	tracker      *tracker
	head         groupstate.SegmentID
	progress     groupstate.Progress
	manifest     *archivepb.Part
	continuation archive.Continuation // Of a segment.
	// prefetched is nil, or has appends from prefetchedOffset on.
	prefetched       []byte
	prefetchedOffset uint64
	hasPendingBlock  bool // The builder has appends that are in no block yet.
}

func (u *upload) planPart(t *tracker) (from groupstate.Progress, continuation archive.Continuation) {
	if u.kind == kindPack {
		return t.log.GetArchive().Uploaded, continuation
	}
	return u.planSegment(t)
}

// estimatePendingBytes returns the size of what the upload would take of t's log without a limit.
func (u *upload) estimatePendingBytes(t *tracker) int {
	from, _ := u.planPart(t)
	return estimateBytesAfter(from.End, t.log)
}

func (u *upload) newPart(t *tracker) *part {
	from, continuation := u.planPart(t)
	p := &part{upload: u, tracker: t, head: t.log.GetArchive().Head, progress: from, continuation: continuation}
	if unfinished := t.exports[u.kind]; unfinished != nil && unfinished.from == from {
		p.keyExport = *unfinished
	} else {
		p.keyExport = keyExport{from: from, log: *t.log, readAt: u.startedAt}
		if _, hasKeys := p.findSinceTime(); hasKeys {
			t.exports[u.kind] = new(p.keyExport)
			u.exports.unflushed = append(u.exports.unflushed, t.exports[u.kind])
		}
	}
	p.manifest = &archivepb.Part{
		TenantId: p.log.TenantID, LogEpoch: metadata.GetLogEpoch(u.config.Metadata.GetTenant(p.log.TenantID)),
		PreviousOffset: from.End.Offset, PreviousKeyTime: new(from.KeyTime), PreviousKeyCursorHash: p.hashCursor(),
	}
	_, p.manifest.LacksKeys = p.findSinceTime()
	return p
}

func (p *part) copyKeys() {
	u := p.upload
	if !p.manifest.LacksKeys {
		p.progress.End, p.progress.StartOffset = groupstate.SelectLater(p.from.End, p.log.Start), p.log.Start.Offset
		if p.log.Phase != groupstate.Importing {
			p.progress.KeyTime = p.log.LastTime
		}
		p.copyAppends()
		return
	}
	if !p.isFlushed && p.log.Start.Offset <= p.from.End.Offset {
		p.copyAppends()
		return
	}
	if !p.isFlushed || u.getFreeBytes() <= 0 || !u.group.isArchivable(p.tracker) {
		p.finish(nil)
		return
	}
	sinceTime, _ := p.findSinceTime()
	u.config.Store.Keys.Export(p.tracker.logID, sinceTime, p.cursor, min(keyPageBytes, u.getObjectBytes()), p.addKeys)
}

func (p *part) addKeys(page, nextCursor []byte, err error) {
	u := p.upload
	if err != nil {
		p.finish(err)
		return
	}
	u.config.Loop.Go(func() {
		var lastTime int64
		if page, lastTime, err = keyindex.FilterPage(page, p.isSelected); page != nil {
			u.builder.AddKeys(p.manifest, page, lastTime)
		}
	}, func() {
		if err != nil {
			p.finish(err)
			return
		}
		u.contentBytes, p.cursor, p.manifest.LacksKeys = u.contentBytes+len(page), nextCursor, nextCursor != nil
		p.copyKeys()
	})
}

func (p *part) copyAppends() {
	u, start := p.upload, p.progress.End
	if start.Offset >= p.log.EndOffset || u.getFreeBytes() <= 0 {
		p.finish(nil)
		return
	}
	if data := p.takePrefetched(); len(data) > 0 {
		p.paceAppends(data)
		return
	}
	p.readAppends(u.readBuffer[:min(len(u.readBuffer), u.getFreeBytes())])
}

func (p *part) readAppends(destination []byte) {
	u := p.upload
	u.config.Store.Logs.ReadForUpload(p.tracker.logID, p.progress.End.Offset, p.log.EndOffset, destination, func(data []byte, err error) {
		switch sizeErr, isTooLarge := errors.AsType[*logstore.AppendSizeError](err); {
		case isTooLarge:
			p.copyLargeAppend(sizeErr.SizeBytes)
		case errors.Is(err, logstore.ErrBusy):
			u.config.Loop.After(busyRetryDelay, func() { p.readAppends(destination) })
		case len(data) == 0:
			p.finish(err)
		default:
			p.paceAppends(data)
		}
	})
}

// paceAppends adds data once the rate of uploads permits it.
func (p *part) paceAppends(data []byte) {
	u := p.upload
	delay := max(u.uploads.rate.reserveBytes(u.config.Loop.Now(), len(data)), u.config.Store.Logs.GetUploadDelay(len(data)))
	if delay == 0 {
		p.addAppends(data)
		return
	}
	u.uploads.pausedCount++
	u.config.Loop.After(delay, func() {
		u.uploads.pausedCount--
		p.addAppends(data)
	})
}

func (p *part) addAppends(data []byte) {
	u, end := p.upload, p.progress.End
	var err error
	endOffset := p.log.EndOffset
	u.config.Loop.Go(func() {
		if end, err = u.builder.AddAppends(p.manifest, end, data); end.Offset >= endOffset {
			u.builder.FlushAppends(p.manifest)
		}
	}, func() {
		p.hasPendingBlock = end.Offset < endOffset
		if p.progress.End, u.contentBytes = end, u.contentBytes+len(data); err != nil {
			p.finish(err)
		} else {
			p.copyAppends()
		}
	})
}

// finish ends the part with what it has. One log's unreadable append does not keep the others out of the bucket.
func (p *part) finish(err error) {
	u := p.upload
	if u.config.Host.CheckStorageError(err) != nil && !errors.Is(err, logstore.ErrTrimmed) {
		u.recordError(fmt.Errorf("read tenant %d for its upload: %w", p.log.TenantID, err))
	}
	// The export lacks the keys that have expired meanwhile.
	p.log.KeyHorizon, p.log.KeyHorizonDate = p.tracker.log.KeyHorizon, p.tracker.log.KeyHorizonDate
	p.log.ExpiryLimit = p.tracker.log.ExpiryLimit
	p.manifest.Log, p.manifest.Ages = u.group.term.DetachLog(&p.log).EncodeForArchive(u.config.Metadata.GetFormatVersion())
	if !p.manifest.LacksKeys {
		p.progress.KeyHorizon = p.log.GetExpiryHorizon()
	}
	p.manifest.EndOffset = p.progress.End.Offset
	p.manifest.KeyCursorHash = p.hashCursor()
	if p.prefetched = nil; p.hasPendingBlock {
		u.config.Loop.Go(func() { u.builder.FlushAppends(p.manifest) }, u.startNextPart)
	} else {
		u.config.Loop.Post(u.startNextPart)
	}
}

func (p *part) isComplete() bool { return p.progress.Covers(&p.log) }

func (p *part) recordCommit() {
	t, kind := p.tracker, p.upload.kind
	if kind == kindSegment {
		p.recordSegment()
	}
	if t.exports[kind] = nil; p.manifest.LacksKeys && p.isFlushed {
		t.exports[kind] = new(p.keyExport)
	}
	if p.isComplete() {
		t.coveredAt[kind], t.coveredAt[kindPack] = max(t.coveredAt[kind], p.readAt), max(t.coveredAt[kindPack], p.readAt)
	}
}
