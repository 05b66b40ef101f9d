package nodeapi

import (
	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate"
	"github.com/hollowmere/fairlog/internal/storage/record"
)

// Restorer fills the logs of restored tenants. The rules of Shard apply to it.
type Restorer interface {
	// RestoreLog commits one step, as bulk work of the tenant. It refuses a step while another is in progress.
	RestoreLog(step RestoreStep, done func(RestoreResult, *fairlogv1.Failure))
}

// RestoreStep has at most one of Appends, KeyPage and Log. With none it only asks for the result.
type RestoreStep struct {
	TenantID uint64
	// Appends are consecutive. If they start above the log's end, all earlier appends count as trimmed.
	Appends []record.Append
	KeyPage []byte
	// Log is the finished log, detached.
	Log *groupstate.Log
}

// RestoreResult is the committed state of a log after a step.
type RestoreResult struct {
	StartOffset, EndOffset uint64
	LastTime               int64 // The commit time of the last append or fence.
	IsFilled               bool  // A step with Log has been committed.
}
