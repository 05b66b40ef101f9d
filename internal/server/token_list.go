package server

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

// tokenPageFormat has the expire_time and the id of the next page's first token.
const tokenPageFormat = "%d-%s"

// recordToken adds a token to the result of ListTokens. After a failure, the token must not be handed out.
func (s *Server) recordToken(ctx context.Context, claims *auth.Claims) *fairlogv1.Failure {
	if !s.metadata.HasFormatVersion(metadata.FormatVersion4) {
		return nil
	}
	command := &metadatapb.Command{Operation: &metadatapb.Command_RecordToken{RecordToken: &metadatapb.IssuedToken{
		Id: claims.TokenID, Subject: claims.Subject, TenantId: claims.TenantID, Scopes: uint32(claims.Scopes),
		IssueTime: claims.IssueTime.Unix(), ExpireTime: claims.ExpireTime.Unix(), KeyId: uint64(claims.KeyID),
	}}}
	if failure := s.runEngine(ctx, func(done func(*fairlogv1.Failure)) { s.engine.ProposeMetadata(command, done) }); failure != nil {
		// Even if the command commits, nobody has the token, so the client can repeat its call.
		return cmp.Or(s.checkCallToken(ctx), newUnavailable("node %d could not record the token: %s", s.options.NodeID, failure.Message))
	}
	return nil
}

func (s clusterService) ListTokens(ctx context.Context, request *fairlogv1.ListTokensRequest) (*fairlogv1.ListTokensResponse, error) {
	if failure := requireAdmin(ctx, "list_tokens", request.Tenant); failure != nil {
		return nil, newStatusError(failure)
	}
	if failure := cmp.Or(s.awaitCurrentMetadata(ctx), s.metadata.CheckFormatVersion(metadata.FormatVersion4, "the list of tokens")); failure != nil {
		return nil, newStatusError(failure)
	}
	var tenantID uint64
	if request.Tenant != "" {
		tenant, failure := s.lookUpTenant(getCaller(ctx), request.Tenant, 0)
		if failure != nil {
			return nil, newStatusError(failure)
		}
		tenantID = tenant.Id
	}
	now := s.options.GetClusterTime().Unix()
	first := &metadatapb.IssuedToken{ExpireTime: now + 1}
	if request.PageToken != "" {
		if _, err := fmt.Sscanf(request.PageToken, tokenPageFormat, &first.ExpireTime, &first.Id); err != nil {
			return nil, newStatusError(newInvalidArgument("page_token is %.64q, expected the next_page_token of a response", request.PageToken))
		}
	}
	pageSize := int(min(cmp.Or(request.PageSize, maxPageSize), maxPageSize))
	tokens, removedExpireTime := s.metadata.ListIssuedTokens(first, tenantID, pageSize+1)
	response := new(fairlogv1.ListTokensResponse)
	if len(tokens) > pageSize {
		tokens, response.NextPageToken = tokens[:pageSize], fmt.Sprintf(tokenPageFormat, tokens[pageSize].ExpireTime, tokens[pageSize].Id)
	}
	if removedExpireTime > now {
		response.OmittedExpireTime = timestamppb.New(time.Unix(removedExpireTime, 0))
	}
	for _, token := range tokens {
		if tenant := s.metadata.GetTenant(token.TenantId); tenant != nil || token.TenantId == 0 {
			keyID := clusterkey.ID(token.KeyId)
			response.Tokens = append(response.Tokens, &fairlogv1.Token{
				TokenId: token.Id, Subject: token.Subject, Tenant: tenant.GetName(), Scopes: auth.Scopes(token.Scopes).GetNames(),
				IssueTime: timestamppb.New(time.Unix(token.IssueTime, 0)), ExpireTime: timestamppb.New(time.Unix(token.ExpireTime, 0)),
				Revoked: s.metadata.IsTokenRevoked(token.Id) || s.options.Keys.GetRing().IsRetired(keyID), KeyId: keyID.String(),
			})
		}
	}
	return response, nil
}
