package server

import (
	"context"
	"testing"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/server/relaypb"
	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// refuseRelays takes half of the leader's tail_positions.
func (f *fixture) refuseRelays() {
	if failure := f.getLeaderAccount("beta").TryAcquire(tenantlimit.TailPositions, f.leader.getCapacity(tenantlimit.TailPositions)/2); failure != nil {
		panic(failure)
	}
}

func TestIdleForwardedTailNeitherReadsNorHoldsACallForEachTenant(t *testing.T) {
	t.Parallel()
	l := startLiveTail(t, selectFollower, new(fairlogv1.TailRequest), "alpha", "beta")
	l.readCount.Store(0)
	time.Sleep(remoteWatchTimeout + relayProbeInterval)
	if readCount, callCount := l.readCount.Load(), l.leader.getUsed(tenantlimit.Calls); readCount != 0 || callCount != 1 {
		t.Errorf("readCount = %d and the leader's calls = %d, expected 0 and 1", readCount, callCount)
	}
	l.cancel()
	l.waitForSubscriptions(0)
	l.waitUntilReleased()
}

func TestForwardedTailContinuesAtTheNextLeader(t *testing.T) {
	t.Parallel()
	names := []string{"alpha", "beta"}
	l := startLiveTail(t, selectFollower, new(fairlogv1.TailRequest), names...)
	for _, leaderNodeID := range []uint32{3, 2, 1} { // The follower is node 2.
		l.commitAppends(names, 2, []byte("before"))
		l.runOnLoop(func() {
			l.cluster.leaderNodeID = leaderNodeID
			l.cluster.endSubscriptions(func(nodeapi.Subscriber, nodeapi.SubscribeRequest) bool { return true })
		})
		l.commitAppends(names, 1, []byte("after"))
		l.receiveRecords(6)
		l.waitForSubscriptions(2)
	}
	l.expectRecordsOfRead("alpha")
}

func TestForwardedTailWithoutARelayReceivesRecords(t *testing.T) {
	f := startFixture(t)
	f.refuseRelays()
	tail := openTail(f.admin, f.follower.log, "alpha")
	for _, key := range []string{"first", "second", "third"} {
		must(f.leader.log.Append(f.admin, newAppend("alpha", key, "x")))
		if actual := must(tail.Recv()).Records[0].IdempotencyKey; actual != key {
			t.Errorf("key = %q, expected %q", actual, key)
		}
	}
}

func TestRelayEndsItsSubscriptionsWhenTheLeadersLoopIsSilent(t *testing.T) {
	t.Parallel()
	l := startLiveTail(t, selectFollower, new(fairlogv1.TailRequest), "alpha")
	l.runOnLoop(func() { // The nodes share this loop, and the follower's next read waits for it.
		l.waitUntil("the follower starts a read", func() bool { return l.follower.getUsed(tenantlimit.Reads) == 1 })
	})
	l.commitAppends([]string{"alpha"}, 1, []byte("x"))
	l.receiveRecords(1)
}

func TestRevocationEndsALiveTailAtANodeWithStaleMetadata(t *testing.T) {
	for name, appendCount := range map[string]int{"idle": 0, "active": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := &liveTail{fixture: startFixture(t)}
			token := l.createToken("", "read")
			tail := openTail(l.withToken(token.Token), l.follower.log, "alpha")
			l.waitForSubscriptions(1)
			l.freezeMetadata(l.follower)
			ctx, cancel := context.WithTimeout(l.admin, time.Second)
			defer cancel()
			go func() {
				_, _ = l.leader.cluster.RevokeToken(ctx, &fairlogv1.RevokeTokenRequest{TokenId: token.TokenId})
			}()
			l.waitUntil("the leader has the revocation", func() bool { return l.leader.metadata.IsTokenRevoked(token.TokenId) })
			l.commitAppends([]string{"alpha"}, appendCount, []byte("x"))
			l.expectRefusal("Tail", getError(tail.Recv()), unauthenticated)
		})
	}
}

func TestOnlyANodeMayOpenARelay(t *testing.T) {
	f := startFixture(t)
	relay := must(relaypb.NewRelayServiceClient(f.leader.connection).Relay(f.admin))
	f.expectRefusal("Relay", getError(relay.Recv()), denied)
}
