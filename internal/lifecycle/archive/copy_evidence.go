package archive

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// LocationNonceMask selects the bits that a segment's nonce shares with that of the location at which its chain is verified.
const LocationNonceMask = 0xffffffff << 32

// CopyEvidence tells a restore of which tenants an earlier bucket of the cluster can have more. Unlike that of
// CheckURLChanges, it counts at any URL, because a restore accepts a backup of the bucket.
type CopyEvidence struct {
	// HasOutdatedCatalog is set if the catalog precedes a change of the URL, so that it can lack tenants and settings.
	HasOutdatedCatalog bool

	location     *metadatapb.ArchiveLocation // Nil if no tenant needs evidence.
	isUnarchived map[uint64]bool             // By tenant ID.
}

// ReadCopyEvidence takes the location of the newest catalog, which may be nil. It only reads the bucket.
func (a *Archive) ReadCopyEvidence(location *metadatapb.ArchiveLocation) (evidence CopyEvidence, err error) {
	changeNames, err := a.listDirectory(urlChangesDirectory)
	var laterNonces []uint64
	for _, name := range changeNames {
		if nonce, isLater := parseLaterChange(name, location); isLater {
			laterNonces = append(laterNonces, nonce)
		}
	}
	if err != nil || len(laterNonces) == 0 && (location.GetNextId() == 0 || location.FollowsUpgrade) {
		return evidence, err
	}
	names, err := a.listDirectory(completionsDirectory)
	hasCompletion := func(nonce uint64) bool { return slices.Contains(names, getCompletionName(nonce)) }
	switch {
	case err != nil:
	case len(laterNonces) > 0: // A change that a recovery has lost gets a confirmation, or a new location follows it.
		evidence.HasOutdatedCatalog = !hasCompletion(laterNonces[len(laterNonces)-1]) &&
			!hasCompletion(hashLocations(laterNonces, location.GetNonce(), location.GetUrlHash()))
	case !hasCompletion(location.Nonce):
		evidence.location = location
		evidence.isUnarchived, err = a.readCompletedTenants(names, getCompletionName(location.Nonce))
	}
	return evidence, err
}

// FindUnconfirmedSuccessor reports whether the bucket has a later location for which a restore refuses a catalog of location.
// If a later change has left this bucket, it instead returns the result of FindAbandonment.
func (a *Archive) FindUnconfirmedSuccessor(location *metadatapb.ArchiveLocation) (exists bool, abandonmentName string, err error) {
	if nextID, err := a.FindLaterNextID(location); err != nil || nextID == 0 {
		return false, "", err
	}
	if name, err := a.FindAbandonment(); err != nil || name != "" {
		return false, name, err
	}
	evidence, err := a.ReadCopyEvidence(location)
	return evidence.HasOutdatedCatalog, "", err
}

// CoversHistory reports whether no earlier bucket can continue h. isCurrent is false for a history from before a
// recovery, of which the lists of unarchived tenants state nothing.
func (e CopyEvidence) CoversHistory(h *History, isCurrent bool) bool {
	return h.tenant.Id >= e.location.GetNextId() || isCurrent && e.isUnarchived[h.tenant.Id] ||
		slices.ContainsFunc(h.headNonces, func(nonce uint64) bool { return (nonce^e.location.Nonce)&LocationNonceMask == 0 })
}
