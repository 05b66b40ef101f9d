package archiver

import (
	"errors"
	"fmt"
	"sort"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
)

// erasureConfirmation waits until one location of the archive has no old version of the swept tenants.
type erasureConfirmation struct {
	// No current object or running upload has a tenant that was deleted up to the metadata version sweptVersion.
	// Up to erasedVersion, that holds only for the objects that an erasure has found.
	sweptVersion, erasedVersion uint64
	scan                        archive.VersionScan
	isRunning                   bool
	nextScanAt                  time.Duration
	err                         error // Of the last scan.
}

// confirmErasures does not use runJob, because a refused listing of versions must not pause the uploads.
func (c *coordinator) confirmErasures(now time.Duration, a *archive.Archive) {
	confirmation, deletions := c.confirmation, c.config.Metadata.ListUnerased(metadata.ArchiveNodeID)
	if confirmation.isRunning || now < confirmation.nextScanAt {
		return
	}
	deletions = deletions[:sort.Search(len(deletions), func(index int) bool { return deletions[index].Version > confirmation.sweptVersion })]
	if confirmation.isRunning = len(deletions) > 0; !confirmation.isRunning {
		confirmation.err = nil
		return
	}
	var erasedCount int
	var err error
	c.config.Loop.Go(func() { erasedCount, err = confirmation.scan.CountErased(a, deletions) }, func() {
		confirmation.err = err
		if err != nil || confirmation.scan.LocationNonce != c.config.Metadata.GetArchiveLocation().GetNonce() {
			confirmation.isRunning, confirmation.nextScanAt = false, now+c.config.Interval
			return
		}
		command := metadata.NewErasureConfirmation(metadata.ArchiveNodeID, deletions[erasedCount-1].Version, c.config.Loop.UnixNano())
		c.config.Host.ProposeMetadata(command, func(*fairlogv1.Failure) { confirmation.isRunning = false })
	})
}

// reportErasure adds the reason for which the archive's erasures are not confirmed, if there is one.
func (c *coordinator) reportErasure(report *fairlogv1.NodeReport) {
	if c.confirmation == nil || c.confirmation.err == nil {
		return
	}
	severity, cause := "info", c.confirmation.err.Error() // The operator has chosen to keep versions.
	if _, isRetained := errors.AsType[*archive.RetainedVersionError](c.confirmation.err); !isRetained {
		severity, cause = "warning", "the bucket's old versions cannot be listed: "+cause
	}
	report.Archive.ErasureObstacle = fmt.Sprintf("%.1000q", cause)
	report.Problems = append(report.Problems, &fairlogv1.Problem{Kind: "erasure_waiting", Severity: severity,
		Message: fmt.Sprintf("The erasure of deleted tenants waits for the archive: %s.", report.Archive.ErasureObstacle)})
}
