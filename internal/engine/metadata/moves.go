package metadata

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// IsBalancingPaused reports whether automatic moves are refused. It takes no lock.
func (s *State) IsBalancingPaused() bool { return s.isBalancingPaused.Load() }

// GetLimitRate returns the lower of the tenant's limit_rate and that of its move, or 0 if it has neither.
// A move never limits a tenant below its reservation.
func GetLimitRate(tenant *metadatapb.Tenant) uint64 {
	if tenant.Move.GetLimitRate() == 0 {
		return tenant.LimitRate
	}
	moveLimit := max(tenant.Move.LimitRate, tenant.ReservedRate)
	return min(cmp.Or(tenant.LimitRate, moveLimit), moveLimit)
}

// IsRedirected reports whether the requests of tenant, which may be nil, go to the target of its move.
func IsRedirected(tenant *metadatapb.Tenant) bool { return tenant.GetMove().GetRedirected() }

// GetServingGroupID returns the group that receives the requests of tenant, or 0 if tenant is nil.
func GetServingGroupID(tenant *metadatapb.Tenant) uint32 {
	if IsRedirected(tenant) {
		return tenant.TargetGroupId
	}
	return tenant.GetGroupId()
}

// GetServingLogID returns the log of tenant in the group of GetServingGroupID.
func GetServingLogID(tenant *metadatapb.Tenant) uint64 {
	if IsRedirected(tenant) {
		return tenant.TargetLogId
	}
	return tenant.GetLogId()
}

// CheckNotRedirected refuses a deletion of tenant or of its records while two groups can have served it.
// Only the group of its current log confirms a deletion or a hold.
func CheckNotRedirected(tenant *metadatapb.Tenant) *fairlogv1.Failure {
	if !IsRedirected(tenant) {
		return nil
	}
	return fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_MOVING, "tenant %q is in the last round of its move to group %d",
		tenant.Name, tenant.TargetGroupId).WithRetryAfter(50 * time.Millisecond)
}

// NewMoveCompletion returns the command that makes the target of tenant's move its current log.
func NewMoveCompletion(tenant *metadatapb.Tenant) *metadatapb.Command {
	request := &metadatapb.CompleteMove{TenantId: tenant.Id, TargetLogId: tenant.TargetLogId}
	return &metadatapb.Command{Operation: &metadatapb.Command_CompleteMove{CompleteMove: request}}
}

// NewRedirectionEnd returns the command that returns tenant to the source of its move.
func NewRedirectionEnd(tenant *metadatapb.Tenant) *metadatapb.Command {
	request := &metadatapb.UpdateMove{TargetLogId: tenant.TargetLogId, Change: &metadatapb.UpdateMove_EndRedirection{EndRedirection: true}}
	return &metadatapb.Command{Operation: &metadatapb.Command_UpdateMove{UpdateMove: request}}
}

// moveTenant accepts a repeated request, during the move and after it, without any change.
func (s *State) moveTenant(request *fairlogv1.MoveTenantRequest, cause string) *fairlogv1.Failure {
	tenant, failure := s.findTenant(request.Name)
	if failure = cmp.Or(failure, s.checkGroupExists(request.GroupId)); failure != nil {
		return failure
	}
	if request.GroupId == cmp.Or(tenant.TargetGroupId, tenant.GroupId) {
		return nil
	}
	if IsRestoring(tenant) {
		return newPreconditionFailure("the restore of tenant %q has not finished", tenant.Name)
	}
	if tenant.TargetGroupId != 0 {
		return newPreconditionFailure("tenant %q is already moving to group %d", tenant.Name, tenant.TargetGroupId)
	}
	updated := proto.CloneOf(tenant)
	updated.TargetGroupId = request.GroupId
	if failure := s.checkReservation(tenant.Name, s.shares.listTargetNodes(updated), tenant.ReservedRate); failure != nil {
		return failure
	}
	updated.TargetLogId = s.allocateID()
	if s.hasRule(ruleMoveStates) {
		updated.Move = &metadatapb.MoveState{Cause: cause, Cancelable: true}
	}
	s.replaceTenant(tenant, updated)
	return nil
}

func (s *State) startMoves(request *metadatapb.StartMoves) *fairlogv1.Failure {
	if s.IsBalancingPaused() {
		return newPreconditionFailure("balancing is paused")
	}
	for _, move := range request.Moves {
		if tenant := s.tenantsByLog[move.LogId]; tenant != nil && move.GroupId != GroupID {
			_ = s.moveTenant(&fairlogv1.MoveTenantRequest{Name: tenant.Name, GroupId: move.GroupId}, move.Cause)
		}
	}
	return nil
}

func (s *State) updateMove(request *metadatapb.UpdateMove, version uint64) *fairlogv1.Failure {
	tenant := s.tenantsByLog[request.TargetLogId]
	if tenant.GetTargetLogId() != request.TargetLogId || tenant.GetMove() == nil {
		return newPreconditionFailure("no tenant is moving to log %d", request.TargetLogId)
	}
	if request.GetCancel() {
		return s.cancelMove(tenant.Name)
	}
	forbiddenVersion := tenant.Move.SealForbiddenVersion
	if request.GetEndRedirection() || forbiddenVersion != 0 && request.GetReverseRedirection() == forbiddenVersion {
		s.endRedirection(tenant)
		return nil
	}
	updated := proto.CloneOf(tenant)
	if request.GetCommit() {
		// A recovery relies on no redirection starting after it.
		isRecovering := s.groups[tenant.GroupId].Recovery != nil || s.groups[tenant.TargetGroupId].Recovery != nil
		updated.Move.Cancelable, updated.Move.SealForbiddenVersion = false, 0
		updated.Move.Redirected = tenant.Move.Redirected || !isRecovering && s.hasRule(ruleRedirections)
	}
	if request.GetForbidSeal() && IsRedirected(tenant) && s.HasFormatVersion(FormatVersion5) {
		updated.Move.SealForbiddenVersion = cmp.Or(forbiddenVersion, version)
	}
	updated.Move.LimitRate = cmp.Or(request.GetLimitRate(), tenant.Move.LimitRate)
	if progress := request.GetKeyProgress(); progress != nil && s.hasRule(ruleKeyProgress) {
		updated.Move.KeyProgress = progress
	}
	s.replaceTenant(tenant, updated)
	return nil
}

// endRedirection returns the tenant to its source, if that is unsealed or during the recovery of either group of its move.
func (s *State) endRedirection(tenant *metadatapb.Tenant) {
	if !IsRedirected(tenant) {
		return
	}
	updated := proto.CloneOf(tenant)
	updated.Move.Redirected = false
	if s.groups[tenant.TargetGroupId].Recovery == nil {
		s.replaceTenant(tenant, updated)
		return
	}
	// The lost disks can have had later records, so a sealed source must get a new epoch from its leader.
	updated.SurvivingVersion = cmp.Or(tenant.SurvivingVersion, s.version.Load())
	s.topologyVersion.Add(1)
	s.replaceTenant(tenant, updated)
	s.restartMove(updated)
}

// cancelMove forgets the target log, which its leader then drops.
func (s *State) cancelMove(name string) *fairlogv1.Failure {
	tenant, failure := s.findTenant(name)
	switch {
	case failure != nil:
		return failure
	case tenant.TargetGroupId == 0:
		return newPreconditionFailure("tenant %q is in group %d, and is not moving", name, tenant.GroupId)
	case !tenant.Move.GetCancelable():
		return newPreconditionFailure("the move of tenant %q to group %d cannot be canceled, because its source may be sealed",
			name, tenant.TargetGroupId)
	}
	s.endMove(tenant, tenant.GroupId, tenant.LogId)
	return nil
}

func (s *State) completeMove(request *metadatapb.CompleteMove) *fairlogv1.Failure {
	tenant := s.tenantsByID[request.TenantId]
	switch {
	case tenant == nil:
		return fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "tenant_id %d does not exist", request.TenantId)
	case tenant.LogId == request.TargetLogId:
		return nil
	case tenant.TargetLogId != request.TargetLogId:
		return newPreconditionFailure("tenant %q is not moving to log %d", tenant.Name, request.TargetLogId)
	}
	s.endMove(tenant, tenant.TargetGroupId, tenant.TargetLogId)
	if tenant.SurvivingVersion != 0 {
		s.topologyVersion.Add(1) // The target's leader must verify the log now.
	}
	return nil
}

func (s *State) endMove(tenant *metadatapb.Tenant, groupID uint32, logID uint64) {
	updated := proto.CloneOf(tenant)
	if logID != tenant.LogId && s.hasRule(ruleRetainedSources) {
		updated.SourceLogId = tenant.LogId
		resetLogSearch(updated)
		if epochs := updated.Epochs; len(epochs) > 0 { // Any version that has the epoch is an upper bound.
			epochs[len(epochs)-1].MetadataVersion = cmp.Or(epochs[len(epochs)-1].MetadataVersion, s.version.Load())
		}
	}
	updated.GroupId, updated.LogId = groupID, logID
	updated.TargetGroupId, updated.TargetLogId, updated.Move = 0, 0, nil
	s.replaceTenant(tenant, updated)
}
