package server

import (
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/server/auth"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

const denied = fairlogv1.Reason_PERMISSION_DENIED

func TestTenantTokenCannotTouchAnotherTenant(t *testing.T) {
	f := startFixture(t)
	must(f.leader.log.Append(f.admin, newAppend("beta", "key", "secret")))
	betaID := must(f.leader.cluster.GetTenant(f.admin, &fairlogv1.GetTenantRequest{Name: "beta"})).TenantId
	token := f.createToken("alpha", "append", "read", "trim", "admin").Token
	ctx := f.withToken(token)
	for _, node := range []*testNode{f.leader, f.follower} {
		// A missing tenant must look the same as another tenant.
		for _, name := range []string{"beta", "missing"} {
			keyRequest := &fairlogv1.KeyRequest{Tenant: name, IdempotencyKey: "key"}
			f.expectRefusal("Append", getError(node.log.Append(ctx, newAppend(name, "new", "x"))), denied)
			f.expectRefusal("Read", getError(node.log.Read(ctx, &fairlogv1.ReadRequest{Tenant: name})), denied)
			f.expectRefusal("Trim", getError(node.log.Trim(ctx, &fairlogv1.TrimRequest{Tenant: name, Offset: 1})), denied)
			f.expectRefusal("ResolveKey", getError(node.log.ResolveKey(ctx, keyRequest)), denied)
			f.expectRefusal("LookupKey", getError(node.log.LookupKey(ctx, keyRequest)), denied)
			f.expectRefusal("GetTenant", getError(node.cluster.GetTenant(ctx, &fairlogv1.GetTenantRequest{Name: name})), denied)
			header := &fairlogv1.UploadHeader{Append: newAppend(name, "new"), RecordCount: 1, BodyBytes: 1}
			for method, failure := range map[string]*fairlogv1.Failure{
				"AppendStream": sendBatch(must(node.log.AppendStream(ctx)), newAppend(name, "new", "x"))[0].Failure,
				"Upload":       runUploadCall(ctx, node, header, []byte{0}, 1).Failure,
				"Tail":         must(openTail(ctx, node.log, name).Recv()).Failure,
			} {
				f.expectFailure(method, failure, fairlogv1.Outcome_NOT_STORED, denied)
			}
			for route, body := range map[string]string{
				"POST /v1/tenants/NAME/records":             `{"tenant": "alpha", "idempotencyKey": "new", "records": ["eA=="]}`,
				"GET /v1/tenants/NAME/records?tenant=alpha": "",
				"POST /v1/tenants/NAME/records:trim":        `{"offset": "1"}`,
				"POST /v1/tenants/NAME/keys:resolve":        `{"idempotencyKey": "key"}`,
				"POST /v1/tenants/NAME/keys:lookup":         `{"idempotencyKey": "key"}`,
				"GET /v1/tenants/NAME":                      "",
				"DELETE /v1/tenants/NAME":                   "",
				"PATCH /v1/tenants/alpha":                   `{"weight": 100}`,
				"GET /v1/status":                            "",
				"GET /metrics":                              "",
				"GET /debug/pprof/heap":                     "",
			} {
				if result := f.callHTTP(node, token, strings.Replace(route, "NAME", name, 1), body); result.statusCode != http.StatusForbidden {
					t.Errorf("%s for %s = %d %s, expected 403", route, name, result.statusCode, result.text)
				}
			}
		}
		f.expectRefusal("Read by another tenant_id", getError(node.log.Read(ctx, &fairlogv1.ReadRequest{Tenant: "alpha", TenantId: betaID})), fairlogv1.Reason_TENANT_NOT_FOUND)
		if result := f.callHTTP(node, token, "GET /v1/tenants/alpha/records?tenant=beta", ""); len(result.fields["records"].([]any)) != 0 {
			t.Errorf("the query overrode the path's tenant: %s", result.text)
		}
		if tenants := must(node.cluster.ListTenants(ctx, &fairlogv1.ListTenantsRequest{})).Tenants; len(tenants) != 1 || tenants[0].Name != "alpha" {
			t.Errorf("ListTenants = %v, expected only alpha", tenants)
		}
		if routes := must(node.cluster.GetRoutes(ctx, &fairlogv1.GetRoutesRequest{Tenants: []string{"alpha", "beta"}})).Routes; len(routes) != 1 || routes[0].Tenant != "alpha" {
			t.Errorf("GetRoutes = %v, expected only alpha", routes)
		}
	}
	if actual := must(f.leader.log.Read(f.admin, &fairlogv1.ReadRequest{Tenant: "beta"})).EndOffset; actual != 1 {
		t.Errorf("end offset of beta = %d, expected 1", actual)
	}
	must(f.follower.log.Append(ctx, newAppend("alpha", "own", "x")))
}

func TestEveryMethodRequiresTokenAndManagementRequiresAdmin(t *testing.T) {
	f := startFixture(t)
	foreign := f.withToken(must(auth.MintAdminToken(clusterkey.New())))
	tenantAdmin, writer := f.withToken(f.createToken("alpha", "admin").Token), f.withToken(f.createToken("", "append", "trim").Token)
	for service, information := range f.leader.grpcServer.GetServiceInfo() {
		for _, method := range information.Methods {
			name := "/" + service + "/" + method.Name
			f.expectRefusal(name, f.leader.connection.Invoke(foreign, name, &fairlogv1.Empty{}, &fairlogv1.Empty{}), fairlogv1.Reason_UNAUTHENTICATED)
			if service == fairlogv1.ClusterService_ServiceDesc.ServiceName && !strings.Contains("GetRoutes GetTenant ListTenants GetUsageHistory CheckDeletion", method.Name) {
				f.expectRefusal(name, f.leader.connection.Invoke(tenantAdmin, name, &fairlogv1.Empty{}, &fairlogv1.Empty{}), denied)
				f.expectRefusal(name, f.leader.connection.Invoke(writer, name, &fairlogv1.Empty{}, &fairlogv1.Empty{}), denied)
			}
		}
	}
	for route, expected := range map[string]int{"GET /healthz": 200, "GET /readyz": 200, "GET /metrics": 401, "GET /v1/status": 401, "GET /debug/pprof/": 401} {
		if actual := f.callHTTP(f.leader, "", route, "").statusCode; actual != expected {
			t.Errorf("%s without a token = %d, expected %d", route, actual, expected)
		}
	}
}

func TestScopesLimitMethods(t *testing.T) {
	f := startFixture(t)
	reader, writer, log := f.withToken(f.createToken("alpha", "read").Token), f.withToken(f.createToken("alpha", "append").Token), f.leader.log
	keyRequest := &fairlogv1.KeyRequest{Tenant: "alpha", IdempotencyKey: "key"}
	f.expectRefusal("Append", getError(log.Append(reader, newAppend("alpha", "key", "x"))), denied)
	f.expectRefusal("AppendStream", getError(must(log.AppendStream(reader)).Recv()), denied)
	f.expectRefusal("ResolveKey", getError(log.ResolveKey(reader, keyRequest)), denied)
	f.expectRefusal("Read", getError(log.Read(writer, &fairlogv1.ReadRequest{Tenant: "alpha"})), denied)
	f.expectRefusal("Tail", getError(openTail(writer, log, "alpha").Recv()), denied)
	f.expectRefusal("Trim", getError(log.Trim(writer, &fairlogv1.TrimRequest{Tenant: "alpha"})), denied)
	must(log.LookupKey(reader, keyRequest))
	must(log.ResolveKey(writer, keyRequest))
}

func TestTokenDoesNotCoverRecreatedTenant(t *testing.T) {
	f := startFixture(t)
	ctx := f.withToken(f.createToken("alpha", "append").Token)
	stream := must(f.leader.log.AppendStream(ctx))
	if failure := sendBatch(stream, newAppend("alpha", "1", "x"))[0].Failure; failure != nil {
		t.Fatal(failure)
	}
	must(f.leader.cluster.DeleteTenant(f.admin, &fairlogv1.DeleteTenantRequest{Name: "alpha"}))
	f.createTenant(f.leader, "alpha")
	f.expectFailure("open stream", sendBatch(stream, newAppend("alpha", "2", "x"))[0].Failure, fairlogv1.Outcome_NOT_STORED, fairlogv1.Reason_TENANT_NOT_FOUND)
	f.expectRefusal("Append", getError(f.leader.log.Append(ctx, newAppend("alpha", "3", "x"))), fairlogv1.Reason_TENANT_NOT_FOUND)
}

func TestRevocationAndExpiryEndOpenStreams(t *testing.T) {
	f := startFixture(t)
	revoked := f.createToken("alpha", "append", "read")
	expiring, _, err := auth.Mint(f.key, auth.Grant{Scopes: auth.AllScopes, Lifetime: 2 * time.Second})
	must(0, err)
	var receivers []func() error
	for _, token := range []string{revoked.Token, expiring} {
		ctx := f.withToken(token)
		appends, tail := must(f.leader.log.AppendStream(ctx)), openTail(ctx, f.leader.log, "alpha")
		must(appends.Header())
		must(tail.Header())
		receivers = append(receivers, func() error { return getError(appends.Recv()) }, func() error { return getError(tail.Recv()) })
	}
	must(f.leader.cluster.RevokeToken(f.admin, &fairlogv1.RevokeTokenRequest{TokenId: revoked.TokenId}))
	f.expectRefusal("new call", getError(f.leader.log.Append(f.withToken(revoked.Token), newAppend("alpha", "key", "x"))), fairlogv1.Reason_UNAUTHENTICATED)
	for _, receive := range receivers {
		f.expectRefusal("open stream", receive(), fairlogv1.Reason_UNAUTHENTICATED)
	}
	f.waitUntilReleased()
}

func TestOneTenantCannotTakeEveryCall(t *testing.T) {
	f := startFixture(t, func(options *Options) { options.MaxCalls = 16 })
	alpha := f.withToken(f.createToken("alpha", "read").Token)
	for range 4 {
		must(openTail(alpha, f.leader.log, "alpha").Header())
	}
	f.expectRefusal("fifth call", getError(openTail(alpha, f.leader.log, "alpha").Recv()), fairlogv1.Reason_THROTTLED)
	must(f.leader.log.Append(f.withToken(f.createToken("beta", "append").Token), newAppend("beta", "key", "x")))
}

func TestConnectionWithoutTokenHasByteLimit(t *testing.T) {
	for _, isAuthenticated := range []bool{false, true} {
		local, remote := net.Pipe()
		limited := (&connectionTable{maxCount: 1, anonymous: new(tenantlimit.Account)}).addConnection(local, nil)
		if isAuthenticated {
			limited.payer.Store(new(tenantlimit.Account))
		}
		go func() {
			_, _ = remote.Write(make([]byte, maxUnauthenticatedBytes+1))
			_ = remote.Close()
		}()
		if _, err := io.Copy(io.Discard, limited); errors.Is(err, errUnauthenticatedBytes) == isAuthenticated {
			t.Errorf("authenticated = %v: read error = %v", isAuthenticated, err)
		}
	}
}

func TestHealthAndReflection(t *testing.T) {
	f := startFixture(t)
	reflection := must(grpc_reflection_v1.NewServerReflectionClient(f.leader.connection).ServerReflectionInfo(f.admin))
	must(0, reflection.Send(&grpc_reflection_v1.ServerReflectionRequest{
		MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "fairlog.v1.LogService"},
	}))
	if response := must(reflection.Recv()); len(response.GetFileDescriptorResponse().GetFileDescriptorProto()) == 0 {
		t.Errorf("reflection response = %v, expected file descriptors", response)
	}
	watch := must(grpc_health_v1.NewHealthClient(f.leader.connection).Watch(f.admin, &grpc_health_v1.HealthCheckRequest{}))
	if actual := must(watch.Recv()).Status; actual != grpc_health_v1.HealthCheckResponse_SERVING {
		t.Errorf("health = %v, expected SERVING", actual)
	}
	f.leader.StartDraining()
	if actual := must(watch.Recv()).Status; actual != grpc_health_v1.HealthCheckResponse_NOT_SERVING {
		t.Errorf("health while draining = %v, expected NOT_SERVING", actual)
	}
	if actual := f.callHTTP(f.leader, "", "GET /readyz", ""); actual.statusCode != http.StatusServiceUnavailable || actual.text != "not ready\nThe node is stopping.\n" {
		t.Errorf("/readyz while draining = %d %q, expected 503 with its cause", actual.statusCode, actual.text)
	}
}
