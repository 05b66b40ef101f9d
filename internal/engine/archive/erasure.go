package archive

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/hollowmere/fairlog/internal/engine/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// A tenant's segments are deleted only if an object marks it as deleted. Its absence from the metadata does not
// suffice: a recovery of the metadata can lose a tenant, whose segments are then all that is left of it.

func getDeletionName(tenantID uint64) string { return fmt.Sprintf("deleted/%d", tenantID) }

// MarkDeleted lets EraseDeleted delete the segments of a tenant, also those that arrive later.
func (a *Archive) MarkDeleted(tenantID uint64) error {
	_, err := a.PutObject(new(Builder), &archivepb.Manifest{Name: getDeletionName(tenantID)})
	return err
}

// EraseDeleted deletes the segments of the marked tenants. It skips those for which exists is true.
func (a *Archive) EraseDeleted(exists func(tenantID uint64) bool) error {
	names, err := objectstore.ListAll(a.bucket, a.root+tenantsDirectory)
	for _, name := range names {
		tenantID, err := strconv.ParseUint(strings.TrimSuffix(name, "/"), 10, 64)
		if err != nil || exists(tenantID) {
			continue
		}
		if _, err = a.ReadManifest(getDeletionName(tenantID)); err == nil {
			err = objectstore.DeleteAfter(a.bucket, a.root+getTenantDirectory(tenantID), "")
		}
		if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return err
		}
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

// CopyParts stores parts, with their blocks, in a new pack.
func (a *Archive) CopyParts(name string, parts []Part) error {
	var b Builder
	manifest := &archivepb.Manifest{Name: name}
	for _, part := range parts {
		copied := part.CloneVT()
		for _, block := range slices.Concat(copied.KeyBlocks, copied.AppendBlocks) {
			content, err := a.ReadBlock(Block{Block: block, ObjectName: part.ObjectName})
			if err != nil {
				return err
			}
			added := b.addBlock(content)
			block.Position, block.SizeBytes = added.Position, added.SizeBytes
		}
		manifest.Parts = append(manifest.Parts, copied)
	}
	_, err := a.PutObject(&b, manifest)
	return err
}
