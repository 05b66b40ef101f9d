package server

import (
	"context"
	"encoding/json"
	"log/slog"
	"maps"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

// auditEntry describes a change that a caller has requested.
type auditEntry struct {
	operation string
	tenant    string // Empty if the change is not about one tenant.
	// The values before the change, and the requested ones, by field name.
	oldValues, newValues auditValues
}

// auditValues is logged as a JSON object in either log format.
type auditValues map[string]any

func (v auditValues) String() string {
	encoded, _ := json.Marshal(v)
	return string(encoded)
}

// listFields returns the fields of message that are set, or all of them.
func listFields(message proto.Message, includesUnset bool) (values auditValues) {
	encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: includesUnset}.Marshal(message)
	if err == nil && json.Unmarshal(encoded, &values) == nil {
		return values
	}
	// An earlier release can have stored a value that has no JSON form.
	values = auditValues{}
	message.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		if values[field.TextName()] = value.String(); field.Message() != nil && field.Cardinality() != protoreflect.Repeated {
			values[field.TextName()] = prototext.MarshalOptions{}.Format(value.Message().Interface())
		}
		return true
	})
	return values
}

// checkEncodable refuses a request with an invalid duration, time or string.
func checkEncodable(request proto.Message) *fairlogv1.Failure {
	if _, err := protojson.Marshal(request); err != nil {
		return newInvalidArgument("the request has an invalid value: %s", formatError(err))
	}
	return nil
}

// writeAuditStart precedes a change, so that it has an entry even if this node crashes before it knows the outcome.
func (s *Server) writeAuditStart(ctx context.Context, entry auditEntry) {
	s.writeAuditRecord(getCaller(ctx).getClientIdentity(), entry, "outcome", "started")
}

// writeAudit logs entry with its outcome.
func (s *Server) writeAudit(ctx context.Context, entry auditEntry, failure *fairlogv1.Failure) {
	switch {
	case failure == nil:
		s.writeAuditRecord(getCaller(ctx).getClientIdentity(), entry, "outcome", "done")
	case failure.Outcome == fairlogv1.Outcome_NOT_STORED:
		s.writeAuditRecord(getCaller(ctx).getClientIdentity(), entry, "outcome", "refused", "error", failure.Message)
	default:
		s.writeAuditRecord(getCaller(ctx).getClientIdentity(), entry, "outcome", "unknown", "error", failure.Message)
	}
}

// writeAuditRecord logs entry whatever the log level.
func (s *Server) writeAuditRecord(client clientIdentity, entry auditEntry, outcomeAttributes ...any) {
	record := slog.NewRecord(time.Now(), slog.LevelInfo, "audit", 0)
	record.Add("operation", entry.operation)
	if entry.tenant != "" {
		record.Add("tenant", entry.tenant)
	}
	if len(entry.oldValues) > 0 {
		record.Add("old", entry.oldValues)
	}
	if len(entry.newValues) > 0 {
		record.Add("new", entry.newValues)
	}
	record.Add("token_id", client.tokenID)
	record.Add(outcomeAttributes...)
	if client.subject != "" {
		record.Add("subject", client.subject)
	}
	if client.address != "" {
		record.Add("address", client.address)
	}
	_ = s.options.Logger.Handler().Handle(context.Background(), record)
}

// describeCommand returns the entries of a valid command that is about to be proposed: one for each tenant that it
// creates, and otherwise one. The old values are from this node's metadata.
func (s *Server) describeCommand(command *metadatapb.Command) []auditEntry {
	var entries []auditEntry
	for _, request := range command.GetCreateTenants().GetTenants() {
		entries = append(entries, s.describeRequest("create_tenant", request))
	}
	if restored := command.GetStartRestore().GetTenant(); restored != nil { // Its origin has a secret.
		source := auditValues{"archive_id": restored.Origin.ArchiveId, "archived_tenant_id": restored.Origin.TenantId}
		entries = append(entries, auditEntry{operation: "start_restore", tenant: restored.Name, newValues: source})
	}
	if state := command.GetRestoreClusterState(); state != nil {
		values := auditValues{"revoked_token_ids": state.RevokedTokenIds, "deleted_name_count": len(state.DeletedNames)}
		if state.TokenSuspension != nil {
			values["archive_with_same_key"] = state.ArchiveId
		}
		entries = append(entries, auditEntry{operation: "restore_cluster_state", newValues: values})
	}
	if entries != nil {
		return entries
	}
	return []auditEntry{s.describeRequest(getOperation(command))}
}

// getOperation returns the name and the message of the operation of command.
func getOperation(command *metadatapb.Command) (operation string, request proto.Message) {
	reflected := command.ProtoReflect()
	field := reflected.WhichOneof(reflected.Descriptor().Oneofs().Get(0))
	return string(field.Name()), reflected.Get(field).Message().Interface()
}

// nameCommand returns the operation and the tenant of the first entry of describeCommand, for a command that may be invalid.
func nameCommand(command *metadatapb.Command) (operation, tenant string) {
	operation, request := getOperation(command)
	if creations := command.GetCreateTenants().GetTenants(); len(creations) > 0 {
		operation, request = "create_tenant", creations[0]
	}
	if named, ok := request.(interface{ GetName() string }); ok {
		tenant = named.GetName()
	}
	return operation, tenant
}

func (s *Server) describeRequest(operation string, request proto.Message) auditEntry {
	entry := auditEntry{operation: operation, newValues: listFields(request, false)}
	switch request := request.(type) {
	case interface{ GetName() string }:
		entry.tenant = request.GetName()
		delete(entry.newValues, "name")
		if tenant := s.metadata.GetTenantByName(entry.tenant); tenant != nil {
			entry.oldValues = listFields(s.metadata.DescribeTenant(tenant), true)
		}
	case *metadatapb.ChangeKey:
		entry.newValues = auditValues{"key_id": clusterkey.ID(request.KeyId).String()}
	case *metadatapb.FinishRestore:
		entry.tenant = s.metadata.GetTenant(request.TenantId).GetName()
	case *fairlogv1.UpdateNodeRequest:
		entry.oldValues = listFields(s.metadata.GetNode(request.NodeId), false)
	case *fairlogv1.UpdateClusterRequest:
		entry.oldValues = listFields(&fairlogv1.UpdateClusterRequest{
			PointCapacity: new(s.metadata.GetPointCapacity()), LatencyTarget: durationpb.New(s.metadata.GetLatencyTarget()),
			BalancingPaused: new(s.metadata.IsBalancingPaused()),
		}, false)
	}
	if _, isDeletion := request.(*fairlogv1.DeleteTenantRequest); !isDeletion {
		maps.DeleteFunc(entry.oldValues, func(name string, _ any) bool { return entry.newValues[name] == nil })
	}
	return entry
}
