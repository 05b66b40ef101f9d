package server

import (
	"context"
	"sync"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// An offset without a log_epoch is bare: it does not say which log it came from. If a deleted tenant of the same name
// had that offset too, it is accepted only from a connection that has just obtained it in the present log.

// pageBounds are the offsets at which a reader repeats its last read and continues after it.
type pageBounds struct{ offset, nextOffset uint64 }

// lastPages has a connection's last read of each tenant whose name was reused.
type lastPages struct{ byTenantID sync.Map }

func (p *lastPages) hasOffset(tenantID, offset uint64) bool {
	value, _ := p.byTenantID.Load(tenantID)
	last, _ := value.(pageBounds)
	return offset == last.offset || offset == last.nextOffset
}

// omitAmbiguousEpoch returns the log_epoch of a request, or 0 if neither that nor its tenantID identifies a log.
// ambiguousEpoch is the result of metadata.GetAmbiguousLogEpoch.
func omitAmbiguousEpoch(tenantID, logEpoch, ambiguousEpoch uint64) uint64 {
	if tenantID == 0 && logEpoch == ambiguousEpoch {
		return 0
	}
	return logEpoch
}

// checkBareOffset refuses an offset that may belong to a deleted tenant's log.
func (s *Server) checkBareOffset(ctx context.Context, tenantID, logEpoch, offset uint64) *fairlogv1.Failure {
	c := getCaller(ctx)
	if logEpoch != 0 || offset == 0 || c.NodeID != 0 { // A forwarding node has made this check.
		return nil
	}
	if offset > s.metadata.GetTenant(tenantID).GetAmbiguousEndOffset() || c.connection.lastPages.hasOffset(tenantID, offset) {
		return nil
	}
	// The refusal names the tenant's ID and epoch, which must be current.
	if failure := s.syncMetadata(ctx); failure != nil {
		return failure
	}
	if tenant := s.metadata.GetTenant(tenantID); tenant != nil {
		return metadata.RefuseAmbiguousOffset(tenant, offset)
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "the tenant with tenant_id %d does not exist", tenantID)
}

// recordPage lets the caller's connection use the offsets of bounds without a log_epoch.
func (s *Server) recordPage(ctx context.Context, tenantID uint64, bounds pageBounds) {
	if s.metadata.GetTenant(tenantID).GetAmbiguousEndOffset() > 0 {
		getCaller(ctx).connection.lastPages.byTenantID.Store(tenantID, bounds)
	}
}
