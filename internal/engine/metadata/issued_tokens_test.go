package metadata

import (
	"fmt"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

func newTokenRecord(expireTime int64) *metadatapb.Command {
	token := &metadatapb.IssuedToken{Id: fmt.Sprint(expireTime), ExpireTime: expireTime}
	return &metadatapb.Command{Operation: &metadatapb.Command_RecordToken{RecordToken: token}}
}

func TestTokenListKeepsTheTokensThatExpireLast(t *testing.T) {
	s := newTestState(t, 3, 1)
	for index := range int64(maxIssuedTokenCount + 2) {
		applyCommands(t, s, newTokenRecord(index+1))
	}
	restored := NewState()
	restored.Restore(s.Snapshot())
	tokens, removedExpireTime := restored.ListIssuedTokens(&metadatapb.IssuedToken{}, 0, 2*maxIssuedTokenCount)
	if len(tokens) != maxIssuedTokenCount || tokens[0].ExpireTime != 3 || removedExpireTime != 2 {
		t.Errorf("%d tokens and removedExpireTime = %d, expected %d from expire_time 3 on, and 2", len(tokens), removedExpireTime, maxIssuedTokenCount)
	}
}

func TestTokenRecordNeedsFormatVersion4(t *testing.T) {
	s := newTestState(t, 3, 1)
	s.formatVersion.Store(FormatVersion3)
	if failure := s.Apply(s.GetVersion()+1, newTokenRecord(1)); failure == nil || len(s.Snapshot().IssuedTokens) > 0 {
		t.Errorf("failure = %v and issued_tokens = %v, expected a refusal and none", failure, s.Snapshot().IssuedTokens)
	}
}
