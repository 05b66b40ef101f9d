package server

import (
	"context"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
)

// In each denialInterval, the audit log lists the first maxListedDenialCount denied calls of each of the first
// maxDeniedTokenCount tokens, and counts the others. So one token's flood neither fills the disk nor hides another's calls.
const (
	denialInterval       = time.Minute
	maxListedDenialCount = 10
	maxDeniedTokenCount  = 100
)

// denialTable counts the denied calls of the current denialInterval. The zero value is ready, and safe for concurrent use.
type denialTable struct {
	mutex     sync.Mutex
	startTime time.Time
	// counts has the calls by token. Its key has no address. The empty key stands for the tokens above maxDeniedTokenCount.
	counts map[clientIdentity]int
}

// addDenial counts a call, and reports whether it gets an entry of its own.
func (t *denialTable) addDenial(client clientIdentity) (isListed bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.counts == nil {
		t.startTime, t.counts = time.Now(), map[clientIdentity]int{}
	}
	if client.address = ""; t.counts[client] == 0 && len(t.counts) >= maxDeniedTokenCount {
		client = clientIdentity{}
	}
	t.counts[client]++
	return t.counts[client] <= maxListedDenialCount
}

// takeCounts ends the interval and returns its counts, unless it began after latestStartTime.
func (t *denialTable) takeCounts(latestStartTime time.Time) (counts map[clientIdentity]int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.startTime.After(latestStartTime) {
		counts, t.counts = t.counts, nil
	}
	return counts
}

// auditDenial logs a call if failure is PERMISSION_DENIED. The entry has no other values of the request, whose size the client chooses.
func (s *Server) auditDenial(ctx context.Context, operation, tenant string, failure *fairlogv1.Failure) {
	if failure.GetReason() != fairlogv1.Reason_PERMISSION_DENIED {
		return
	}
	if client := getCaller(ctx).getClientIdentity(); s.denials.addDenial(client) {
		entry := auditEntry{operation: operation, tenant: tenant[:min(len(tenant), metadata.MaxNameBytes)]}
		s.writeAuditRecord(client, entry, "outcome", "refused", "error", failure.Message, "reason", failure.Reason.String())
	}
}

// auditOmittedDenials logs the number of denied calls without an entry, unless their interval began after latestStartTime.
func (s *Server) auditOmittedDenials(latestStartTime time.Time) {
	for client, count := range s.denials.takeCounts(latestStartTime) {
		if count > maxListedDenialCount {
			s.writeAuditRecord(client, auditEntry{operation: "omitted_denials"},
				"outcome", "refused", "reason", fairlogv1.Reason_PERMISSION_DENIED.String(), "call_count", count-maxListedDenialCount)
		}
	}
}
