package client_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/sdk"
)

// startForwarder returns node 3's forwarding client, which has the route of the tenant "a". It runs under synctest.
func startForwarder(t *testing.T) (*mockCluster, *sdk.Client) {
	cluster, config := startMemoryCluster(t)
	config.Endpoints, config.Token = []string{cluster.nodes[3].address, cluster.nodes[1].address}, mockToken
	config.Retry = client.RetryPolicy{Attempts: 1, IgnoreRetryAfter: true}
	forwarder, err := sdk.NewForwarder(config, "")
	requireNoError(t, err)
	t.Cleanup(func() { _ = forwarder.Close() })
	requireNoError(t, forwardAppend(t.Context(), forwarder, "before", false))
	return cluster, forwarder
}

func forwardAppend(ctx context.Context, forwarder *sdk.Client, key string, isBulk bool) error {
	_, err := forwarder.ForwardAppend(ctx, &fairlogv1.AppendRequest{Tenant: "a", IdempotencyKey: key, Records: [][]byte{{1}}, Bulk: isBulk})
	return err
}

func (n *mockNode) CheckDeletion(ctx context.Context, request *fairlogv1.CheckDeletionRequest) (*fairlogv1.CheckDeletionResponse, error) {
	return new(fairlogv1.CheckDeletionResponse), n.serveTenant(ctx, request.Name, request.TenantId, func(*mockTenant) *fairlogv1.Failure { return nil })
}

func TestForwardedCallLeavesASilentLeaderAsSoonAsItIsReplaced(t *testing.T) {
	key := &fairlogv1.KeyRequest{Tenant: "a", IdempotencyKey: "before"}
	for name, forward := range map[string]func(context.Context, *sdk.Client) error{
		"append":      func(ctx context.Context, c *sdk.Client) error { return forwardAppend(ctx, c, "during", false) },
		"bulk append": func(ctx context.Context, c *sdk.Client) error { return forwardAppend(ctx, c, "during", true) },
		"read": func(ctx context.Context, c *sdk.Client) error {
			_, err := c.ForwardRead(ctx, &fairlogv1.ReadRequest{Tenant: "a"})
			return err
		},
		"lookup": func(ctx context.Context, c *sdk.Client) error {
			_, err := c.ForwardLookupKey(ctx, key)
			return err
		},
		"trim": func(ctx context.Context, c *sdk.Client) error {
			response, err := c.ForwardTrim(ctx, &fairlogv1.TrimRequest{Tenant: "a", Offset: 1})
			if err == nil && response.PreviousStartOffset != nil {
				return fmt.Errorf("previous_start_offset after a repeated send = %d, expected none", *response.PreviousStartOffset)
			}
			return err
		},
		"deletion check": func(ctx context.Context, c *sdk.Client) error {
			_, err := c.ForwardCheckDeletion(ctx, &fairlogv1.CheckDeletionRequest{Name: "a"})
			return err
		},
		"resolve": func(ctx context.Context, c *sdk.Client) error {
			_, err := c.ForwardResolveKey(ctx, key)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, forwarder := startForwarder(t)
				cluster.update(func() { cluster.nodes[1].isPaused = true })
				time.AfterFunc(200*time.Millisecond, func() { cluster.setLeader(1, 2) })
				ctx, cancel := context.WithTimeout(t.Context(), 250*time.Millisecond)
				defer cancel()
				requireNoError(t, forward(ctx, forwarder))
			})
		})
	}
}

func TestForwardedAppendThatASilentLeaderMayHaveStoredIsNeverRefused(t *testing.T) {
	throttled := fairlogv1.NewRefusal(fairlogv1.Reason_THROTTLED, "over its share")
	for name, test := range map[string]struct {
		nextLeaderID uint32
		reason       fairlogv1.Reason
	}{"no new leader": {0, fairlogv1.Reason_UNAVAILABLE}, "the new leader refuses": {2, fairlogv1.Reason_THROTTLED}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, forwarder := startForwarder(t)
				cluster.update(func() {
					cluster.intercept = func(*fairlogv1.AppendRequest) fault {
						cluster.nodes[1].isPaused, cluster.leaders[1] = true, test.nextLeaderID
						cluster.intercept = func(*fairlogv1.AppendRequest) fault { return fault{failure: throttled, skipStore: true} }
						return fault{dropResult: true}
					}
				})
				requireFailure(t, forwardAppend(t.Context(), forwarder, "during", false), client.ErrOutcomeUnknown, test.reason)
				requireEqual(t, "stored keys", cluster.getStoredKeys("a"), []string{"before", "during"})
			})
		})
	}
}
