package main

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/localcluster"
)

func TestNodeThatRestartsAloneStillRefusesARevokedToken(t *testing.T) {
	t.Parallel()
	c := startProcessCluster(t, localcluster.Options{})
	admin, err := c.GetClusterService(1)
	c.requireNoError(err)
	token, err := admin.CreateToken(c.newContext(), &fairlogv1.CreateTokenRequest{Scopes: []string{"read"}})
	c.requireNoError(err)
	getReason := func() fairlogv1.Reason {
		connection, err := localcluster.NewConnection(c.describeNode(1).GRPCAddress, token.Token, nil)
		c.requireNoError(err)
		defer func() { _ = connection.Close() }()
		_, err = fairlogv1.NewClusterServiceClient(connection).GetNodeReport(c.newContext(), &fairlogv1.GetNodeReportRequest{})
		if err == nil {
			t.Fatal("node 1 accepted the revoked token")
		}
		return client.GetFailure(err).Reason
	}
	isRefused := func() bool { return getReason() == fairlogv1.Reason_UNAUTHENTICATED }
	_, err = admin.RevokeToken(c.newContext(), &fairlogv1.RevokeTokenRequest{TokenId: token.TokenId})
	c.requireNoError(err)
	c.waitUntil(c.newContext(), "node 1 refuses the token", isRefused)
	c.applyToNodes(c.Kill, 1, 2, 3)
	c.applyToNodes(c.Restart, 1)
	c.waitUntil(c.newContext(), "node 1 refuses the token after its restart", isRefused)
}
