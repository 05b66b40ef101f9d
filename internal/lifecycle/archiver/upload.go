package archiver

import (
	"errors"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/platform/fifo"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// maxUploadCount bounds a node's small uploads, as their memory bounds the large ones.
const maxUploadCount = 16

// maxPackDescriptorBytes is the size of descriptors at which a pack takes no more logs. Readers refuse a manifest above 64 MiB.
const maxPackDescriptorBytes = 4 << 20

// The classes of uploads, from the highest priority. A log with a backlog thus adds nothing to the lag of the others.
const (
	classPack = iota
	classSegment
	classFullSegment
	classCount
)

// uploadQueue has a node's uploads.
type uploadQueue struct {
	waiting       [classCount][]*upload
	redactions    []func() // At most one of each group. They precede classFullSegment, so that a backlog does not stop them.
	putJobs       []*putJob
	runningCount  int
	largeCount    int // The part of runningCount that has or awaits memory for a large append.
	growthBytes   int // See Service.GetBacklogGrowth.
	pausedCount   int // The part that waits for its rate, or for the memory that other uploads hold.
	reservedBytes int
	rate          uploadRate
	starvation    starvationMeter
}

// upload builds one object, stores it, and proposes the entry that names it.
type upload struct {
	*Service
	group    *Group
	kind     objectKind
	trackers []*tracker // A segment has one.

	startedAt                     int64  // On the group's elapsed clock.
	locationNonce                 uint64 // Of the location that the bucket had at startedAt.
	reservedBytes                 int
	contentBytes                  int // Before compression.
	builder                       archive.Builder
	readBuffer                    []byte // Belongs to builder.
	large                         largeAppends
	parts                         []*part
	startedCount, prefetchedCount int // Of parts.
}

// addRequest queues an object for those of trackers that have none queued.
func (q *uploadQueue) addRequest(g *Group, kind objectKind, trackers ...*tracker) {
	trackers = slices.DeleteFunc(trackers, func(t *tracker) bool { return t.isQueued[kind] })
	if len(trackers) == 0 || g.hasEnded {
		return
	}
	for _, t := range trackers {
		t.isQueued[kind] = true
	}
	class := classPack
	if kind == kindSegment && g.service.fillsSegment(trackers[0]) {
		class = classFullSegment
	} else if kind == kindSegment {
		class = classSegment
	}
	q.waiting[class] = append(q.waiting[class], &upload{Service: g.service, group: g, kind: kind, trackers: trackers})
}

func (q *uploadQueue) removeGroup(g *Group) {
	for class := range q.waiting {
		q.waiting[class] = slices.DeleteFunc(q.waiting[class], func(u *upload) bool { return u.group == g })
	}
}

// canStartUpload reports whether the shard has a slot and the memory for an object of sizeBytes.
func (s *Service) canStartUpload(sizeBytes int) bool {
	q := &s.uploads
	hasRoom := q.runningCount*s.uploadDivisor < maxUploadCount && q.reservedBytes+sizeBytes <= s.config.MemoryBytes/2/s.uploadDivisor
	return (hasRoom || q.runningCount == 0) && s.acceptsLogs()
}

func (s *Service) startUploads() {
	q := &s.uploads
	for class := range q.waiting {
		for class == classFullSegment && len(q.redactions) > 0 && s.canStartUpload(s.getObjectBytes()) {
			fifo.PopFirst(&q.redactions)()
		}
		for waiting := &q.waiting[class]; len(*waiting) > 0; {
			// A pack has no large append, and does not wait for those of all shards.
			isBesideLarge := class == classPack && q.runningCount == q.largeCount && s.acceptsLogs()
			if !isBesideLarge && !s.canStartUpload((*waiting)[0].estimateReservation()) {
				return // Smaller uploads of a lower priority would keep the memory from it.
			}
			fifo.PopFirst(waiting).start()
		}
	}
}

// estimateReservation returns an upper bound of the reservedBytes that start would set now.
func (u *upload) estimateReservation() int {
	if u.kind == kindPack {
		return u.getLimitBytes()
	}
	return min(u.estimatePendingBytes(u.trackers[0]), u.getLimitBytes())
}

func (u *upload) start() {
	g := u.group
	u.startedAt, u.locationNonce = g.term.GetElapsed(), u.verifiedNonce
	descriptorBytes := 0
	for index, t := range u.trackers {
		if descriptorBytes >= maxPackDescriptorBytes {
			rest := &upload{Service: u.Service, group: g, kind: u.kind, trackers: u.trackers[index:]}
			u.uploads.waiting[classPack] = append(u.uploads.waiting[classPack], rest)
			break
		}
		t.isQueued[u.kind] = false
		isDue := g.isSegmentDue(t, u.startedAt)
		if u.kind == kindPack { // During an outage, the log can have gathered enough for a segment.
			isDue = t.hasPending(kindPack) && !u.hasSegmentBytes(t)
		}
		if t.getRepair() != nil { // The entry of a pack would raise Archive.Uploaded again.
			isDue = u.kind == kindSegment && !t.isUploading[kindPack]
		}
		if !isDue || t.isUploading[u.kind] || !g.isArchivable(t) {
			continue
		}
		p := u.newPart(t)
		if p.awaitsCheckpoint() {
			continue
		}
		t.isUploading[u.kind], u.parts = true, append(u.parts, p)
		descriptorBytes += estimateDescriptorBytes(&p.log)
		u.reservedBytes = min(u.reservedBytes+u.estimatePendingBytes(t), u.getLimitBytes())
	}
	if len(u.parts) == 0 {
		return
	}
	u.reserveUpload(u.kind, u.reservedBytes, func() {
		u.config.Loop.Go(func() { u.readBuffer = u.builder.Reserve(u.reservedBytes) }, u.startNextPart)
	})
}

// reserveUpload takes a slot of the shard, and calls granted once the node has the memory for an object of sizeBytes.
// The caller must then call releaseUpload.
func (s *Service) reserveUpload(kind objectKind, sizeBytes int, granted func()) {
	q, budget, builderBytes := &s.uploads, s.uploadBudgets[kind], archive.ComputeBuilderBytes(sizeBytes)
	q.runningCount, q.reservedBytes = q.runningCount+1, q.reservedBytes+sizeBytes
	if budget.TryReserve(builderBytes) {
		granted()
		return
	}
	q.pausedCount++
	budget.Reserve(s.config.Loop, builderBytes, func() {
		q.pausedCount--
		granted()
	})
}

func (s *Service) releaseUpload(kind objectKind, sizeBytes int) {
	s.uploads.runningCount, s.uploads.reservedBytes = s.uploads.runningCount-1, s.uploads.reservedBytes-sizeBytes
	s.uploadBudgets[kind].Release(archive.ComputeBuilderBytes(sizeBytes))
}

// estimateDescriptorBytes does not encode log. Only the size of its consumers varies much.
func estimateDescriptorBytes(log *groupstate.Log) int {
	const otherFieldBytes, consumerFieldBytes = 256, 48
	sizeBytes := otherFieldBytes
	for _, consumer := range log.Consumers.GetList() {
		sizeBytes += consumerFieldBytes + len(consumer.Name)
	}
	return sizeBytes
}

// getLimitBytes returns the size at which the object takes no more appends. A pack waits for one small disk read
// after another, so all of maxUploadCount packs must fit in the memory of uploads.
func (u *upload) getLimitBytes() int {
	if u.kind == kindPack {
		return u.config.MemoryBytes / 2 / maxUploadCount
	}
	return u.getObjectBytes()
}

func (u *upload) getFreeBytes() int {
	if u.large.endsObject {
		return 0
	}
	return u.getLimitBytes() - u.contentBytes
}

func (u *upload) startNextPart() {
	switch {
	case u.group.hasEnded:
		u.finish(false)
	case u.startedCount == len(u.parts) || u.getFreeBytes() <= 0:
		u.storeObject()
	case u.startedCount == u.prefetchedCount:
		u.prefetchParts()
	default:
		u.startedCount++
		u.parts[u.startedCount-1].copyKeys()
	}
}

// listUsefulParts returns the finished parts that have made progress.
func (u *upload) listUsefulParts() []*part {
	return slices.DeleteFunc(slices.Clone(u.parts[:u.startedCount]), func(p *part) bool {
		isEmpty := p.progress == p.from && len(p.manifest.KeyBlocks) == 0 && (u.kind == kindPack || !u.group.needsNewHead(p.tracker))
		return isEmpty || !u.group.isArchivable(p.tracker)
	})
}

func (u *upload) storeObject() {
	u.releaseReadBuffer()
	g, parts := u.group, u.listUsefulParts()
	if len(parts) == 0 {
		u.finish(false)
		return
	}
	first := parts[0]
	chain := archive.Chain{Archive: u.archive, TenantID: first.log.TenantID, Head: first.tracker.log.GetArchive().Head}
	isOutdated := chain.Head != first.head || first.continuation.Repair != first.tracker.getRepair()
	if u.kind == kindSegment && isOutdated { // An earlier proposal has committed after its timeout, or a check has ended.
		u.finish(false)
		return
	}
	id := groupstate.SegmentID{
		LogEpoch: first.manifest.LogEpoch, Sequence: chain.Head.Sequence + 1, Term: g.termNumber, Nonce: u.config.Random.Uint64(),
	}
	if u.kind == kindSegment {
		u.markLocation(&id, first)
		first.markKeyExport()
		chain.Continuation = first.continuation
	}
	var sizeBytes int
	var tenantIDs []uint64
	for _, p := range parts {
		tenantIDs = append(tenantIDs, p.log.TenantID)
	}
	u.runPutJob(g, tenantIDs, func() (err error) {
		if u.kind == kindSegment {
			sizeBytes, err = chain.PutSegment(id, &u.builder, first.manifest, first.progress.End)
			return err
		}
		manifest := &archivepb.Manifest{Name: archive.GetPackName(g.id, id.Term, id.Nonce)}
		for _, p := range parts {
			manifest.Parts = append(manifest.Parts, p.manifest)
		}
		sizeBytes, err = u.archive.PutObject(&u.builder, manifest)
		return err
	}, func(err error) {
		g.packs.mayExist = g.packs.mayExist || u.kind == kindPack
		if err != nil {
			if u.kind == kindSegment && errors.Is(err, objectstore.ErrNotFound) {
				first.tracker.chain.suspectSegments(nil)
			}
			first.tracker.retryAt = u.startedAt + int64(u.config.Interval)
			u.finish(false)
			return
		}
		u.uploadedBytes, u.uploadedObjectCount = u.uploadedBytes+uint64(sizeBytes), u.uploadedObjectCount+1
		u.commitObject(id)
	})
}

func (u *upload) commitObject(id groupstate.SegmentID) {
	parts := u.listUsefulParts()
	hasMoved := u.locationNonce != u.config.Metadata.GetArchiveLocation().GetNonce() // The copy of the bucket can lack the object.
	if len(parts) == 0 || hasMoved || u.group.term.CheckCommitting() != nil {
		u.finish(false)
		return
	}
	var commands groupstate.Batch
	for _, p := range parts {
		if u.kind == kindSegment {
			commands = commands.AddSegment(p.tracker.logID, id, p.progress)
		} else {
			commands = commands.AddPack(p.tracker.logID, p.progress)
		}
	}
	u.group.term.AddCommands(commands, func(failure *fairlogv1.Failure) {
		first := parts[0].tracker
		isCommitted := failure == nil && (u.kind == kindPack || first.log.GetArchive().Head == id)
		if c := &u.group.packs; isCommitted && u.kind == kindPack {
			c.committedNames = append(c.committedNames, archive.GetPackName(u.group.id, id.Term, id.Nonce))
		}
		for _, p := range parts {
			if isCommitted {
				p.recordCommit()
			}
		}
		u.config.Loop.Post(func() { u.finish(isCommitted) })
	})
}

// finish frees the upload's memory, and queues what it has left out. After a failure, a later scan does that.
func (u *upload) finish(isCommitted bool) {
	u.builder.Release()
	u.large.buffer = nil
	u.largeAppendBudget.Release(u.large.reservedBytes)
	if u.releaseUpload(u.kind, u.reservedBytes); u.large.isCounted {
		u.uploads.largeCount--
	}
	var remaining []*tracker
	for _, p := range u.parts {
		p.tracker.isUploading[u.kind] = false
		isLeftOut := !p.isComplete() && u.getFreeBytes() <= 0 || u.kind == kindSegment && u.fillsSegment(p.tracker)
		if isCommitted && isLeftOut || !u.isAvailable {
			remaining = append(remaining, p.tracker)
		}
	}
	u.uploads.addRequest(u.group, u.kind, remaining...)
	u.startUploads()
}
