package archiver

import (
	"errors"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/logstore"
)

// recoveryAttemptCount makes a failed read rare. One starts the salvage of a group again, which can need thousands.
const recoveryAttemptCount = 8

// FindLostEntries passes done, by tenant ID, the catalog entries whose creation or last epochs a recovery of the metadata has
// lost, without unfinished restores. Concurrent calls share one result, which done must not modify.
func (s *Service) FindLostEntries(done func(map[uint64]*metadatapb.Tenant, error)) {
	a := s.getArchive()
	if a == nil {
		done(nil, errNoBucket)
		return
	}
	if s.lostTenantCallbacks = append(s.lostTenantCallbacks, done); len(s.lostTenantCallbacks) > 1 {
		return
	}
	var entries map[uint64]*metadatapb.Tenant
	s.runJob(func() (err error) {
		state := s.config.Metadata
		entries, err = a.WithRetries(recoveryAttemptCount).FindCatalogEntries(state, func(entry *metadatapb.Tenant) bool {
			isLost := state.IsLogOfLostTenant(entry.Id, entry.LogId) || metadata.HasLostEpochs(state.GetTenant(entry.Id), entry)
			return isLost && !metadata.IsRestoring(entry)
		})
		return err
	}, func(err error) {
		callbacks := s.lostTenantCallbacks
		s.lostTenantCallbacks = nil
		for _, callback := range callbacks {
			callback(entries, err)
		}
	})
}

// OmitUnarchivedRestores passes done entries without those that end a restore whose log the bucket lacks. Only the
// repetition of that restore gives the log.
func (s *Service) OmitUnarchivedRestores(entries []*metadatapb.Tenant, done func([]*metadatapb.Tenant, error)) {
	restored := slices.DeleteFunc(slices.Clone(entries), func(entry *metadatapb.Tenant) bool {
		return !metadata.IsRestoring(s.config.Metadata.GetTenant(entry.Id))
	})
	if len(restored) == 0 {
		done(entries, nil)
		return
	}
	s.ListPackedParts(restored, func(parts map[uint64][]archive.Part, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		a, isUnarchived := s.archive.WithRetries(recoveryAttemptCount), map[uint64]bool{}
		s.runJob(func() error {
			for _, entry := range restored {
				history, err := a.FindHistory(entry, parts[entry.Id])
				var hasLog bool
				if err == nil {
					hasLog, err = history.HasRestoredLog()
				}
				if isUnarchived[entry.Id] = !hasLog; isBucketFailure(err) {
					return err
				}
			}
			return nil
		}, func(err error) {
			done(slices.DeleteFunc(entries, func(entry *metadatapb.Tenant) bool { return isUnarchived[entry.Id] }), err)
		})
	})
}

// addLostEpochs runs in a job. It gives the tenants of a new catalog the later epochs of the earlier catalogs, so that
// a restore returns their records also before their groups are recovered.
func addLostEpochs(a *archive.Archive, state *metadata.State, catalog *archivepb.Catalog) error {
	unverified := map[uint64]*metadatapb.Tenant{}
	for _, tenant := range catalog.Tenants {
		if tenant.SurvivingVersion != 0 {
			unverified[tenant.Id] = tenant
		}
	}
	if len(unverified) == 0 {
		return nil
	}
	entries, err := a.FindCatalogEntries(state, func(entry *metadatapb.Tenant) bool { return metadata.HasLostEpochs(unverified[entry.Id], entry) })
	for index, tenant := range catalog.Tenants {
		if entry := entries[tenant.Id]; entry != nil {
			catalog.Tenants[index], catalog.NextId = metadata.AddLostEpochs(tenant, entry), max(catalog.NextId, metadata.GetLogEpoch(entry)+1)
		}
	}
	return err
}

// FindChainedLog implements recovery.Archive.
func (s *Service) FindChainedLog(tenant *metadatapb.Tenant, knownHead groupstate.SegmentID, done func(*groupstate.Log, error)) {
	var chained *groupstate.Log
	switch {
	case tenant == nil:
		done(nil, nil)
	case s.getArchive() == nil:
		done(nil, errNoBucket)
	default:
		s.runRecoveryJob(func(a *archive.Archive) (err error) {
			if chained, err = a.FindChainedLog(tenant); errors.Is(err, archive.ErrCorrupt) {
				if isNewest, listErr := a.IsNewestSegment(tenant.Id, knownHead); isNewest || listErr != nil {
					return listErr
				}
			}
			return err
		}, func(err error) { done(chained, err) })
	}
}

// InspectChain implements recovery.Archive.
func (s *Service) InspectChain(log groupstate.Log, done func(archive.ChainCondition, error)) {
	condition := archive.ChainIntact
	if s.getArchive() == nil {
		done(condition, errNoBucket)
		return
	}
	s.runRecoveryJob(func(a *archive.Archive) (err error) {
		condition, err = a.InspectChain(&log)
		return err
	}, func(err error) { done(condition, err) })
}

// ReadSegmentKeys implements recovery.Archive.
func (s *Service) ReadSegmentKeys(tenant *metadatapb.Tenant, chained *groupstate.Log, query archive.SegmentQuery, done func(archive.SegmentKeys, error)) {
	if s.config.Store.Keys.NeedsFlush() {
		s.config.Store.RequestCheckpoint(func() { s.ReadSegmentKeys(tenant, chained, query, done) })
		return
	}
	var keys archive.SegmentKeys
	s.runRecoveryJob(func(a *archive.Archive) (err error) {
		keys, err = a.ReadSegmentKeys(tenant, chained, query)
		return err
	}, func(err error) { done(keys, err) })
}

// VerifySegments implements recovery.Archive.
func (s *Service) VerifySegments(chained *groupstate.Log, firstEndOffset, lastEndOffset uint64, done func(error)) {
	s.runRecoveryJob(func(a *archive.Archive) error { return a.VerifySegments(chained, firstEndOffset, lastEndOffset) }, done)
}

// FindChainedBlocks implements recovery.Archive.
func (s *Service) FindChainedBlocks(chained *groupstate.Log, offset uint64, done func([]archive.Block, error)) {
	chain := archive.Chain{Archive: s.archive.WithRetries(recoveryAttemptCount), TenantID: chained.TenantID, Head: chained.Archive.Head}
	var location archive.Location
	s.runJob(func() (err error) {
		location, err = chain.FindBlocks(logstore.BoundaryLimit{Offset: offset})
		return err
	}, func(err error) { done(location.Blocks, err) })
}

// FindPackedLog implements recovery.Archive.
func (s *Service) FindPackedLog(tenant *metadatapb.Tenant, parts []archive.Part, known groupstate.Progress, done func(*archive.PackedLog, error)) {
	if tenant == nil || len(parts) == 0 {
		done(nil, nil)
		return
	}
	var packed *archive.PackedLog
	s.runRecoveryJob(func(a *archive.Archive) (err error) {
		packed, err = a.FindPackedLog(tenant, parts, known)
		return err
	}, func(err error) {
		if errors.Is(err, archive.ErrCorrupt) {
			s.config.Logger.Warn("the recovery omits the packs of a tenant", "tenant", tenant.Name, "error", err)
			err = nil
		}
		done(packed, err)
	})
}

// ReadContents implements recovery.Archive.
func (s *Service) ReadContents(blocks []archive.Block, done func(contents []archive.BlockContent, release func(), err error)) {
	if s.config.Store.Keys.NeedsFlush() {
		s.config.Store.RequestCheckpoint(func() { s.ReadContents(blocks, done) })
		return
	}
	contents := make([]archive.BlockContent, len(blocks))
	s.runRecoveryRead(archive.MeasureBlocks(blocks...), func(a *archive.Archive) (err error) {
		for index := 0; index < len(blocks) && err == nil; index++ {
			contents[index], err = a.ReadContent(blocks[index])
		}
		return err
	}, func(err error, release func()) { done(contents, release, err) })
}
