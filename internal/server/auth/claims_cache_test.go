package auth

import (
	"errors"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

func TestAlternatingTokensAreParsedOnce(t *testing.T) {
	key := clusterkey.New()
	verifier := NewVerifier(clusterkey.NewFixedStore(key), time.Now, 8)
	tokens := mintTenantTokens(t, key, 8)
	if actual := testing.AllocsPerRun(10, func() { verifyTenantTokens(t, verifier, tokens) }); actual != 0 {
		t.Errorf("allocations for 8 cached tokens = %v, expected 0", actual)
	}
}

func TestTokensAboveTheCacheCapacityKeepTheirOwnClaims(t *testing.T) {
	key := clusterkey.New()
	verifier := NewVerifier(clusterkey.NewFixedStore(key), time.Now, 4)
	tokens := mintTenantTokens(t, key, 20)
	verifyTenantTokens(t, verifier, tokens)
	verifyTenantTokens(t, verifier, tokens)
	if actual := len(verifier.cache.claims); actual != 4 {
		t.Errorf("cached token count = %d, expected 4", actual)
	}
}

func TestCachedTokenExpiresAndCoversNoOtherText(t *testing.T) {
	key, now := clusterkey.New(), time.Now()
	verifier := NewVerifier(clusterkey.NewFixedStore(key), func() time.Time { return now }, 8)
	token := mintTenantTokens(t, key, 1)[0]
	claims, err := verifier.Verify(token)
	if err != nil {
		t.Fatal(err)
	}
	for _, changed := range []string{token[:len(token)-2], token + "\x00", token + "A"} {
		if _, err := verifier.Verify(changed); err == nil {
			t.Errorf("Verify(%q) succeeded, expected an error", changed)
		}
	}
	now = claims.ExpireTime
	if _, err := verifier.Verify(token); !errors.Is(err, ErrExpired) {
		t.Errorf("Verify at the expire time = %v, expected ErrExpired", err)
	}
}

// mintTenantTokens returns the tokens of the tenant IDs 1 to tenantCount.
func mintTenantTokens(t *testing.T, key clusterkey.Key, tenantCount int) (tokens []string) {
	for index := range tenantCount {
		token, _, err := Mint(key, Grant{TenantID: uint64(index + 1), Scopes: ScopeAppend})
		if err != nil {
			t.Fatal(err)
		}
		tokens = append(tokens, token)
	}
	return tokens
}

func verifyTenantTokens(t *testing.T, verifier *Verifier, tokens []string) {
	for index, token := range tokens {
		if claims, err := verifier.Verify(token); err != nil || claims.TenantID != uint64(index+1) {
			t.Fatalf("Verify = %+v, %v, expected the tenant ID %d", claims, err, index+1)
		}
	}
}
