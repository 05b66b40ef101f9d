package admission

import "time"

const (
	maxTenantUploads        = 64
	maxStartedTenantUploads = 8
	// A started upload may send up to maxGrantBytes ahead of its proposals, and all of a node's uploads totalGrantBytes.
	maxGrantBytes   = 1 << 20
	totalGrantBytes = 64 << 20
	// An upload starts while less than this waits in the chunk queues, so that few are unfinished at a time. A slow
	// upload queues nothing, and so delays no other. The higher limit is for a tenant that has no started upload.
	furtherUploadQueueBytes = 4 << 20
	firstUploadQueueBytes   = 32 << 20
)

// Upload is the admission state of a bulk append.
// Its methods are called in this order: Tenant.AcceptUpload, Enqueue, Scheduler.StartUpload, EnqueueChunk, Release.
type Upload struct {
	Cost  int // Of the whole append.
	Owner any // For the caller's use.

	slotRequest Item    // In Tenant.uploads.
	tenant      *Tenant // Nil unless it is accepted and not released.
	isStarted   bool
	reservation Item // In uploadSlots.reservations: what its first grant has yet to add to the chunk queue.
}

// uploadSlots is the node-wide state of the started uploads.
type uploadSlots struct {
	startedCount int
	reservations flow
}

// AcceptUpload counts upload against the tenant's limits, unless it refuses it.
func (t *Tenant) AcceptUpload(now time.Duration, upload *Upload) Refusal {
	if t.acceptedUploadCount >= maxTenantUploads {
		return Refusal{"the tenant has too many bulk appends waiting", MaxQueueTime / 4}
	}
	if t.limitRate > 0 {
		if delay := t.bulkLimit.Take(now, upload.Cost, t.limitRate, t.getLimitBurstBytes()); delay > 0 {
			return Refusal{"the tenant is over its limit_rate", delay}
		}
	}
	upload.tenant = t
	t.acceptedUploadCount++
	return Refusal{}
}

// CountUploads returns the number of the tenant's uploads that are accepted and not released.
func (t *Tenant) CountUploads() int { return t.acceptedUploadCount }

// Enqueue queues an accepted upload for Scheduler.StartUpload.
func (u *Upload) Enqueue() {
	u.slotRequest.Owner = u
	u.tenant.uploads.push(&u.slotRequest)
	u.tenant.scheduleUploads()
}

func (t *Tenant) scheduleUploads() {
	g := t.group
	switch tag := max(t.uploadEntry.tag, g.scheduler.uploadTime); {
	case t.uploads.IsEmpty() || t.startedUploadCount >= maxStartedTenantUploads:
		t.uploadEntry.leaveQueue()
	case t.startedUploadCount == 0:
		g.schedule(firstUploadQueue, &t.uploadEntry, tag)
	default:
		g.schedule(furtherUploadQueue, &t.uploadEntry, tag)
	}
}

// StartUpload returns the next upload that may send its chunks, or nil.
func (s *Scheduler) StartUpload() *Upload {
	t, maxQueuedBytes := s.findNextTenant(firstUploadQueue), max(firstUploadQueueBytes/s.shardCount, 2*furtherUploadQueueBytes)
	if t == nil {
		t, maxQueuedBytes = s.findNextTenant(furtherUploadQueue), furtherUploadQueueBytes
	}
	if t == nil {
		return nil
	}
	reservations := &s.uploads.reservations
	for !reservations.IsEmpty() && s.now-reservations.GetFirst().ArrivedAt >= s.getTime(stallTime) {
		reservations.pop()
	}
	if reservations.SizeBytes+s.countQueuedChunkBytes() >= maxQueuedBytes {
		return nil
	}
	upload := t.uploads.pop().Owner.(*Upload)
	upload.isStarted = true
	upload.reservation = Item{Cost: min(upload.Cost, s.GetGrantBytes()), ArrivedAt: s.now}
	reservations.push(&upload.reservation)
	s.uploads.startedCount++
	t.startedUploadCount++
	t.uploadEntry.leaveQueue()
	s.uploadTime = max(s.uploadTime, t.uploadEntry.tag)
	t.uploadEntry.tag = s.uploadTime + float64(upload.Cost)/t.weight
	t.scheduleUploads()
	return upload
}

func (s *Scheduler) countQueuedChunkBytes() (queuedBytes int) {
	for _, g := range s.groups {
		if !g.isBlocked {
			queuedBytes += g.queuedChunkBytes
		}
	}
	return queuedBytes
}

// GetGrantBytes returns how far a started upload may send ahead of its proposals. It is at least two chunks,
// so that one remains after rounding to a chunk boundary.
func (s *Scheduler) GetGrantBytes() int {
	return min(max(totalGrantBytes/(s.uploads.startedCount*s.shardCount+1), 2*maxPointBytes), maxGrantBytes)
}

// EnqueueChunk is Tenant.EnqueueChunk for a chunk of a started upload.
func (u *Upload) EnqueueChunk(item *Item) {
	if reservations := u.reservation.flow; reservations != nil {
		arrivedBytes := min(item.Cost, u.reservation.Cost)
		u.reservation.Cost -= arrivedBytes
		reservations.SizeBytes -= arrivedBytes
	}
	u.tenant.EnqueueChunk(item)
}

// Release ends the upload at any stage, and refunds unusedCost, which was never received, to limit_rate.
// The caller cancels its chunks.
func (u *Upload) Release(unusedCost int) {
	t := u.tenant
	if t == nil {
		return
	}
	u.tenant = nil
	u.slotRequest.Cancel()
	if reservations := u.reservation.flow; reservations != nil {
		reservations.remove(&u.reservation)
	}
	if u.isStarted {
		t.startedUploadCount--
		t.group.scheduler.uploads.startedCount--
	}
	t.acceptedUploadCount--
	t.bulkLimit.refund(float64(unusedCost))
	t.scheduleUploads()
}

// EnqueueChunk queues bulk work behind the tenant's earlier bulk work.
func (t *Tenant) EnqueueChunk(item *Item) {
	g := t.group
	if t.chunks.IsEmpty() {
		g.schedule(chunkQueue, &t.chunkEntry, max(t.chunkEntry.tag, g.scheduler.chunkTime))
	}
	t.chunks.push(item)
}

func (t *Tenant) dequeueChunk() *Item {
	s, item := t.group.scheduler, t.chunks.pop()
	item.band, item.grantBand = Bulk, Bulk
	s.bulkRate.service += float64(item.Cost) / t.weight
	s.chunkTime = max(s.chunkTime, t.chunkEntry.tag)
	t.group.schedule(chunkQueue, &t.chunkEntry, s.chunkTime+float64(item.Cost)/t.weight)
	t.unscheduleEmptyFlows()
	return item
}
