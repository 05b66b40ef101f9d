package metadata

import (
	"cmp"
	"net"
	"regexp"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/placement"
)

// Limits of the metadata.
const (
	MaxNodeID            = 1<<nodeIDBits - 1
	MaxGroupCount        = 4096
	MaxTenantCount       = 100_000
	MaxCreateTenantCount = 1000 // In one command.
	MaxWeight            = 10_000
	MaxNameBytes         = 128
	MinKeyRetention      = 24 * time.Hour
	MinMaxKeyAge         = time.Hour

	maxRevokedTokenCount = 100_000
	maxTokenIDBytes      = 64
	maxAddressBytes      = 255
	maxRate              = 1 << 40 // Sums of rates, and products with weights, fit in an int64.
	maxRetention         = 100 * 365 * 24 * time.Hour
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

func newArgumentFailure(format string, arguments ...any) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_INVALID_ARGUMENT, format, arguments...)
}

func newPreconditionFailure(format string, arguments ...any) *fairlogv1.Failure {
	return fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, format, arguments...)
}

// ValidateCommand refuses a command that Apply would refuse in any state.
func ValidateCommand(command *metadatapb.Command) *fairlogv1.Failure {
	switch operation := command.GetOperation().(type) {
	case *metadatapb.Command_CreateTenants:
		return validateCreateTenants(operation.CreateTenants.GetTenants())
	case *metadatapb.Command_UpdateTenant:
		return validateUpdateTenant(operation.UpdateTenant)
	case *metadatapb.Command_DeleteTenant:
		return validateName("tenant name", operation.DeleteTenant.GetName())
	case *metadatapb.Command_CompleteDeletions:
		return validateCompleteDeletions(operation.CompleteDeletions)
	case *metadatapb.Command_MoveTenant:
		return cmp.Or(validateName("tenant name", operation.MoveTenant.GetName()),
			validateRange("group_id", operation.MoveTenant.GetGroupId(), 1, MaxGroupCount))
	case *metadatapb.Command_StartMoves:
		return validateRange("move count", len(operation.StartMoves.GetMoves()), 1, MaxTenantCount)
	case *metadatapb.Command_UpdateMove:
		return validateNonzero("target_log_id", operation.UpdateMove.GetTargetLogId())
	case *metadatapb.Command_RecordFirstBoot:
		return validateNonzero("boot_id", operation.RecordFirstBoot.GetBootId())
	case *metadatapb.Command_CancelMove:
		return validateName("tenant name", operation.CancelMove.GetName())
	case *metadatapb.Command_CompleteMove:
		return validateNonzero("target_log_id", operation.CompleteMove.GetTargetLogId())
	case *metadatapb.Command_AddNode:
		return validateAddNode(operation.AddNode)
	case *metadatapb.Command_DrainNode:
		return validateNodeID(operation.DrainNode.GetNodeId())
	case *metadatapb.Command_RemoveNode:
		return validateNodeID(operation.RemoveNode.GetNodeId())
	case *metadatapb.Command_RegisterDisk:
		return cmp.Or(validateNodeID(operation.RegisterDisk.GetNodeId()), validateNonzero("disk_id", operation.RegisterDisk.GetDiskId()))
	case *metadatapb.Command_SettleGroup:
		return validateRange("replica count", len(operation.SettleGroup.GetReplicas()), 1, placement.ReplicaCount)
	case *metadatapb.Command_AddGroups:
		return validateRange("count", operation.AddGroups.GetCount(), 1, MaxGroupCount)
	case *metadatapb.Command_RecordToken:
		return validateRange("length of the token's id", len(operation.RecordToken.GetId()), 1, maxTokenIDBytes)
	case *metadatapb.Command_ActivateKey:
		return validateNonzero("key_id", operation.ActivateKey.GetKeyId())
	case *metadatapb.Command_RetireKey:
		return validateNonzero("key_id", operation.RetireKey.GetKeyId())
	case *metadatapb.Command_RevokeToken:
		return validateRange("length of token_id", len(operation.RevokeToken.GetTokenId()), 1, maxTokenIDBytes)
	case *metadatapb.Command_RaiseFormatVersion:
		return validateRange("format_version", operation.RaiseFormatVersion.GetFormatVersion(), FormatVersion2, MaxFormatVersion)
	case *metadatapb.Command_UpdateCluster:
		return validateUpdateCluster(operation.UpdateCluster)
	case *metadatapb.Command_UpdateNode:
		return validateUpdateNode(operation.UpdateNode)
	case *metadatapb.Command_RecoverGroups:
		return validateRecoverGroups(operation.RecoverGroups)
	case *metadatapb.Command_AdoptLogs:
		return validateRange("adoption count", len(operation.AdoptLogs.GetAdoptions()), 1, MaxTenantCount)
	case *metadatapb.Command_ReportUnlistedLogs:
		return validateNonzero("metadata_version", operation.ReportUnlistedLogs.GetMetadataVersion())
	case *metadatapb.Command_ReportUnlistedGroups:
		return validateNonzero("first_lost_id", operation.ReportUnlistedGroups.GetFirstLostId())
	case *metadatapb.Command_RegisterLostTenants:
		return validateRegisterLostTenants(operation.RegisterLostTenants)
	case *metadatapb.Command_VerifyLogs:
		return validateNonzero("metadata_version", operation.VerifyLogs.GetMetadataVersion())
	case *metadatapb.Command_AdoptEpochs:
		return validateAdoptEpochs(operation.AdoptEpochs)
	case *metadatapb.Command_FinishRecovery:
		return validateFinishRecovery(operation.FinishRecovery)
	case *metadatapb.Command_StartArchive:
		return validateName("archive_id", operation.StartArchive.GetArchiveId())
	case *metadatapb.Command_UpdateArchiveLocation:
		return validateNonzero("nonce", operation.UpdateArchiveLocation.GetNonce())
	case *metadatapb.Command_StartRestore:
		return validateStartRestore(operation.StartRestore)
	case *metadatapb.Command_RestoreClusterState:
		return validateRestoreClusterState(operation.RestoreClusterState)
	case *metadatapb.Command_FinishRestore:
		return validateNonzero("tenant_id", operation.FinishRestore.GetTenantId())
	case *metadatapb.Command_ConfirmErasure:
		return validateRange("node_id", operation.ConfirmErasure.GetNodeId(), ArchiveNodeID, MaxNodeID)
	default:
		return newArgumentFailure("the metadata command has no known operation")
	}
}

func validateRange[T int | uint32 | uint64](field string, value, minimum, maximum T) *fairlogv1.Failure {
	if value < minimum || value > maximum {
		return newArgumentFailure("%s is %d, expected %d to %d", field, value, minimum, maximum)
	}
	return nil
}

func validateNonzero(field string, value uint64) *fairlogv1.Failure {
	if value == 0 {
		return newArgumentFailure("%s is 0, expected a nonzero value", field)
	}
	return nil
}

func validateNodeID(nodeID uint32) *fairlogv1.Failure {
	return validateRange("node_id", nodeID, 1, MaxNodeID)
}

func validateName(field, name string) *fairlogv1.Failure {
	if len(name) < 1 || len(name) > MaxNameBytes {
		return newArgumentFailure("%s has %d bytes, expected 1 to %d", field, len(name), MaxNameBytes)
	}
	if !namePattern.MatchString(name) {
		return newArgumentFailure("%s is %q, expected letters, digits, '.', '_' and '-', starting with a letter or digit", field, name)
	}
	return nil
}

func validateAddress(field, address string) *fairlogv1.Failure {
	if len(address) > maxAddressBytes {
		return newArgumentFailure("%s has %d bytes, expected at most %d", field, len(address), maxAddressBytes)
	}
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || port == 0 || host == "" ||
		strings.ContainsFunc(host, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return newArgumentFailure("%s is %q, expected HOST:PORT with a port from 1 to 65535", field, address)
	}
	return nil
}

func validateAddNode(request *fairlogv1.AddNodeRequest) *fairlogv1.Failure {
	return cmp.Or(
		validateNodeID(request.GetNodeId()),
		validateName("zone", request.GetZone()),
		validateAddress("peer_address", request.GetPeerAddress()),
		validateAddress("grpc_address", request.GetGrpcAddress()),
		validateAddress("http_address", request.GetHttpAddress()))
}

func validateRates(reservedRate, limitRate uint64) *fairlogv1.Failure {
	if limitRate != 0 && reservedRate > limitRate {
		return newArgumentFailure("reserved_rate %d exceeds limit_rate %d", reservedRate, limitRate)
	}
	return cmp.Or(validateRange("reserved_rate", reservedRate, 0, maxRate), validateRange("limit_rate", limitRate, 0, maxRate))
}

// validateRetention accepts an unset or zero value, which selects the default.
func validateRetention(field string, value *durationpb.Duration, minimum time.Duration) *fairlogv1.Failure {
	if duration := value.AsDuration(); duration != 0 && (duration < minimum || duration > maxRetention) {
		return newArgumentFailure("%s is %v, expected %v to %v", field, duration, minimum, maxRetention)
	}
	return nil
}

func validateCreateTenants(requests []*fairlogv1.CreateTenantRequest) *fairlogv1.Failure {
	if failure := validateRange("tenant count", len(requests), 1, MaxCreateTenantCount); failure != nil {
		return failure
	}
	for _, request := range requests {
		if failure := validateName("tenant name", request.GetName()); failure != nil {
			return failure
		}
		if failure := cmp.Or(
			validateRange("weight", max(request.Weight, 1), 1, MaxWeight),
			validateRates(request.ReservedRate, request.LimitRate),
			validateRetention("retention_age", request.RetentionAge, 0),
			validateRetention("max_key_age", request.MaxKeyAge, MinMaxKeyAge),
			validateRetention("key_retention", request.KeyRetention, MinKeyRetention),
		); failure != nil {
			return newArgumentFailure("tenant %q: %s", request.Name, failure.Message)
		}
	}
	return nil
}

func validateUpdateTenant(request *fairlogv1.UpdateTenantRequest) *fairlogv1.Failure {
	if failure := validateName("tenant name", request.GetName()); failure != nil {
		return failure
	}
	weight := uint32(1)
	assignIfSet(&weight, request.Weight)
	return cmp.Or(
		validateRange("weight", weight, 1, MaxWeight),
		validateRates(request.GetReservedRate(), request.GetLimitRate()),
		validateRetention("retention_age", request.RetentionAge, 0),
		validateRetention("max_key_age", request.MaxKeyAge, MinMaxKeyAge),
		validateRetention("key_retention", request.KeyRetention, MinKeyRetention))
}
