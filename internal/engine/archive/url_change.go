package archive

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/hollowmere/fairlog/internal/engine/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

const (
	urlChangesDirectory  = "url-changes/"
	urlChangeFormat      = urlChangesDirectory + "%016x-%016x"
	completionsDirectory = "completions/"
)

func getURLChangeName(location *metadatapb.ArchiveLocation) string {
	return fmt.Sprintf(urlChangeFormat, location.NextId, location.Nonce)
}

// getCompletionName names the object which states that the bucket of a location has all that the earlier one has.
// It is never stored in the earlier bucket, because a copy can bring objects in any order.
func getCompletionName(nonce uint64) string {
	return fmt.Sprintf("%s%016x", completionsDirectory, nonce)
}

// PutURLChange records in the earlier bucket that the cluster has continued at location.
func (a *Archive) PutURLChange(location *metadatapb.ArchiveLocation) error {
	_, err := a.PutObject(new(Builder), &archivepb.Manifest{Name: getURLChangeName(location)})
	return err
}

// PutCompletion records that no earlier bucket has more than this one, which has the location with nonce.
func (a *Archive) PutCompletion(nonce uint64) error {
	_, err := a.PutObject(new(Builder), &archivepb.Manifest{Name: getCompletionName(nonce)})
	return err
}

// PutGroupCompletion is PutCompletion for tenantIDs alone. It keeps the group's first list, whose tenants can have moved.
func (a *Archive) PutGroupCompletion(nonce uint64, groupID uint32, tenantIDs []uint64) error {
	manifest := &archivepb.Manifest{Name: fmt.Sprintf("%s-%d", getCompletionName(nonce), groupID)}
	if _, err := a.bucket.GetSuffix(a.root+manifest.Name, 1); !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	for _, tenantID := range tenantIDs {
		manifest.Parts = append(manifest.Parts, &archivepb.Part{TenantId: tenantID})
	}
	_, err := a.PutObject(new(Builder), manifest)
	return err
}

// IsCompleteAt reports whether location is the archive's first, or the bucket has its object of PutCompletion.
// It returns false if the request fails.
func (a *Archive) IsCompleteAt(location *metadatapb.ArchiveLocation) bool {
	if location.NextId == 0 {
		return true
	}
	_, err := a.bucket.GetSuffix(a.root+getCompletionName(location.Nonce), 1)
	return err == nil
}

// FindLocation returns the first of nonces whose location the bucket has, or 0. It also returns 0 if the bucket records
// a change, not before known, to a location that it lacks.
func (a *Archive) FindLocation(known *metadatapb.ArchiveLocation, nonces []uint64) (uint64, error) {
	if err := a.checkLaterLocations(known); errors.Is(err, ErrLocationMissing) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	for _, nonce := range nonces {
		if err := a.CheckLocation(nonce); !errors.Is(err, ErrLocationMissing) {
			return nonce, err
		}
	}
	return 0, nil
}

// checkLaterLocations returns ErrLocationMissing if the bucket lacks known, or the location of a change that is not earlier.
func (a *Archive) checkLaterLocations(known *metadatapb.ArchiveLocation) error {
	if known.GetNonce() != 0 {
		if err := a.CheckLocation(known.Nonce); err != nil {
			return err
		}
	}
	names, err := a.listDirectory(urlChangesDirectory)
	if err != nil {
		return err
	}
	for _, name := range names {
		var nextID, nonce uint64
		if _, err := fmt.Sscanf(name, urlChangeFormat, &nextID, &nonce); err != nil || nextID < known.GetNextId() {
			continue
		}
		if err := a.CheckLocation(nonce); errors.Is(err, ErrLocationMissing) {
			return fmt.Errorf("%w, or delete %s%s if that copy is lost", err, a.root, name)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// omitCompletedTenants returns those of tenants that precede location, and that none of its completions covers.
func (a *Archive) omitCompletedTenants(location *metadatapb.ArchiveLocation, tenants []*metadatapb.Tenant) ([]*metadatapb.Tenant, error) {
	if location.GetNextId() == 0 {
		return nil, nil
	}
	names, err := a.listDirectory(completionsDirectory)
	if err != nil || slices.Contains(names, getCompletionName(location.Nonce)) {
		return nil, err
	}
	isCompleted := map[uint64]bool{}
	for _, name := range names {
		if !strings.HasPrefix(name, getCompletionName(location.Nonce)) {
			continue
		}
		parts, err := a.ReadParts(name)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return nil, err
		}
		for _, part := range parts {
			isCompleted[part.TenantId] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(tenants), func(tenant *metadatapb.Tenant) bool {
		return tenant.Id >= location.NextId || isCompleted[tenant.Id]
	}), nil
}

// CheckURLChanges fails if another bucket can have later objects of tenants. known is the location in the node's metadata,
// or nil. isVerified reports whether a segment follows a verification of its chain at known.
func (a *Archive) CheckURLChanges(known *metadatapb.ArchiveLocation, tenants []*metadatapb.Tenant, isVerified func(groupstate.SegmentID) bool) error {
	if err := a.checkLaterLocations(known); err != nil {
		return err
	}
	tenants, err := a.omitCompletedTenants(known, tenants)
	if err != nil {
		return err
	}
	for _, tenant := range tenants {
		heads, err := a.findHeads(tenant)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
		if !slices.ContainsFunc(heads, func(head segment) bool { return isVerified(getSegmentID(head.getLink())) }) {
			return fmt.Errorf("the bucket of the earlier --archive-url can have more of tenant %q: copy the objects that this one lacks, "+
				"and once that has ended, create %s%s with any content", tenant.Name, a.root, getCompletionName(known.Nonce))
		}
	}
	return nil
}
