package metadata

import (
	"math"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// FirstLogEpoch is the epoch of a log that has never lost records. Later epochs come from the ID counter.
const FirstLogEpoch = 1

// GetLogEpoch returns the current epoch of the tenant's log.
func GetLogEpoch(tenant *metadatapb.Tenant) uint64 {
	if epochs := tenant.GetEpochs(); len(epochs) > 0 {
		return epochs[len(epochs)-1].Id
	}
	return FirstLogEpoch
}

// GetClientLogEpoch returns the current epoch as clients know it.
func GetClientLogEpoch(tenant *metadatapb.Tenant) uint64 {
	return max(GetLogEpoch(tenant), tenant.GetFirstEpochAlias())
}

// GetEpochEndOffset returns the offset below which the records that were read in epoch are still the log's
// records. A reader whose next offset is higher has read records that were discarded. The result is
// math.MaxUint64 for the current epoch, and 0 for an epoch that the tenant does not list.
func GetEpochEndOffset(tenant *metadatapb.Tenant, epoch uint64) uint64 {
	endOffset := uint64(math.MaxUint64)
	for _, later := range slices.Backward(tenant.GetEpochs()) {
		if later.Id == epoch {
			return endOffset
		}
		endOffset = min(endOffset, later.StartOffset)
	}
	if epoch != FirstLogEpoch {
		return 0
	}
	return endOffset
}

// GetLostFenceTime returns the commit time from which the archived fences of epoch are invalid, or 0 if none is.
func GetLostFenceTime(tenant *metadatapb.Tenant, epoch uint64) (commitTime int64) {
	for _, later := range slices.Backward(tenant.GetEpochs()) {
		if later.Id == epoch {
			break
		}
		if later.LostFenceTime != 0 && (commitTime == 0 || later.LostFenceTime < commitTime) {
			commitTime = later.LostFenceTime
		}
	}
	return commitTime
}
