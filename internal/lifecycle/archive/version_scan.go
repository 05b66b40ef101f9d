package archive

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// A versioned bucket keeps what has been deleted or overwritten. Those versions are the operator's protection against a
// wrong deletion, so no node deletes one, and an erasure waits until they have expired. See journal/bugs/erase-time-ignores-versions.md.
//
// A month of old packs is millions of versions, too many to read. So each that was deleted before a tenant's sweep time
// counts as a copy. That is the bucket's time of an object which is stored once no current object has the tenant.

// getSweepName includes the location, because a move copies the object into a bucket that can still have the tenant.
// It includes the deletion's version, because a recovery can bring a swept tenant back.
func getSweepName(locationNonce uint64, deletion *metadatapb.Erasures_Deletion) string {
	return fmt.Sprintf("swept/%016x-%016x-%016x", deletion.TenantId, locationNonce, deletion.Version)
}

// RetainedVersionError reports a version that can have records of a deleted tenant.
type RetainedVersionError struct {
	TenantID uint64
	Version  objectstore.Version
}

func (e *RetainedVersionError) Error() string {
	text := fmt.Sprintf("the versioned bucket keeps old versions that can have records of tenant %d, such as one of %s", e.TenantID, e.Version.Name)
	if e.Version.Lock != "" {
		text += ", which is under " + e.Version.Lock
	}
	return text + "; a lifecycle rule or the operator must delete them"
}

// VersionScan finds the deleted tenants of which one bucket has no version left. It is not safe for concurrent use.
type VersionScan struct {
	LocationNonce uint64
	sweepTimes    map[uint64]time.Time // By tenant ID.
	// No version of the packs up to the name after is a copy of one of candidateIDs.
	candidateIDs []uint64
	after        string
}

// CountErased returns the length of a prefix of deletions of whose tenants no version is left. If that is 0, it returns an
// error, which is a *RetainedVersionError unless a request has failed. No current object may have one of the tenants.
// A call continues the listing of the previous one, so that a wait of weeks lists each version once.
func (s *VersionScan) CountErased(a *Archive, deletions []*metadatapb.Erasures_Deletion) (int, error) {
	listsVersions, err := a.bucket.ListsVersions(a.root + markerName)
	if err != nil {
		return 0, err
	} else if !listsVersions {
		return len(deletions), nil
	}
	if err := s.loadSweepTimes(a, deletions); err != nil {
		return 0, err
	}
	var tenantIDs []uint64
	for _, deletion := range deletions {
		tenantIDs = append(tenantIDs, deletion.TenantId)
	}
	if count := len(s.candidateIDs); count == 0 || count > len(tenantIDs) || !slices.Equal(s.candidateIDs, tenantIDs[:count]) {
		s.candidateIDs, s.after = tenantIDs, ""
	}
	if err := s.scanPacks(a); err != nil {
		return 0, err
	}
	for index, tenantID := range s.candidateIDs {
		version, err := a.bucket.FindVersion(a.root+getTenantDirectory(tenantID), "", func(objectstore.Version) bool { return true })
		if version != nil {
			err = &RetainedVersionError{tenantID, *version}
		}
		if err != nil && index == 0 {
			return 0, err
		} else if err != nil {
			return index, nil
		}
	}
	return len(s.candidateIDs), nil
}

// loadSweepTimes sets sweepTimes to those of deletions, and stores the objects that are missing.
func (s *VersionScan) loadSweepTimes(a *Archive, deletions []*metadatapb.Erasures_Deletion) error {
	known := s.sweepTimes
	s.sweepTimes = map[uint64]time.Time{}
	for _, deletion := range deletions {
		s.sweepTimes[deletion.TenantId] = known[deletion.TenantId]
	}
	for _, deletion := range deletions {
		if !s.sweepTimes[deletion.TenantId].IsZero() {
			continue
		}
		name, isCurrent := getSweepName(s.LocationNonce, deletion), func(version objectstore.Version) bool { return version.IsCurrent }
		version, err := a.bucket.FindVersion(a.root+name, "", isCurrent)
		if version == nil && err == nil {
			if _, err = a.PutObject(new(Builder), &archivepb.Manifest{Name: name}); err == nil {
				version, err = a.bucket.FindVersion(a.root+name, "", isCurrent)
			}
		}
		if version == nil || version.PutTime.IsZero() {
			return cmp.Or(err, fmt.Errorf("the bucket's listing of versions lacks the time of %s%s", a.root, name))
		}
		s.sweepTimes[deletion.TenantId] = version.PutTime
	}
	return nil
}

// scanPacks cuts candidateIDs at the first tenant that an old pack can have. It fails if that would leave none.
func (s *VersionScan) scanPacks(a *Archive) error {
	previousName := s.after
	version, err := a.bucket.FindVersion(a.root+packsDirectory, s.after, func(version objectstore.Version) bool {
		if version.Name != previousName {
			s.after, previousName = previousName, version.Name
		}
		index := slices.IndexFunc(s.candidateIDs, func(tenantID uint64) bool {
			return !version.IsCurrent && !version.PutTime.After(s.sweepTimes[tenantID]) && !version.DeleteTime.After(s.sweepTimes[tenantID])
		})
		if index > 0 {
			s.candidateIDs = s.candidateIDs[:index]
		}
		return index == 0
	})
	if version != nil {
		return &RetainedVersionError{s.candidateIDs[0], *version}
	}
	return err
}
