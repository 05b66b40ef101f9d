package metadata

import (
	"github.com/google/btree"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

// At maxIssuedTokenCount, the token that expires first is removed from the list. It stays valid.
const maxIssuedTokenCount = 100_000

// issuedTokenTable lists tokens for operators. It takes no part in authentication.
type issuedTokenTable struct {
	tokens            *btree.BTreeG[*metadatapb.IssuedToken]
	removedExpireTime int64
}

func precedesToken(a, b *metadatapb.IssuedToken) bool {
	return a.ExpireTime < b.ExpireTime || a.ExpireTime == b.ExpireTime && a.Id < b.Id
}

func decodeIssuedTokens(cluster *metadatapb.Cluster) issuedTokenTable {
	table := issuedTokenTable{tokens: btree.NewG(btreeDegree, precedesToken), removedExpireTime: cluster.RemovedTokenExpireTime}
	for _, token := range cluster.IssuedTokens {
		table.tokens.ReplaceOrInsert(token)
	}
	return table
}

// recordToken adds token, and removes those that had expired at its issue_time.
func (s *State) recordToken(token *metadatapb.IssuedToken) *fairlogv1.Failure {
	if failure := s.CheckFormatVersion(FormatVersion4, "the list of tokens"); failure != nil {
		return failure
	}
	table := &s.issuedTokens
	table.tokens.ReplaceOrInsert(token)
	for {
		first, exists := table.tokens.Min()
		if !exists || first.ExpireTime > token.IssueTime && table.tokens.Len() <= maxIssuedTokenCount {
			return nil
		}
		table.tokens.DeleteMin()
		table.removedExpireTime = max(table.removedExpireTime, first.ExpireTime)
	}
}

// ListIssuedTokens returns at most limit tokens from the expire_time and id of first on, in that order. It selects those
// for only tenantID, or every token if that is 0. Tokens that expire up to removedExpireTime can be missing.
func (s *State) ListIssuedTokens(first *metadatapb.IssuedToken, tenantID uint64, limit int) (tokens []*metadatapb.IssuedToken, removedExpireTime int64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	s.issuedTokens.tokens.AscendGreaterOrEqual(first, func(token *metadatapb.IssuedToken) bool {
		if tenantID == 0 || token.TenantId == tenantID {
			tokens = append(tokens, token)
		}
		return len(tokens) < limit
	})
	return tokens, s.issuedTokens.removedExpireTime
}
