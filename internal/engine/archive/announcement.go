package archive

import (
	"fmt"
	"slices"
	"strings"

	"github.com/hollowmere/fairlog/internal/engine/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// A copy can add any object to a bucket, so only a deletion shows that two URLs name the same one. A node that
// announces a location therefore deletes the announcements of the earlier ones.

const announcementsDirectory = "announcements/"

// getSuccessorPrefix starts the names of the announcements that replace location. Those of earlier locations sort before it.
func getSuccessorPrefix(location *metadatapb.ArchiveLocation) string {
	rank := uint64(0)
	if location.GetNonce() != 0 {
		rank = location.NextId + 1
	}
	return fmt.Sprintf("%s%016x", announcementsDirectory, rank)
}

func getAnnouncementSuffix(nonce uint64) string { return fmt.Sprintf("-%016x", nonce) }

// PutAnnouncement must precede the proposal of the location with nonce as the successor of replaced, which may be nil.
func (a *Archive) PutAnnouncement(replaced *metadatapb.ArchiveLocation, nonce uint64) error {
	prefix := getSuccessorPrefix(replaced)
	if _, err := a.PutObject(new(Builder), &archivepb.Manifest{Name: prefix + getAnnouncementSuffix(nonce)}); err != nil {
		return err
	}
	names, err := a.listDirectory(announcementsDirectory)
	if err != nil {
		return err
	}
	return a.DeleteObjects(slices.DeleteFunc(names, func(name string) bool { return name > prefix }))
}

// IsAnnouncedBucket reports whether PutAnnouncement has run in this bucket for location, or has begun for a successor.
// It can also be false because a later copy has added an earlier announcement.
func (a *Archive) IsAnnouncedBucket(location *metadatapb.ArchiveLocation) (bool, error) {
	names, err := a.listDirectory(announcementsDirectory)
	if err != nil || len(names) == 0 {
		return false, err
	}
	for _, name := range names {
		if prefix, isOwn := strings.CutSuffix(name, getAnnouncementSuffix(location.Nonce)); isOwn {
			return names[0] > prefix, nil
		}
	}
	return names[len(names)-1] > getSuccessorPrefix(location), nil
}
