package server

import (
	"testing"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/nodeapi"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestLeaderWithoutCurrentMetadataRefusesARevokedToken(t *testing.T) {
	f := startFixture(t)
	token := f.createToken("alpha", "append")
	f.freezeMetadata(f.follower)
	f.revokeToken(token)
	f.runOnLoop(func() { f.cluster.leaderNodeID = 2 })
	err := getError(f.follower.log.Append(f.withToken(token.Token), newAppend("alpha", "key", "x")))
	if err != nil {
		f.expectRefusal("Append", err, unauthenticated)
	}
	knownissue.ExpectFailure(t, "known-18-revoked-token-at-isolated-node", err == nil, "error of an append with the revoked token = %v, expected a refusal", err)
}

func TestEngineRefusalOfAStaleIDIsNotFinalForANameOnAStream(t *testing.T) {
	f := startFixture(t)
	f.setIntercept(func(_ uint32, request *nodeapi.Append) bool {
		f.cluster.intercept = nil
		failAppend(request, f.recreateTenant("alpha"))
		return true
	})
	stream := must(f.leader.log.AppendStream(f.admin))
	must(0, stream.Send(&fairlogv1.AppendBatch{Appends: []*fairlogv1.AppendRequest{newAppend("alpha", "key", "a")}}))
	failure := must(stream.Recv()).Results[0].Failure
	knownissue.ExpectFailure(t, "existing-tenant-not-found", failure.GetReason() == fairlogv1.Reason_TENANT_NOT_FOUND,
		"failure = %v, expected UNAVAILABLE", failure)
}
