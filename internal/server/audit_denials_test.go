package server

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	grpcmetadata "google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/auth"
)

func TestAuditLogHasTheClientsSubjectAndAddressAtEveryNode(t *testing.T) {
	f, findEntries := startAuditFixture(t)
	const subject = `Zoë "ops"`
	token := must(f.leader.cluster.CreateToken(f.admin, &fairlogv1.CreateTokenRequest{Scopes: []string{"admin"}, Subject: subject}))
	must(f.leader.log.Append(f.admin, newAppend("alpha", "key", "x")))
	// Only a node may set these headers.
	ctx := grpcmetadata.AppendToOutgoingContext(f.withToken(token.Token),
		forwardedTokenHeader, "other", forwardedSubjectHeader, "other", forwardedAddressHeader, "other")
	var connection peer.Peer
	must(f.follower.log.Trim(ctx, &fairlogv1.TrimRequest{Tenant: "alpha", Offset: 1}, grpc.Peer(&connection)))

	expected := fmt.Sprintf(`"subject":%q,"address":%q`, subject, connection.LocalAddr.(*net.TCPAddr))
	entries := findEntries(`"operation":"trim"`)
	if len(entries) != 2 || strings.Count(strings.Join(entries, ""), expected) != 2 {
		t.Errorf("entries = %q, expected the leader's start and the follower's outcome, each with %s", entries, expected)
	}
	if entries := findEntries(fmt.Sprintf(`"subject":%q,"token_id":%q}`, subject, token.TokenId)); len(entries) != 1 {
		t.Errorf("create_token entries with the subject = %q, expected one", entries)
	}
}

func TestDeniedAdministrativeCallsAreAudited(t *testing.T) {
	f, findEntries := startAuditFixture(t)
	for route, expected := range map[string]string{
		"DELETE /v1/tenants/alpha":            `"operation":"delete_tenant","tenant":"alpha"`,
		"POST /v1/tenants/alpha/records:trim": `"operation":"trim","tenant":"alpha"`,
		"POST /v1/tenants?name=gamma":         `"operation":"create_tenant","tenant":"gamma"`,
		"POST /v1/nodes/2/drain":              `"operation":"drain_node"`,
		"GET /debug/pprof/heap":               `"operation":"profile"`,
	} {
		token := f.createToken("alpha", "read")
		f.callHTTP(f.follower, token.Token, route, "")
		entries := findEntries(expected + `,"token_id":"` + token.TokenId + `","outcome":"refused"`)
		if len(entries) != 1 || !strings.Contains(entries[0], `"reason":"PERMISSION_DENIED","address":"127.0.0.1:`) {
			t.Errorf("entries of %s = %q, expected one with the reason and the address", route, entries)
		}
	}
	// These methods need no admin token, or serve only nodes.
	const otherMethods = "GetRoutes GetTenant ListTenants GetUsageHistory CheckDeletion GetStatus GetNodeReport GetNodeUsage StoreUsageBlock"
	service := fairlogv1.ClusterService_ServiceDesc.ServiceName
	for _, method := range f.leader.grpcServer.GetServiceInfo()[service].Methods {
		if !strings.Contains(otherMethods, method.Name) {
			token := f.createToken("alpha", "admin")
			_ = f.leader.connection.Invoke(f.withToken(token.Token), "/"+service+"/"+method.Name, &fairlogv1.Empty{}, &fairlogv1.Empty{})
			if entries := findEntries(token.TokenId + `","outcome":"refused"`); len(entries) != 1 {
				t.Errorf("entries of %s = %q, expected one", method.Name, entries)
			}
		}
	}
}

func TestDeniedCallsAreAuditedAtABoundedRate(t *testing.T) {
	f, findEntries := startAuditFixture(t)
	denyCalls := func(callCount int) (tokenID string) {
		token, claims, err := auth.Mint(f.key, auth.Grant{Scopes: auth.ScopeRead})
		must(0, err)
		for range callCount {
			_, err := f.leader.cluster.DeleteTenant(f.withToken(token), &fairlogv1.DeleteTenantRequest{Name: strings.Repeat("x", 1000)})
			f.expectRefusal("DeleteTenant", err, denied)
		}
		return claims.TokenID
	}
	expectEntryCount := func(text string, expected int) {
		t.Helper()
		if actual := findEntries(text); len(actual) != expected {
			t.Errorf("count of entries with %s = %d, expected %d", text, len(actual), expected)
		}
	}
	floodingTokenID := denyCalls(maxListedDenialCount + 40)
	expectEntryCount(floodingTokenID, maxListedDenialCount)
	expectEntryCount(denyCalls(1), 1)
	for range maxDeniedTokenCount - 2 + maxListedDenialCount + 7 {
		denyCalls(1)
	}
	expectEntryCount(`"operation":"delete_tenant"`, maxDeniedTokenCount-1+2*maxListedDenialCount)
	expectEntryCount(strings.Repeat("x", 129), 0)

	f.leader.auditOmittedDenials(time.Now())
	const summary = `"operation":"omitted_denials","token_id":%q,"outcome":"refused","reason":"PERMISSION_DENIED","call_count":%d}`
	expectEntryCount(fmt.Sprintf(summary, floodingTokenID, 40), 1)
	expectEntryCount(fmt.Sprintf(summary, "", 7), 1)
	tokenID := denyCalls(maxListedDenialCount + 3)
	f.leader.stopNow()
	expectEntryCount(fmt.Sprintf(summary, tokenID, 3), 1)
}
