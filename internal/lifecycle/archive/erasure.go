package archive

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// A tenant's segments and parts in packs are deleted only if an object marks it as deleted. Its absence from the metadata
// does not suffice: a recovery of the metadata can lose a tenant, whose objects are then all that is left of it.

const deletedDirectory = "deleted/"

func getDeletionName(tenantID uint64) string { return fmt.Sprintf("%s%d", deletedDirectory, tenantID) }

// MarkDeleted permits the deletion of a tenant's objects, also of those that arrive later. The newest catalog must
// lack the tenant. nextID is the metadata's ID counter, which exceeds the tenant's epochs. For a revived tenant it is
// an epoch that follows the revival.
func (a *Archive) MarkDeleted(tenantID, nextID uint64) error {
	_, err := a.PutObject(new(Builder), &archivepb.Manifest{Name: getDeletionName(tenantID), Catalog: &archivepb.Catalog{NextId: nextID}})
	return err
}

// AddMissingMarks calls MarkDeleted for those of tenantIDs that lack its object.
func (a *Archive) AddMissingMarks(tenantIDs []uint64, nextID uint64) error {
	names, err := a.listDirectory(deletedDirectory)
	for _, tenantID := range tenantIDs {
		if _, isMarked := slices.BinarySearch(names, getDeletionName(tenantID)); err == nil && !isMarked {
			err = a.MarkDeleted(tenantID, nextID)
		}
	}
	return err
}

// ListMarkedTenantIDs returns the tenants that have the object of MarkDeleted.
func (a *Archive) ListMarkedTenantIDs() (tenantIDs []uint64, err error) {
	names, err := a.listDirectory(deletedDirectory)
	for _, name := range names {
		if tenantID, err := strconv.ParseUint(strings.TrimPrefix(name, deletedDirectory), 10, 64); err == nil {
			tenantIDs = append(tenantIDs, tenantID)
		}
	}
	return tenantIDs, err
}

// IsMarkedDeleted reports whether the object of MarkDeleted exists, with any content.
func (a *Archive) IsMarkedDeleted(tenantID uint64) (bool, error) {
	_, err := a.bucket.GetSuffix(a.root+getDeletionName(tenantID), 1)
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// IsEpochErased reports whether an erasure can have deleted the tenant's objects of logEpoch. That excludes the epochs which
// follow a recovery that has undone the deletion, once the metadata leader has given the mark a counter that precedes them.
func (a *Archive) IsEpochErased(tenantID, logEpoch uint64) (bool, error) {
	manifest, err := a.ReadManifest(getDeletionName(tenantID))
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	} else if err != nil && !errors.Is(err, ErrCorrupt) {
		return false, err
	}
	nextID := manifest.GetCatalog().GetNextId()
	return nextID == 0 || logEpoch < nextID, nil
}

// AbortUploads removes what interrupted uploads have left in the bucket.
func (a *Archive) AbortUploads() error { return a.bucket.AbortUploads() }

// EraseDeleted deletes the segments of the marked tenants. It skips those for which exists is true.
func (a *Archive) EraseDeleted(exists func(tenantID uint64) bool) error {
	names, err := objectstore.ListAll(a.bucket, a.root+tenantsDirectory)
	for _, name := range names {
		tenantID, err := strconv.ParseUint(strings.TrimSuffix(name, "/"), 10, 64)
		if err != nil || exists(tenantID) {
			continue
		}
		isDeleted, err := a.IsMarkedDeleted(tenantID)
		if isDeleted {
			err = a.eraseSegments(tenantID)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// eraseSegments verifies the deletion, because an empty response of S3 passes for a successful one.
func (a *Archive) eraseSegments(tenantID uint64) error {
	directory := a.root + getTenantDirectory(tenantID)
	if err := objectstore.DeleteAfter(a.bucket, directory, ""); err != nil {
		return err
	}
	names, err := a.bucket.List(directory, "", 1)
	if len(names) > 0 {
		return fmt.Errorf("object %s%s exists after the deletion of tenant %d's segments", directory, names[0], tenantID)
	}
	return err
}

// ReadParts returns the parts of a pack, or none if the pack has been deleted.
func (a *Archive) ReadParts(name string) (parts []Part, err error) {
	manifest, err := a.ReadManifest(name)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, nil
	}
	for _, part := range manifest.GetParts() {
		parts = append(parts, Part{part, name})
	}
	return parts, err
}

// CheckPacksErased reports whether no pack has a part of one of tenantIDs. It adds the packs without one to
// checkedNames, and does not read those again.
func (a *Archive) CheckPacksErased(tenantIDs map[uint64]bool, checkedNames map[string]bool) (bool, error) {
	names, err := a.ListAllPacks()
	isListingCurrent := err == nil
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return checkedNames[name] }) {
		parts, err := a.ReadParts(name)
		if err != nil || slices.ContainsFunc(parts, func(part Part) bool { return tenantIDs[part.TenantId] }) {
			return false, err
		}
		// A pack that has been deleted since the listing can have a copy that the listing lacks.
		checkedNames[name], isListingCurrent = len(parts) > 0, isListingCurrent && len(parts) > 0
	}
	return isListingCurrent, err
}

// CopyParts stores parts, with their blocks, in a new pack. It omits the appends that have expired according to chained,
// which has the progress of some tenants' chains by their IDs.
func (a *Archive) CopyParts(name string, parts []Part, chained map[uint64]groupstate.Progress) error {
	var b Builder
	manifest := &archivepb.Manifest{Name: name}
	for _, part := range parts {
		copied := part.CloneVT()
		for _, block := range slices.Concat(copied.KeyBlocks, copied.AppendBlocks) {
			added, err := a.copyBlock(&b, Block{Block: block, ObjectName: part.ObjectName}, chained[part.TenantId])
			if err != nil {
				return err
			}
			block.Position, block.SizeBytes = added.Position, added.SizeBytes
		}
		manifest.Parts = append(manifest.Parts, copied)
	}
	_, err := a.PutObject(&b, manifest)
	return err
}

func (a *Archive) copyBlock(b *Builder, block Block, chained groupstate.Progress) (*archivepb.Block, error) {
	if block.Start == nil {
		page, err := a.ReadBlock(block)
		return b.addBlock(page), err
	}
	data, appends, redaction, err := a.ReadAppendsAndRedaction(block)
	if err != nil {
		return nil, err
	}
	expiredBytes, lastTime := countExpiredBytes(appends, chained)
	return b.addRedactedBlock(data[expiredBytes:], max(lastTime, redaction.LastTime)), nil
}
