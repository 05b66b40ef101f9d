package metadata

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// A recovery of the metadata group can lose an earlier recovery, or the end of a restore. The archive's objects of
// those epochs would count as discarded, so the tenant adopts the epochs from its entry in the archive's catalog.

// HasLostEpochs reports whether entry, from a catalog, continues the epochs of tenant, whose log is not yet verified after
// a recovery of the metadata group. Either may be nil.
func HasLostEpochs(tenant, entry *metadatapb.Tenant) bool {
	epochCount := len(tenant.GetEpochs())
	return tenant.GetSurvivingVersion() != 0 && len(entry.GetEpochs()) > epochCount &&
		slices.EqualFunc(tenant.Epochs, entry.Epochs[:epochCount], func(a, b *metadatapb.LogEpoch) bool { return a.Id == b.Id })
}

// ListsEpoch reports whether epochID is the current epoch of tenant, or an earlier one.
func ListsEpoch(tenant *metadatapb.Tenant, epochID uint64) bool {
	return epochID == FirstLogEpoch || slices.ContainsFunc(tenant.GetEpochs(), func(epoch *metadatapb.LogEpoch) bool { return epoch.Id == epochID })
}

// AddLostEpochs returns a copy of tenant with the epochs of entry, for which HasLostEpochs holds, and with the end of its restore.
func AddLostEpochs(tenant, entry *metadatapb.Tenant) *metadatapb.Tenant {
	updated := proto.CloneOf(tenant)
	if IsRestoring(tenant) {
		updated.Origin, updated.LimitRate = entry.Origin, entry.LimitRate
	}
	endOffset := uint64(math.MaxUint64)
	for _, epoch := range entry.Epochs[len(tenant.Epochs):] {
		if epoch.Id != entry.Origin.GetLogEpoch() { // The end of a restore discards no record.
			endOffset = min(endOffset, epoch.StartOffset)
		}
	}
	updated.Epochs, updated.LogSearch = entry.Epochs, cmp.Or(updated.LogSearch, &metadatapb.LogSearch{})
	if search := updated.LogSearch; search.EpochEndOffset == nil || endOffset < *search.EpochEndOffset {
		search.EpochEndOffset = &endOffset
	}
	return updated
}

// InferRestoreEnd returns an entry for AdoptEpochs that ends the restore of tenant, whose complete log can have later appends.
// The offset of that end is lost, so the epoch epochID starts at offset 0, and no position of the archived cluster is valid.
func InferRestoreEnd(tenant *metadatapb.Tenant, epochID uint64, log *metadatapb.LogState) *metadatapb.Tenant {
	entry := endRestore(tenant, epochID, 0)
	entry.Origin.Log = log
	return entry
}

// IsRestoreEndInferred reports whether the result of GetRestoredLog is only an upper bound, from InferRestoreEnd.
func IsRestoreEndInferred(tenant *metadatapb.Tenant) bool {
	index := findRestoreEpoch(tenant)
	return index >= 0 && tenant.Epochs[index].StartOffset < GetRestoredLog(tenant).EndOffset
}

func validateAdoptEpochs(request *metadatapb.AdoptEpochs) (failure *fairlogv1.Failure) {
	for _, entry := range request.GetEntries() {
		failure = cmp.Or(failure, validateRange("log epoch", GetLogEpoch(entry), FirstLogEpoch, maxRestoredNextID))
	}
	return failure
}

// adoptEpochs accepts a repeated request without any change.
func (s *State) adoptEpochs(request *metadatapb.AdoptEpochs) *fairlogv1.Failure {
	if failure := s.CheckFormatVersion(FormatVersion5, "the adoption of the archive's later log epochs"); failure != nil {
		return failure
	}
	for _, entry := range request.Entries {
		if tenant := s.tenantsByID[entry.GetId()]; HasLostEpochs(tenant, entry) && s.groups[tenant.GroupId].Recovery != nil {
			s.skipThroughID(GetLogEpoch(entry)) // The archive orders segments by their epochs.
			s.replaceTenant(tenant, AddLostEpochs(tenant, entry))
		}
	}
	return nil
}
