package archive

import (
	"errors"
	"fmt"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive/archivepb"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// No object refers to a tenant's newest segments and packs, so a bucket without them looks like an earlier state.
// Each group therefore lists how far its logs have been uploaded.

// endsDirectory sorts before the marker, so a copy in the order of a listing has it once it counts as an archive.
const endsDirectory = "ends/"

// LogEnd is a comparable archivepb.LogEnd.
type LogEnd struct {
	TenantID, LogEpoch, Offset uint64
	KeyTime                    int64
}

// PutLogEnds replaces the list of a group. Any earlier list is still a lower bound, so the order of the calls does not matter.
func (a *Archive) PutLogEnds(groupID uint32, ends []LogEnd) error {
	manifest := &archivepb.Manifest{Name: fmt.Sprintf("%s%d", endsDirectory, groupID)}
	for _, end := range ends {
		manifest.LogEnds = append(manifest.LogEnds, &archivepb.LogEnd{TenantId: end.TenantID, LogEpoch: end.LogEpoch, Offset: end.Offset, KeyTime: end.KeyTime})
	}
	object, err := new(Builder).endObject(manifest)
	if err != nil {
		return err
	}
	return a.bucket.Put(a.root+manifest.Name, object) // A read could return another call's list.
}

// ReadLogEnds returns the lists of all groups, by tenant ID. It must precede the listings of the packs and segments.
func (a *Archive) ReadLogEnds() (map[uint64][]LogEnd, error) {
	names, err := a.listDirectory(endsDirectory)
	ends := map[uint64][]LogEnd{}
	for _, name := range names {
		manifest, err := a.ReadManifest(name)
		if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return nil, err
		}
		for _, end := range manifest.GetLogEnds() {
			ends[end.TenantId] = append(ends[end.TenantId], LogEnd{end.TenantId, end.LogEpoch, end.Offset, end.KeyTime})
		}
	}
	return ends, err
}

// CheckEnds returns an error that names what h lacks of ends. It ignores the other epochs, which a recovery can have cut.
func (h *History) CheckEnds(ends []LogEnd) error {
	for _, end := range ends {
		switch {
		case end.LogEpoch != metadata.GetLogEpoch(h.tenant):
		case h.Log.EndOffset < end.Offset:
			return fmt.Errorf("the bucket lacks the objects with its offsets %d to %d", h.Log.EndOffset, end.Offset-1)
		case h.Log.LastTime < end.KeyTime:
			return fmt.Errorf("the bucket lacks the objects with its keys of the commit times %d to %d", h.Log.LastTime+1, end.KeyTime)
		}
	}
	return nil
}
