package auth

import (
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

func TestVerifyReturnsMintedClaims(t *testing.T) {
	key := clusterkey.New()
	token, expected, err := Mint(key, Grant{TenantID: 1<<63 + 1, Scopes: ScopeAppend | ScopeTrim, Lifetime: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	actual, err := NewVerifier(clusterkey.NewFixedStore(key), time.Now, 1).Verify(token)
	if err != nil || *actual != *expected || ValidateTokenID(actual.TokenID) != nil {
		t.Fatalf("Verify = %+v, %v, expected %+v", actual, err, expected)
	}
	if !actual.HasScope(ScopeTrim) || actual.HasScope(ScopeRead) || actual.IsClusterAdmin() {
		t.Errorf("claims %+v have the wrong permissions", actual)
	}
}

func TestVerifyNamesWhyTokenIsInvalid(t *testing.T) {
	key := clusterkey.New()
	foreign, _ := MintAdminToken(clusterkey.New())
	expired, _ := signClaims(key, &Claims{Scopes: AllScopes}, time.Now(), -time.Minute)
	admin, _ := MintAdminToken(key)
	limited, _, _ := Mint(key, Grant{TenantID: 1, Scopes: ScopeRead})
	unsigned, _ := jwt.NewWithClaims(jwt.SigningMethodNone, jwt.MapClaims{
		"iss": issuer, "sub": "all", "scopes": []string{"admin"}, "exp": time.Now().Add(time.Hour).Unix(),
	}).SignedString(jwt.UnsafeAllowNoneSignatureType)
	spliced := admin[:strings.LastIndex(admin, ".")] + limited[strings.LastIndex(limited, "."):]
	for token, expected := range map[string]string{
		foreign: "not signed by this cluster", spliced: "not signed by this cluster", unsigned: "not signed by this cluster",
		expired: "expired at", "text": "malformed", strings.Repeat("a", 2000): "above the limit",
	} {
		if _, err := NewVerifier(clusterkey.NewFixedStore(key), time.Now, 1).Verify(token); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Verify(%.40q) = %v, expected an error with %q", token, err, expected)
		}
	}
}

func TestMintRefusesInvalidGrant(t *testing.T) {
	for _, grant := range []Grant{{}, {Scopes: 0x80}, {Scopes: ScopeRead, Lifetime: -time.Hour}, {Scopes: ScopeRead, Lifetime: MaxLifetime + 1}} {
		if _, _, err := Mint(clusterkey.New(), grant); err == nil {
			t.Errorf("Mint(%+v) succeeded", grant)
		}
	}
	if _, err := ParseScopes([]string{"read", "write"}); err == nil {
		t.Error("ParseScopes accepted the scope write")
	}
}

func FuzzVerify(f *testing.F) {
	foreign, _ := MintAdminToken(clusterkey.New())
	f.Add(foreign)
	verifier := NewVerifier(clusterkey.NewFixedStore(clusterkey.New()), time.Now, 1)
	f.Fuzz(func(t *testing.T, token string) {
		if claims, err := verifier.Verify(token); err == nil {
			t.Fatalf("Verify accepted %q as %+v", token, claims)
		}
	})
}
