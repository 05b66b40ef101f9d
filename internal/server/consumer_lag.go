package server

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/sdk"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// lagTimeout is the longest time that a page waits for leaders. It outlasts an election.
const lagTimeout = 3 * time.Second

func estimateConsumerWork(consumerCount int) time.Duration {
	return time.Duration(consumerCount) * tenantlimit.EngineWork
}

// tenantSelection selects the tenants that match all of its fields.
type tenantSelection struct {
	prefix               string
	partIndex, partCount uint32
	minLogID             uint64 // Unlike its ID, the log ID of a restored tenant is new.
}

func (t tenantSelection) matchesTenant(tenant *metadatapb.Tenant) bool {
	return tenant.LogId >= t.minLogID && strings.HasPrefix(tenant.Name, t.prefix) && fairlogv1.FindPartIndex(tenant.Name, t.partCount) == t.partIndex
}

// selectTenants returns, in name order, at most limit tenants of c whose names are above afterName.
func (s *Server) selectTenants(c *caller, selection tenantSelection, afterName string, limit int) (selected []*metadatapb.Tenant) {
	if c.TenantID != 0 {
		if tenant := s.metadata.GetTenant(c.TenantID); tenant != nil && tenant.Name > afterName && selection.matchesTenant(tenant) {
			selected = append(selected, tenant)
		}
		return selected
	}
	if afterName < selection.prefix { // ListTenants would omit the tenant whose name is the prefix.
		if tenant := s.metadata.GetTenantByName(selection.prefix); tenant != nil && selection.matchesTenant(tenant) {
			selected = append(selected, tenant)
		}
		afterName = selection.prefix
	}
	for {
		tenants := s.metadata.ListTenants(afterName, maxPageSize)
		for _, tenant := range tenants {
			if len(selected) == limit || !strings.HasPrefix(tenant.Name, selection.prefix) {
				return selected
			}
			if afterName = tenant.Name; selection.matchesTenant(tenant) {
				selected = append(selected, tenant)
			}
		}
		if len(tenants) < maxPageSize {
			return selected
		}
	}
}

// lagEntry is the query of one tenant's consumer. It has no result while consumer and failure are nil.
type lagEntry struct {
	tenantName string
	tenantID   uint64
	consumer   *fairlogv1.Consumer
	failure    *fairlogv1.Failure
}

// isPending reports whether the entry has no result, or one that a retry can change.
func (e *lagEntry) isPending() bool {
	return e.consumer == nil && (e.failure == nil || sdk.IsTransient(e.failure.Reason))
}

func validateLagRequest(request *fairlogv1.GetConsumerLagRequest) *fairlogv1.Failure {
	hasSelection := request.TenantPrefix != "" || request.PartCount != 0 || request.SinceMarker != 0 || request.PageToken != ""
	switch {
	case len(request.Tenants) > fairlogv1.MaxLagPageSize:
		return newInvalidArgument("tenants has %d elements: expected at most %d", len(request.Tenants), fairlogv1.MaxLagPageSize)
	case len(request.Tenants) > 0 && hasSelection:
		return newInvalidArgument("tenants is set: expected no tenant_prefix, part_count, since_marker or page_token")
	case request.Name == "" && request.IncludeMissing:
		return fairlogv1.ValidatePart(request.PartIndex, request.PartCount)
	}
	return cmp.Or(fairlogv1.ValidateConsumerName(request.Name), fairlogv1.ValidatePart(request.PartIndex, request.PartCount))
}

func (s *Server) getConsumerLag(ctx context.Context, request *fairlogv1.GetConsumerLagRequest) (*fairlogv1.GetConsumerLagResponse, *fairlogv1.Failure) {
	scopes := consumerReadScopes
	if request.IncludeMissing { // Each worker starts with this call, so one that cannot read fences no other.
		scopes = auth.ScopeRead
	}
	if failure := cmp.Or(getCaller(ctx).requireScope(scopes), validateLagRequest(request)); failure != nil {
		return nil, failure
	}
	response := new(fairlogv1.GetConsumerLagResponse)
	entries, failure := s.selectLagEntries(ctx, request, response)
	if failure != nil {
		return nil, failure
	}
	awaitWork(ctx, estimateConsumerWork(len(entries)))
	s.resolveLagEntries(ctx, request.Name, entries, min(cmp.Or(time.Duration(request.LeaderTimeoutMs)*time.Millisecond, lagTimeout), lagTimeout))
	for _, entry := range entries {
		switch {
		case isTenantMissing(entry.failure) && len(request.Tenants) == 0: // It has been deleted meanwhile.
		case entry.failure != nil:
			response.Failures = append(response.Failures, &fairlogv1.GetConsumerLagResponse_TenantFailure{
				Tenant: entry.tenantName, TenantId: entry.tenantID, Failure: entry.failure,
			})
		case entry.consumer.Generation != 0 || request.IncludeMissing:
			response.Consumers = append(response.Consumers, entry.consumer)
		}
	}
	return response, s.checkCallToken(ctx)
}

// selectLagEntries returns the entries of request's page, and sets the fields of response that describe the selection.
func (s *Server) selectLagEntries(
	ctx context.Context, request *fairlogv1.GetConsumerLagRequest, response *fairlogv1.GetConsumerLagResponse,
) (entries []*lagEntry, failure *fairlogv1.Failure) {
	c := getCaller(ctx)
	if c.NodeID != 0 && len(request.TenantIds) == len(request.Tenants) {
		for index, name := range request.Tenants {
			entries = append(entries, &lagEntry{tenantName: name, tenantID: request.TenantIds[index]})
		}
		return entries, nil
	}
	if failure := cmp.Or(s.syncMetadata(ctx), metadata.CheckConsumerFormat(s.metadata.GetFormatVersion())); failure != nil {
		return nil, failure
	}
	if c.TenantID == 0 { // The counter shows the activity of other tenants.
		response.NextMarker = s.metadata.GetNextID()
	} else if own := s.metadata.GetTenant(c.TenantID); own != nil {
		response.NextMarker = own.LogId + 1
	} else {
		return nil, fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "the token's tenant, with tenant_id %d, does not exist", c.TenantID)
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(request.Tenants))) {
		tenant, failure := s.lookUpTenant(c, name, 0)
		if failure != nil && !isTenantMissing(failure) {
			return nil, failure
		}
		entries = append(entries, &lagEntry{tenantName: name, tenantID: tenant.GetId(), failure: failure})
	}
	if len(request.Tenants) > 0 {
		return entries, nil
	}
	pageSize := int(min(cmp.Or(request.PageSize, fairlogv1.MaxLagPageSize), fairlogv1.MaxLagPageSize))
	selection := tenantSelection{request.TenantPrefix, request.PartIndex, request.PartCount, request.SinceMarker}
	if s.metadata.PrecedesRecovery(request.SinceMarker) { // A tenant whose deletion is lost has its earlier log.
		selection.minLogID = 0
	}
	tenants := s.selectTenants(c, selection, request.PageToken, pageSize+1)
	if len(tenants) > pageSize {
		tenants, response.NextPageToken = tenants[:pageSize], tenants[pageSize-1].Name
	}
	return newLagEntries(tenants), nil
}

func newLagEntries(tenants []*metadatapb.Tenant) (entries []*lagEntry) {
	for _, tenant := range tenants {
		entries = append(entries, &lagEntry{tenantName: tenant.Name, tenantID: tenant.Id})
	}
	return entries
}

// resolveLagEntries gives each entry a result. It repeats the temporary failures for up to timeout, unless a node calls.
func (s *Server) resolveLagEntries(ctx context.Context, name string, entries []*lagEntry, timeout time.Duration) {
	if deadline, ok := ctx.Deadline(); ok { // The other entries must reach the client before its deadline.
		timeout = min(timeout, time.Until(deadline)/4*3)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for pending := slices.Clone(entries); ; {
		s.readLagEntries(ctx, name, pending)
		// The end of a restore can take hours.
		pending = slices.DeleteFunc(pending, func(entry *lagEntry) bool {
			return !entry.isPending() || metadata.IsRestoring(s.metadata.GetTenant(entry.tenantID))
		})
		if len(pending) == 0 || getCaller(ctx).NodeID != 0 {
			return
		}
		select {
		case <-time.After(unavailableRetryDelay):
		case <-ctx.Done():
			return
		}
	}
}

// readLagEntries makes one attempt for each pending entry, in batches of one group.
func (s *Server) readLagEntries(ctx context.Context, name string, entries []*lagEntry) {
	entriesByGroup := map[uint32][]*lagEntry{}
	for _, entry := range entries {
		switch tenant := s.metadata.GetTenant(entry.tenantID); {
		case !entry.isPending():
		case tenant != nil:
			groupID := metadata.GetServingGroupID(tenant)
			entriesByGroup[groupID] = append(entriesByGroup[groupID], entry)
		default:
			entry.failure = fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "the tenant with tenant_id %d does not exist", entry.tenantID)
		}
	}
	runBatches(entriesByGroup, maxConsumerBatchCount, func(groupID uint32, batch []*lagEntry) { s.readLagBatch(ctx, name, groupID, batch) })
}

func (s *Server) readLagBatch(ctx context.Context, name string, groupID uint32, batch []*lagEntry) {
	results, leaderNodeID := s.runLocalBatch(ctx, groupID, len(batch), func(shard nodeapi.Shard, index int, done func(*fairlogv1.Consumer, *fairlogv1.Failure)) {
		shard.ReadConsumers(nodeapi.ConsumerQuery{TenantID: batch[index].tenantID, Name: name}, func(consumers []*fairlogv1.Consumer, failure *fairlogv1.Failure) {
			if failure != nil {
				done(nil, failure)
			} else {
				done(consumers[0], nil)
			}
		})
	})
	var misrouted []*lagEntry
	for index, entry := range batch {
		if entry.consumer, entry.failure = results[index].Consumer, results[index].Failure; isMisrouted(entry.failure) {
			misrouted = append(misrouted, entry)
		}
	}
	if len(misrouted) > 0 && getCaller(ctx).NodeID == 0 {
		s.forwardLagBatch(ctx, name, groupID, leaderNodeID, misrouted)
	}
}

func (s *Server) forwardLagBatch(ctx context.Context, name string, groupID, leaderHint uint32, batch []*lagEntry) {
	request, entriesByName := &fairlogv1.GetConsumerLagRequest{Name: name, IncludeMissing: true}, map[string]*lagEntry{}
	for _, entry := range batch {
		request.Tenants, request.TenantIds = append(request.Tenants, entry.tenantName), append(request.TenantIds, entry.tenantID)
		entriesByName[entry.tenantName] = entry
	}
	var response *fairlogv1.GetConsumerLagResponse
	failure := s.callLeader(ctx, groupID, leaderHint, func(_ uint32, connection grpc.ClientConnInterface) (err error) {
		attemptContext, cancel := context.WithTimeout(ctx, consumerBatchTimeout)
		defer cancel()
		response, err = fairlogv1.NewLogServiceClient(connection).GetConsumerLag(attemptContext, request)
		if failures := response.GetFailures(); len(failures) == len(batch) && isMisrouted(failures[0].Failure) {
			return sdk.NewError(failures[0].Failure)
		} else if sdk.GetFailure(err).GetReason() == fairlogv1.Reason_TIMEOUT {
			return sdk.NewError(newUnavailable("the node has not answered in time"))
		}
		return err
	})
	if failure != nil {
		for _, entry := range batch {
			entry.failure = failure
		}
		return
	}
	for _, consumer := range response.Consumers {
		if entry := entriesByName[consumer.Tenant]; entry != nil {
			entry.consumer, entry.failure = consumer, nil
		}
	}
	for _, failed := range response.Failures {
		// The leader's metadata can lack a new tenant. After a deletion, this node's lacks it in a later attempt.
		if entry := entriesByName[failed.Tenant]; entry != nil && isTenantMissing(failed.Failure) {
			entry.failure = newUnavailable("the leader of group %d does not know the tenant", groupID)
		} else if entry != nil {
			entry.failure = failed.Failure
		}
	}
}
