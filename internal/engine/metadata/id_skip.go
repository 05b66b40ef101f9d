package metadata

import (
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// Positions and tokens name a tenant ID and a log epoch, but no cluster. Every founding starts the ID counter at 1, and
// a restore continues the counter of a cluster that may still run or be restored again. So the counter skips a random
// number of values before the first tenant, and after each counter that a restore adopts.

const (
	// maxIDSkip bounds the random part of a skip. maxRestoredNextID leaves room for 2,000 skips.
	maxIDSkip = 1 << 36
	// idSkipAlignment divides the skips of a cluster that has tenants. Only a recovery then advances the counter's
	// remainder by searchedIDCount, so the remainder shows whether a lost ID follows a lost recovery.
	idSkipAlignment = 1 << 28
	// maxUnalignedIDSkip bounds what the first skip of an upgraded cluster adds to the remainder, which is not random yet.
	maxUnalignedIDSkip = searchedIDCount / 4
)

// alignIDSkip returns the lowest multiple of idSkipAlignment above idCount.
func alignIDSkip(idCount uint64) uint64 { return (idCount/idSkipAlignment + 1) * idSkipAlignment }

// skipThroughID repeats a lost skip, so that the counter exceeds lostID.
func (s *State) skipThroughID(lostID uint64) {
	if lostID >= s.nextID {
		skipped := &metadatapb.IDRange{FirstId: s.nextID, EndId: s.nextID + alignIDSkip(lostID-s.nextID)}
		s.nextID, s.skippedIDs = skipped.EndId, append(slices.Clip(s.skippedIDs), skipped)
	}
}

// getIDSkip returns the number of IDs that command skips if it has to.
func (s *State) getIDSkip(command *metadatapb.Command) uint64 {
	if command.Entropy == 0 || !s.hasRule(ruleIDSkips) {
		return 0
	}
	return skippedIDCount + command.Entropy%(maxIDSkip-skippedIDCount)
}

// createTenantsAfterSkip raises the ID counter to minNextID, and creates tenants. If that raises it, or it has never
// skipped, it also skips idSkip values. A failure changes nothing.
func (s *State) createTenantsAfterSkip(requests []*fairlogv1.CreateTenantRequest, minNextID, idSkip uint64) *fairlogv1.Failure {
	// The location's NextId can exceed the counter, and a tenant with a lower ID would count as older than the location.
	skipped := &metadatapb.IDRange{FirstId: s.nextID, EndId: max(s.nextID, minNextID, s.archiveLocation.GetNextId())}
	isSkipping := idSkip != 0 && (len(s.skippedIDs) == 0 || minNextID > s.nextID)
	if isSkipping {
		if skipped.EndId += idSkip; len(s.tenantsByID) > 0 {
			skipped.EndId = skipped.FirstId + alignIDSkip(skipped.EndId-skipped.FirstId)
			if len(s.skippedIDs) == 0 {
				skipped.EndId += idSkip % maxUnalignedIDSkip
			}
		}
	}
	s.nextID = skipped.EndId
	if failure := s.createTenants(requests); failure != nil {
		s.nextID = skipped.FirstId
		return failure
	}
	if isSkipping {
		s.skippedIDs = append(slices.Clip(s.skippedIDs), skipped)
	}
	return nil
}

func (s *State) isIDSkipped(id uint64) bool {
	return slices.ContainsFunc(s.skippedIDs, func(skipped *metadatapb.IDRange) bool { return id >= skipped.FirstId && id < skipped.EndId })
}

// skipLostFirstIDs follows the loss of the last metadata commands, which can have included the first skip.
func (s *State) skipLostFirstIDs() {
	if s.hasRule(ruleIDSkips) && len(s.skippedIDs) == 0 {
		s.nextID += maxIDSkip
	}
}

// IsReachableNextID reports whether the ID counter can be raised past nextID.
func IsReachableNextID(nextID uint64) bool { return nextID < maxRestoredNextID }
