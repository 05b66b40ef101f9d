package server

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

func (s clusterService) CreateToken(ctx context.Context, request *fairlogv1.CreateTokenRequest) (*fairlogv1.CreateTokenResponse, error) {
	if failure := requireAdmin(ctx, "create_token", request.Tenant); failure != nil {
		return nil, newStatusError(failure)
	}
	scopes, err := auth.ParseScopes(request.Scopes)
	if err != nil {
		return nil, newStatusError(newInvalidArgument("%v", err))
	}
	// The caller's token may be revoked, and the name may have passed to a new tenant.
	if failure := s.awaitCurrentMetadata(ctx); failure != nil {
		return nil, newStatusError(failure)
	}
	if failure := s.metadata.CheckFormatVersion(metadata.FormatVersion5, "the scope consume"); failure != nil && scopes&auth.ScopeConsume != 0 {
		return nil, newStatusError(failure)
	}
	grant := auth.Grant{Subject: request.Subject, Scopes: scopes, Lifetime: request.Lifetime.AsDuration(), IssueTime: s.options.GetClusterTime()}
	if request.Tenant != "" {
		tenant, failure := s.authorizeTenant(ctx, auth.ScopeAdmin, request.Tenant, 0)
		if failure != nil {
			return nil, newStatusError(failure)
		}
		grant.TenantID = tenant.Id
	}
	key, failure := s.getSigningKey(ctx)
	if failure != nil {
		s.auditDenial(ctx, "create_token", request.Tenant, failure)
		return nil, newStatusError(failure)
	}
	token, claims, err := auth.Mint(key, grant)
	if err != nil {
		return nil, newStatusError(newInvalidArgument("%v", err))
	}
	if failure := s.recordToken(ctx, claims); failure != nil {
		return nil, newStatusError(failure)
	}
	values := auditValues{"token_id": claims.TokenID, "scopes": scopes.GetNames(), "expire_time": claims.ExpireTime.UTC()}
	if claims.Subject != "" {
		values["subject"] = claims.Subject
	}
	s.writeAudit(ctx, auditEntry{operation: "create_token", tenant: request.Tenant, newValues: values}, nil)
	return &fairlogv1.CreateTokenResponse{Token: token, TokenId: claims.TokenID, ExpireTime: timestamppb.New(claims.ExpireTime)}, nil
}

func (s clusterService) RevokeToken(ctx context.Context, request *fairlogv1.RevokeTokenRequest) (*fairlogv1.RevokeTokenResponse, error) {
	if failure := requireAdmin(ctx, "revoke_token", ""); failure != nil {
		return nil, newStatusError(failure)
	}
	if getCaller(ctx).NodeID != 0 { // From spreadRevocation.
		failure := s.syncMetadata(ctx)
		return &fairlogv1.RevokeTokenResponse{}, newStatusError(cmp.Or(failure, s.awaitSavedRevocations(ctx)))
	}
	if err := auth.ValidateTokenID(request.TokenId); err != nil {
		return nil, newStatusError(newInvalidArgument("%v", err))
	}
	hasSigned := func(key clusterkey.Key) bool { return auth.IsIssuedTokenID(key, request.TokenId) }
	if !request.Force && !slices.ContainsFunc(s.options.Keys.GetRing().ListKeys(), hasSigned) {
		return nil, newStatusError(fairlogv1.NewRefusal(fairlogv1.Reason_NOT_EXISTS,
			"nothing was revoked: token_id %s is mistyped or from another cluster or a retired key; "+
				"if a node of format version 1 created the token, repeat with force", request.TokenId))
	}
	if failure := s.proposeCommand(ctx, &metadatapb.Command{Operation: &metadatapb.Command_RevokeToken{RevokeToken: request}}); failure != nil {
		return nil, newStatusError(failure)
	}
	return &fairlogv1.RevokeTokenResponse{UnconfirmedNodeIds: s.spreadRevocation(ctx, request)}, nil
}
