package sim

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
)

// checkPreservation verifies that a recovery destroys nothing.
const checkPreservation Check = "preservation"

// recoveryHistory is what the lost members have committed, and what recoveries must keep.
type recoveryHistory struct {
	newestMetadata *metadata.State // Unlike simulation.metadata, it can be that of a lost disk.
	// trimmingTenants have a requestedStart above their committedStart.
	trimmingTenants []*tenant
	// protectedTenants are in the metadata of the last survivor, and in the newest. Each has the lower protection of the two.
	// They are checked once the metadata exceeds lostVersion.
	protectedTenants []*metadatapb.Tenant
	lostVersion      uint64
	// restorableAppends has, for each recovery and tenant, the last append that a restore returned before it.
	restorableAppends []*storedAppend
}

// observeCommits follows each batch of p's events.
func (s *simulation) observeCommits(p *process) {
	h := &s.model.recoveries
	if p.machine.isForeign || p.engine == nil {
		return
	}
	s.observeSourceAppends()
	if h.newestMetadata == nil || p.metadata.GetVersion() > h.newestMetadata.GetVersion() {
		h.newestMetadata = p.metadata
	}
	if h.protectedTenants != nil && p.metadata.GetVersion() > h.lostVersion && p.metadata.GetGroup(metadata.GroupID).GetRecovery() != nil {
		s.checkProtectedTenants(p.metadata)
	}
	h.trimmingTenants = slices.DeleteFunc(h.trimmingTenants, func(t *tenant) bool {
		record := p.metadata.GetTenant(t.id)
		s.observeStart(p, t, record.GetGroupId(), record.GetLogId())
		s.observeStart(p, t, record.GetTargetGroupId(), record.GetTargetLogId())
		return t.isDeleted || t.committedStart >= t.requestedStart
	})
}

// observeStart fails if a recovery applies a trim that no replica has applied before.
func (s *simulation) observeStart(p *process, t *tenant, groupID uint32, logID uint64) {
	log := p.machine.findLog(groupID, logID)
	if log == nil || log.Start.Offset <= t.committedStart {
		return
	}
	if p.metadata.GetGroup(groupID).GetRecovery() == nil {
		t.committedStart = log.Start.Offset
		return
	}
	if index := t.findAppendIndex(log.Start.Offset - 1); !t.isDeleted && index < len(t.appends) && !s.mayBeBeyondRetention(t, t.appends[index]) {
		s.fail(checkPreservation, "a recovery starts tenant %d at offset %d, but the committed trims reach %d", t.id, log.Start.Offset, t.committedStart)
	}
}

// recordPreservedState precedes a recovery on survivor, and the model's loss of what that discards.
func (s *simulation) recordPreservedState(survivor *process, rebuildsMetadata bool) {
	h := &s.model.recoveries
	for _, t := range s.listLiveTenants() {
		known, newest := survivor.metadata.GetTenant(t.id), h.newestMetadata.GetTenant(t.id)
		if rebuildsMetadata && known != nil && newest != nil {
			protected := &metadatapb.Tenant{Id: t.id, Name: known.Name, Hold: known.Hold && newest.Hold}
			protected.RetentionBytes = max(known.RetentionBytes, newest.RetentionBytes)
			h.protectedTenants, h.lostVersion = append(h.protectedTenants, protected), survivor.metadata.GetVersion()
		}
	}
	if s.getArchiveID() == "" {
		return
	}
	v := s.openBucketView()
	catalog, _ := v.archive.ReadCatalog()
	for _, entry := range catalog.GetTenants() {
		t := s.model.tenantsByID[entry.Id]
		history, err := v.archive.FindHistory(entry, v.packed[entry.Id])
		if t == nil || err != nil || history.Log.EndOffset <= history.Log.Start.Offset || history.Log.EndOffset > t.endOffset {
			continue
		}
		h.restorableAppends = append(h.restorableAppends, t.appends[t.findAppendIndex(history.Log.EndOffset-1)])
	}
}

func (s *simulation) checkProtectedTenants(recovered *metadata.State) {
	for _, expected := range s.model.recoveries.protectedTenants {
		actual := recovered.GetTenant(expected.Id)
		isUnlimited := actual.GetRetentionBytes() == 0
		if actual.GetName() != expected.Name || expected.Hold && !actual.Hold || expected.RetentionBytes == 0 && !isUnlimited {
			s.fail(checkPreservation, "a recovery has changed the tenant {%v} to {%v}, which was not committed", expected, actual)
		}
	}
	s.model.recoveries.protectedTenants = nil
}

// checkRestorableAppends verifies that each append that a restore returned before a recovery is in the log, or still restorable.
// The other checks compare the log with the model.
func (v *bucketView) checkRestorableAppends() {
	for _, expected := range v.model.recoveries.restorableAppends {
		t := expected.attempt.write.tenant
		index := t.findAppendIndex(expected.FirstOffset)
		isInLog := index < len(t.appends) && t.appends[index] == expected
		if !isInLog && !t.isDeleted && !t.hasDamagedArchive && !v.mayBeTrimmed(t, expected) && !v.isRestorable(t, expected) {
			v.fail(checkPreservation, "%v of tenant %d was restorable before a recovery, and is now in neither the log nor any catalog's history", expected, t.id)
		}
	}
}

// listCatalogEntries returns the entries of tenantID in the newest catalog, and in those that recoveries have lost.
func (v *bucketView) listCatalogEntries(tenantID uint64) (entries []*metadatapb.Tenant) {
	catalog, _ := v.archive.ReadCatalog()
	lostCatalogs, _ := v.archive.ReadLostCatalogs()
	for _, catalog := range append([]*archivepb.Catalog{catalog}, lostCatalogs...) {
		if index := slices.IndexFunc(catalog.GetTenants(), func(entry *metadatapb.Tenant) bool { return entry.Id == tenantID }); index >= 0 {
			entries = append(entries, catalog.Tenants[index])
		}
	}
	return entries
}

// isRestorable tries every state that --before-recovery can select.
func (v *bucketView) isRestorable(t *tenant, expected *storedAppend) bool {
	for _, entry := range v.listCatalogEntries(t.id) {
		for epochCount := range len(entry.Epochs) + 1 {
			earlier := entry.CloneVT()
			earlier.Epochs = earlier.Epochs[:epochCount]
			if history, err := v.archive.FindHistory(earlier, v.packed[t.id]); err == nil && v.hasAppend(history, expected) {
				return true
			}
		}
	}
	return false
}

func (v *bucketView) hasAppend(history *archive.History, expected *storedAppend) bool {
	for block, err := range history.IterateBlocks(expected.FirstOffset) {
		if err != nil {
			return false
		}
		content, _ := v.archive.ReadContent(block)
		for index := range content.Appends {
			if expected.isEqual(&v.model, &content.Appends[index]) {
				return true
			}
		}
	}
	return false
}
