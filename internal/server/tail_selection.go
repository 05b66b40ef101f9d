package server

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

const (
	// discoveryInterval is the time between a Tail's searches for new tenants, and between its reads of unknown positions.
	discoveryInterval = 100 * time.Millisecond
	// defaultHeartbeatInterval applies to a Tail with a consumer or a selection, and over HTTP.
	defaultHeartbeatInterval = 10 * time.Second
)

// selectsTenants reports whether request follows the tenants that match its prefix and part. It does not depend on the
// positions, which a resumed call adds.
func selectsTenants(request *fairlogv1.TailRequest) bool { return request.TenantPrefix != nil }

func validateTailRequest(request *fairlogv1.TailRequest) *fairlogv1.Failure {
	var failure *fairlogv1.Failure
	switch interval := time.Duration(request.HeartbeatIntervalMs) * time.Millisecond; {
	case interval != 0 && (interval < fairlogv1.MinHeartbeatInterval || interval > fairlogv1.MaxHeartbeatInterval):
		return newInvalidArgument("the heartbeat interval is %v: expected %v to %v", interval, fairlogv1.MinHeartbeatInterval, fairlogv1.MaxHeartbeatInterval)
	case len(request.StreamPrefix) > fairlogv1.MaxStreamNameBytes:
		return newInvalidArgument("stream_prefix has %d bytes: expected at most %d", len(request.StreamPrefix), fairlogv1.MaxStreamNameBytes)
	case !selectsTenants(request) && (request.PartCount != 0 || request.Consumer != "" && len(request.Positions) == 0):
		return newInvalidArgument("tenant_prefix is unset: expected one with part_count, or with a consumer and no positions. The empty prefix selects all tenants")
	case request.Consumer != "":
		failure = fairlogv1.ValidateConsumerName(request.Consumer)
	}
	if len(request.Positions) > 0 || !selectsTenants(request) {
		failure = cmp.Or(failure, validatePositions(request.Positions))
	}
	return cmp.Or(failure, fairlogv1.ValidatePart(request.PartIndex, request.PartCount))
}

// tailDiscovery adds the positions of a Tail that its request does not state: those of a consumer, and of selected tenants.
// One goroutine uses it.
type tailDiscovery struct {
	stream    *tailStream
	consumer  string
	selection *tenantSelection // Nil if the Tail follows only the request's positions.
	stated    []*fairlogv1.TailPosition

	nextTenantID  uint64          // The ID counter at the last search.
	followedIDs   map[uint64]bool // Of the selected tenants at that search.
	pending       []*lagEntry     // Their positions are not known yet.
	reservedCount int             // Of tenantlimit.TailPositions, for the selected tenants.

	// Each group has at most one read of positions, whose entries are not in pending meanwhile.
	isGroupReading map[uint32]bool
	finishedReads  chan positionRead
	reads          sync.WaitGroup
}

// positionRead is one attempt to read the positions of entries.
type positionRead struct {
	groupID uint32
	entries []*lagEntry
}

// newTailDiscovery returns nil if request states all of its positions. Otherwise it removes those that start from the
// consumer, and the caller must call release.
func (t *tailStream) newTailDiscovery(request *fairlogv1.TailRequest) (*tailDiscovery, *fairlogv1.Failure) {
	s, d := t.server, &tailDiscovery{stream: t, consumer: request.Consumer, stated: slices.Clone(request.Positions)}
	d.isGroupReading, d.finishedReads = map[uint32]bool{}, make(chan positionRead)
	if selectsTenants(request) {
		d.selection = &tenantSelection{prefix: request.GetTenantPrefix(), partIndex: request.PartIndex, partCount: request.PartCount}
	} else if request.Consumer == "" {
		return nil, nil
	}
	if failure := cmp.Or(s.awaitCurrentMetadata(t.ctx), s.checkConsumerFormat(t.ctx)); failure != nil {
		return nil, failure
	}
	request.Positions = slices.DeleteFunc(request.Positions, func(position *fairlogv1.TailPosition) bool {
		if request.Consumer == "" || position.TenantId|position.LogEpoch|position.Offset != 0 {
			return false
		}
		tenant, failure := s.lookUpTenant(t.caller, position.Tenant, 0)
		d.pending = append(d.pending, &lagEntry{tenantName: position.Tenant, tenantID: tenant.GetId(), failure: failure})
		return true
	})
	if failure := d.findNewTenants(); failure != nil {
		return nil, failure
	}
	return d, nil
}

func (d *tailDiscovery) release() {
	if d.reservedCount > 0 {
		d.stream.caller.account.Release(tenantlimit.TailPositions, d.reservedCount)
	}
}

// findNewTenants adds the selected tenants that have been created since the last search to pending.
func (d *tailDiscovery) findNewTenants() *fairlogv1.Failure {
	s, c := d.stream.server, d.stream.caller
	nextTenantID := s.metadata.GetNextID()
	if c.TenantID != 0 && d.selection != nil && s.metadata.GetTenant(c.TenantID) == nil {
		return fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "the token's tenant, with tenant_id %d, does not exist", c.TenantID)
	}
	if d.selection == nil || nextTenantID == d.nextTenantID {
		return nil
	}
	tenants := s.selectTenants(c, *d.selection, "", maxPositionsPerTail+1)
	if len(tenants) > maxPositionsPerTail {
		return newTooLarge("the tail selects over %d tenants: divide them among several calls with part_count", maxPositionsPerTail)
	}
	if len(tenants) > d.reservedCount {
		if failure := c.account.TryGrow(tenantlimit.TailPositions, d.reservedCount, len(tenants)); failure != nil {
			return failure
		}
		d.reservedCount = len(tenants)
	}
	statedIDs, followedIDs := map[string]uint64{}, make(map[uint64]bool, len(tenants))
	for _, position := range d.stated {
		statedIDs[position.Tenant] = position.TenantId
	}
	for _, tenant := range tenants {
		statedID, isStated := statedIDs[tenant.Name]
		if followedIDs[tenant.Id] = true; !d.followedIDs[tenant.Id] && (!isStated || statedID != 0 && statedID != tenant.Id) {
			d.pending = append(d.pending, &lagEntry{tenantName: tenant.Name, tenantID: tenant.Id})
		}
	}
	d.nextTenantID, d.followedIDs, d.stated = nextTenantID, followedIDs, nil
	return nil
}

// startPositionReads reads the pending positions of each group on a goroutine, so that a silent leader delays no other group.
func (d *tailDiscovery) startPositionReads(ctx context.Context) {
	s, entriesByGroup := d.stream.server, map[uint32][]*lagEntry{}
	d.pending = slices.DeleteFunc(d.pending, func(entry *lagEntry) bool {
		var groupID uint32 // The entries of deleted tenants wait for no leader.
		if tenant := s.metadata.GetTenant(entry.tenantID); tenant != nil {
			groupID = metadata.GetServingGroupID(tenant)
		}
		if d.isGroupReading[groupID] {
			return false
		}
		entriesByGroup[groupID] = append(entriesByGroup[groupID], entry)
		return true
	})
	for groupID, entries := range entriesByGroup {
		d.isGroupReading[groupID] = true
		d.reads.Go(func() {
			attemptContext, cancel := context.WithTimeout(ctx, lagTimeout)
			defer cancel()
			s.readLagEntries(attemptContext, d.consumer, entries)
			select {
			case d.finishedReads <- positionRead{groupID, entries}:
			case <-ctx.Done():
			}
		})
	}
}

// startKnownPositions follows the entries that read has resolved, and returns the others to pending.
func (d *tailDiscovery) startKnownPositions(read positionRead) {
	t := d.stream
	delete(d.isGroupReading, read.groupID)
	for _, entry := range read.entries {
		if entry.isPending() {
			d.pending = append(d.pending, entry)
			continue
		}
		position := t.newPosition(&fairlogv1.TailPosition{
			Tenant: entry.tenantName, TenantId: entry.tenantID, LogEpoch: entry.consumer.GetLogEpoch(), Offset: entry.consumer.GetOffset(),
		}, entry.tenantID, cmp.Or(entry.failure, sdk.CheckConsumerStart(entry.consumer)))
		position.followsStart = entry.consumer.GetGeneration() == 0
		t.activeCount.Add(1)
		t.markReady(position)
	}
}

// run returns once no position is left to add, or the stream ends. It counts as one of the stream's active positions.
func (d *tailDiscovery) run() error {
	t := d.stream
	ticker := time.NewTicker(discoveryInterval)
	defer ticker.Stop()
	defer d.reads.Wait()
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	d.startPositionReads(ctx)
	for heartbeatTime := time.Now(); ; {
		if len(d.pending)+len(d.isGroupReading) == 0 && d.selection == nil {
			t.activeCount.Add(-1)
			signalWakeup(t.wakeup)
			return nil
		}
		select {
		case read := <-d.finishedReads:
			d.startKnownPositions(read)
			continue
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		}
		if failure := d.findNewTenants(); failure != nil {
			return newStatusError(failure)
		}
		d.startPositionReads(ctx)
		if time.Since(heartbeatTime) >= t.heartbeatInterval { // The stream can have no tenant that sends one.
			if err := t.output.sendResponse(&fairlogv1.TailResponse{Heartbeat: true}); err != nil {
				return err
			}
			heartbeatTime = time.Now()
		}
	}
}

// scheduleHeartbeat ends added at the position's heartbeatTime, so that a read confirms the log's end. The result starts
// the timer, and must be called only once added is subscribed.
func (t *tailStream) scheduleHeartbeat(position *tailPosition, added *subscription) (start func()) {
	if t.heartbeatInterval == 0 {
		return func() {}
	}
	var timer atomic.Pointer[time.Timer]
	heartbeatTime, onEnd := position.heartbeatTime, added.onEnd
	added.onEnd = func() {
		if started := timer.Load(); started != nil {
			started.Stop()
		}
		onEnd()
	}
	return func() { timer.Store(time.AfterFunc(time.Until(heartbeatTime), added.EndSubscription)) }
}

// sendTailPage sends result, which position has just passed, and releases it.
func (t *tailStream) sendTailPage(position *tailPosition, result *page) error {
	response := position.newResponse(nil)
	response.EndOffset, response.Heartbeat = result.EndOffset, len(result.Records) == 0
	if t.heartbeatInterval != 0 {
		position.heartbeatTime = time.Now().Add(t.heartbeatInterval)
	}
	if prefix := position.streamPrefix; prefix != "" {
		// A page with a reservation is read again by the offsets of all its records.
		if selected := selectStreamPrefix(result.Records, prefix); len(selected) == 0 || result.reservedBytes == 0 {
			result.Records = selected
		} else {
			result.streamPrefix = prefix
		}
	}
	return t.output.sendPage(result, response)
}

// selectStreamPrefix returns the records whose stream starts with prefix. It does not modify records.
func selectStreamPrefix(records []*fairlogv1.Record, prefix string) []*fairlogv1.Record {
	if prefix == "" {
		return records
	}
	return slices.DeleteFunc(slices.Clone(records), func(record *fairlogv1.Record) bool { return !strings.HasPrefix(record.Stream, prefix) })
}
