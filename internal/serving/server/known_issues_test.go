package server

import (
	"testing"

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
