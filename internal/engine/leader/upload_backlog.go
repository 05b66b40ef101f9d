package leader

import (
	"slices"
	"sort"
	"time"
)

// Uploads share the bulk rate equally, so many long ones would all end late. Meanwhile they pin the WAL, and a change of
// leader discards them. An upload that exceeds one grant is therefore deferred, without a grant, while the active ones
// that would end before it have a backlog. See journal/catch-up-cost.md.

const (
	// There is a backlog if minBackloggedUploads wait for admission, and will not end within maxUploadBacklogTime.
	minBackloggedUploads = 2
	maxUploadBacklogTime = 2 * time.Second
	// An upload also counts as waiting for firstChunkTimeout before its first chunk. It does not count once admission has
	// taken none of its chunks for maxUploadBacklogTime, so that one group cannot stop the uploads of the others.
	firstChunkTimeout = 200 * time.Millisecond
)

// getWeightedBytes returns the upload's remaining bytes for each unit of weight. The lowest ends first.
func (op *operation) getWeightedBytes() float64 {
	return float64(op.request.BodyBytes-op.upload.stagedBytes) / float64(max(op.tenant.record.Weight, 1))
}

// hasBacklog reports whether the active uploads that would end before next have a backlog.
func (set *uploadSet) hasBacklog(now time.Duration, next *operation) bool {
	uploadCount, freeBytes := 0, set.stagingRate.Get(now)*maxUploadBacklogTime.Seconds()
	for _, op := range set.active {
		if op.getWeightedBytes() > next.getWeightedBytes() {
			continue
		}
		u := op.upload
		if age := now - u.advancedAt; len(u.chunks) > 0 && age < maxUploadBacklogTime || u.receivedBytes == 0 && age < firstChunkTimeout {
			uploadCount, freeBytes = uploadCount+1, freeBytes-float64(op.request.BodyBytes-u.stagedBytes)
		}
	}
	return uploadCount >= minBackloggedUploads && freeBytes < 0
}

// deferUpload adds op to the deferred uploads, in self-clocked fair order.
func (set *uploadSet) deferUpload(op *operation) {
	tag := set.virtualTime
	for _, other := range set.deferred {
		if other.tenant == op.tenant {
			tag = other.upload.finishTag
		}
	}
	op.upload.finishTag = tag + op.getWeightedBytes()
	index := sort.Search(len(set.deferred), func(index int) bool { return set.deferred[index].upload.finishTag > op.upload.finishTag })
	set.deferred = slices.Insert(set.deferred, index, op)
}

// takeDeferred returns the next deferred upload, or nil if there is none or the active ones have a backlog.
func (set *uploadSet) takeDeferred(now time.Duration) *operation {
	if len(set.deferred) == 0 || set.hasBacklog(now, set.deferred[0]) {
		return nil
	}
	op := set.deferred[0]
	set.deferred, set.virtualTime = slices.Delete(set.deferred, 0, 1), op.upload.finishTag
	return op
}
