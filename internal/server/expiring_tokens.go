package server

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/server/auth"
)

const (
	// tokenUseTimeout is how long after its last use a token is reported.
	tokenUseTimeout = 5 * time.Minute
	// At maxExpiringTokenCount, further tokens are not recorded.
	maxExpiringTokenCount = 4096
	reportedTokenCount    = 10
)

// expiringTokens records the use of tokens that are due for renewal. No node has a list of all tokens, and one that
// nobody uses needs no renewal. The zero value is ready, and safe for concurrent use.
type expiringTokens struct {
	mutex sync.Mutex
	uses  map[string]tokenUse // By token ID.
}

type tokenUse struct {
	claims  *auth.Claims
	useTime time.Time
}

func (e *expiringTokens) recordUse(claims *auth.Claims, now time.Time) {
	if now.Before(claims.RenewTime) {
		return
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.uses == nil {
		e.uses = map[string]tokenUse{}
	}
	if _, isKnown := e.uses[claims.TokenID]; isKnown || len(e.uses) < maxExpiringTokenCount {
		e.uses[claims.TokenID] = tokenUse{claims, now}
	}
}

// collectTokens forgets the tokens that are no longer used, and returns those of a NodeReport.
func (e *expiringTokens) collectTokens(state *metadata.State, now time.Time) []*fairlogv1.ExpiringToken {
	e.mutex.Lock()
	maps.DeleteFunc(e.uses, func(_ string, use tokenUse) bool { return now.Sub(use.useTime) > tokenUseTimeout })
	uses := slices.Collect(maps.Values(e.uses))
	e.mutex.Unlock()
	var tokens []*fairlogv1.ExpiringToken
	for _, use := range uses {
		tenant := state.GetTenant(use.claims.TenantID)
		isTenantDeleted := use.claims.TenantID != 0 && tenant == nil
		if isTenantDeleted || state.IsTokenRevoked(use.claims.TokenID) || slices.Contains(state.GetKeyStates().GetRetiredIds(), uint64(use.claims.KeyID)) {
			continue
		}
		tokens = append(tokens, &fairlogv1.ExpiringToken{
			TokenId: use.claims.TokenID, Tenant: tenant.GetName(), ExpireTime: timestamppb.New(use.claims.ExpireTime),
		})
	}
	slices.SortFunc(tokens, compareExpiry)
	return tokens[:min(len(tokens), reportedTokenCount)]
}

func compareExpiry(a, b *fairlogv1.ExpiringToken) int {
	return cmp.Or(cmp.Compare(a.ExpireTime.GetSeconds(), b.ExpireTime.GetSeconds()), cmp.Compare(a.TokenId, b.TokenId))
}
