package archive

import (
	"slices"

	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/storage/objectstore"
)

// IsNewestSegment reports whether no segment of the tenant has a later epoch or sequence number than id. It reads no object.
func (a *Archive) IsNewestSegment(tenantID uint64, id groupstate.SegmentID) (bool, error) {
	for names, err := range objectstore.IteratePages(a.bucket, a.root+getTenantDirectory(tenantID), "") {
		if names = slices.DeleteFunc(names, isBackup); err != nil || len(names) > 0 {
			return err == nil && names[0] >= getSegmentBaseName(id)[:sequencePrefixBytes], err
		}
	}
	return true, nil
}
