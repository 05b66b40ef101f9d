package archive

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

const (
	urlChangesDirectory = "url-changes/" // A copy in the order of the names reaches it last.
	urlChangeFormat     = urlChangesDirectory + "%016x-%016x"
)

func getURLChangeName(location *metadatapb.ArchiveLocation) string {
	return fmt.Sprintf(urlChangeFormat, location.NextId, location.Nonce)
}

// PutURLChange records in the earlier bucket that the cluster has continued at location. In the bucket of location,
// the object is evidence of a copy that followed the change.
func (a *Archive) PutURLChange(location *metadatapb.ArchiveLocation) error {
	_, err := a.PutObject(new(Builder), &archivepb.Manifest{Name: getURLChangeName(location)})
	return err
}

// IsCompleteAt reports whether location is the archive's first, or the bucket has its object of PutURLChange.
// It returns false if the request fails.
func (a *Archive) IsCompleteAt(location *metadatapb.ArchiveLocation) bool {
	if location.NextId == 0 {
		return true
	}
	_, err := a.bucket.GetSuffix(a.root+getURLChangeName(location), 1)
	return err == nil
}

// CheckURLChanges fails if another bucket can have later objects of tenants. known is the location in the node's metadata,
// or nil. isVerified reports whether a segment follows a verification of its chain at known.
func (a *Archive) CheckURLChanges(known *metadatapb.ArchiveLocation, tenants []*metadatapb.Tenant, isVerified func(groupstate.SegmentID) bool) error {
	if known.GetNonce() != 0 {
		if err := a.CheckLocation(known.Nonce); err != nil {
			return err
		}
	}
	names, err := a.listDirectory(urlChangesDirectory)
	if err != nil {
		return err
	}
	isCopyComplete := known.GetNonce() == 0
	for _, name := range names {
		var nextID, nonce uint64
		if _, err := fmt.Sscanf(name, urlChangeFormat, &nextID, &nonce); err != nil {
			continue
		}
		if isCopyComplete = isCopyComplete || nonce == known.GetNonce(); nextID < known.GetNextId() {
			continue
		}
		if err := a.CheckLocation(nonce); errors.Is(err, ErrLocationMissing) {
			return fmt.Errorf("%w, or delete %s%s if that copy is lost", err, a.root, name)
		} else if err != nil {
			return err
		}
	}
	for _, tenant := range tenants {
		if isCopyComplete || tenant.Id >= known.NextId {
			continue
		}
		heads, err := a.findHeads(tenant)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return err
		}
		if !slices.ContainsFunc(heads, func(head segment) bool { return isVerified(getSegmentID(head.getLink())) }) {
			return fmt.Errorf("the bucket of the earlier --archive-url can have more of tenant %q: copy the objects that this one lacks, "+
				"and then create %s%s with any content unless it exists", tenant.Name, a.root, getURLChangeName(known))
		}
	}
	return nil
}
