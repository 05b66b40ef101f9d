// Package auth mints and verifies tokens.
//
// A token is a JWT signed with HS256 by the cluster key's token secret. Its claims are "iss"
// ("fairlog/v1"), "jti" (the token ID), "iat", "exp", "scopes", "sub": "all", "tenant:ID" or "node:ID",
// and optionally "name", which has Grant.Subject. Unless the cluster's first key has signed it, its header has "kid": see formatKeyHeader.
// Tenant IDs are never reused, so a token does not apply to a later tenant with the same name.
package auth

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/golang-jwt/jwt/v5"

	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

const (
	// DefaultLifetime applies when a Grant has no Lifetime.
	DefaultLifetime = 90 * 24 * time.Hour
	// MaxLifetime is the limit of Grant.Lifetime.
	MaxLifetime = 100 * 365 * 24 * time.Hour

	maxSubjectBytes = 128
	maxRenewalTime  = 14 * 24 * time.Hour
	maxTokenBytes   = 1024
	issuer          = "fairlog/v1"
)

// ErrExpired is the error of a token that was valid.
var ErrExpired = errors.New("token expired")

// Grant describes a token to mint.
type Grant struct {
	TenantID  uint64 // 0 for all tenants.
	Subject   string // Who holds the token. It may be empty.
	Scopes    Scopes
	Lifetime  time.Duration // 0 for DefaultLifetime.
	IssueTime time.Time     // The zero value selects the system's clock.
}

// Claims is the content of a token.
type Claims struct {
	TokenID    string
	KeyID      clusterkey.ID // Of the key that has signed it.
	TenantID   uint64        // 0 for all tenants.
	NodeID     uint32        // Nonzero in the credential with which a node calls other nodes.
	Subject    string        // As in Grant.
	Scopes     Scopes
	IssueTime  time.Time
	ExpireTime time.Time
	// RenewTime starts the last quarter of the lifetime, or its last 14 days if that is shorter.
	RenewTime time.Time
}

func (c *Claims) setLifetime(issueTime, expireTime time.Time) {
	c.IssueTime, c.ExpireTime = issueTime, expireTime
	c.RenewTime = expireTime.Add(-min(expireTime.Sub(issueTime)/4, maxRenewalTime))
}

// HasScope reports whether the token has at least one of scopes.
func (c *Claims) HasScope(scopes Scopes) bool { return c.Scopes&(scopes|ScopeAdmin) != 0 }

// IsClusterAdmin reports whether the token may manage the cluster.
func (c *Claims) IsClusterAdmin() bool { return c.TenantID == 0 && c.Scopes&ScopeAdmin != 0 }

type jwtClaims struct {
	jwt.RegisteredClaims
	Scopes []string `json:"scopes"`
	Name   string   `json:"name,omitempty"`
}

// Mint returns a new token and its claims.
func Mint(key clusterkey.Key, grant Grant) (string, *Claims, error) {
	if grant.Lifetime == 0 {
		grant.Lifetime = DefaultLifetime
	}
	if grant.Lifetime < time.Second || grant.Lifetime > MaxLifetime {
		return "", nil, fmt.Errorf("lifetime is %v: expected 1 second to 100 years", grant.Lifetime)
	}
	if grant.Scopes == 0 || grant.Scopes&^(AllScopes|ScopeConsume) != 0 {
		return "", nil, fmt.Errorf("scopes is %#x: expected one or more of append, read, consume, trim and admin", grant.Scopes)
	}
	isUnprintable := func(character rune) bool { return !unicode.IsPrint(character) }
	if len(grant.Subject) > maxSubjectBytes || !utf8.ValidString(grant.Subject) || strings.ContainsFunc(grant.Subject, isUnprintable) {
		return "", nil, fmt.Errorf("subject is %.140q: expected at most %d bytes of printable UTF-8", grant.Subject, maxSubjectBytes)
	}
	claims := &Claims{TenantID: grant.TenantID, Subject: grant.Subject, Scopes: grant.Scopes}
	token, err := signClaims(key, claims, cmp.Or(grant.IssueTime, time.Now()), grant.Lifetime)
	if len(token) > maxTokenBytes { // JSON has six bytes for some characters.
		return "", nil, fmt.Errorf("with subject %q the token has %d bytes, above the limit of %d", grant.Subject, len(token), maxTokenBytes)
	}
	return token, claims, err
}

// MintAdminToken returns a token with every scope for all tenants, valid for DefaultLifetime.
func MintAdminToken(key clusterkey.Key) (string, error) {
	token, _, err := Mint(key, Grant{Scopes: AllScopes})
	return token, err
}

// MintNodeToken returns the credential with which a node forwards the requests that it has authorized.
func MintNodeToken(key clusterkey.Key, nodeID uint32) (string, error) {
	return signClaims(key, &Claims{NodeID: nodeID, Scopes: AllScopes}, time.Now(), MaxLifetime)
}

// NewNodeTokenSource returns a function that returns a result of MintNodeToken under the active key. Any goroutine may call it.
func NewNodeTokenSource(keys *clusterkey.Store, nodeID uint32) func() string {
	var tokens sync.Map // By key ID.
	return func() string {
		key := keys.GetRing().GetActiveKey()
		token, exists := tokens.Load(key.GetID())
		if !exists {
			minted, _ := MintNodeToken(key, nodeID) // HS256 fails only for a key of another type.
			token, _ = tokens.LoadOrStore(key.GetID(), minted)
		}
		return token.(string)
	}
}

// signClaims sets the TokenID and ExpireTime of claims, and returns the token.
func signClaims(key clusterkey.Key, claims *Claims, now time.Time, lifetime time.Duration) (string, error) {
	claims.TokenID, claims.KeyID = newTokenID(key), key.GetID()
	claims.setLifetime(now.Truncate(time.Second), now.Add(lifetime).Truncate(time.Second))
	subject := "all"
	if claims.NodeID != 0 {
		subject = fmt.Sprintf("node:%d", claims.NodeID)
	} else if claims.TenantID != 0 {
		subject = fmt.Sprintf("tenant:%d", claims.TenantID)
	}
	token := jwt.NewWithClaims(jwt.SigningMethodHS256, jwtClaims{
		RegisteredClaims: jwt.RegisteredClaims{
			Issuer: issuer, Subject: subject, ID: claims.TokenID,
			IssuedAt: jwt.NewNumericDate(now), ExpiresAt: jwt.NewNumericDate(claims.ExpireTime),
		},
		Scopes: claims.Scopes.GetNames(), Name: claims.Subject,
	})
	if !key.IsFirst() {
		token.Header[keyHeader] = formatKeyHeader(key)
	}
	return token.SignedString(key.GetTokenSecret())
}

// Verifier checks tokens. It is safe for concurrent use.
type Verifier struct {
	keys    *clusterkey.Store
	parser  *jwt.Parser
	getTime func() time.Time
	cache   claimsCache
}

// NewVerifier returns a Verifier for the tokens of keys. getTime decides their expiry.
// It keeps the claims of up to cachedTokenCount tokens, which must be positive, in about 250 bytes each.
func NewVerifier(keys *clusterkey.Store, getTime func() time.Time, cachedTokenCount int) *Verifier {
	return &Verifier{
		keys: keys, getTime: getTime,
		cache: claimsCache{capacity: cachedTokenCount, claims: map[tokenDigest]*Claims{}},
		parser: jwt.NewParser(jwt.WithValidMethods([]string{jwt.SigningMethodHS256.Alg()}),
			jwt.WithIssuer(issuer), jwt.WithExpirationRequired(), jwt.WithTimeFunc(getTime)),
	}
}

// Verify checks the signature and expiry of token. It returns only the claims of a key that is in the key file.
// The caller checks revocation and the retirement of that key, and must not modify the claims.
func (v *Verifier) Verify(token string) (*Claims, error) {
	if len(token) > maxTokenBytes {
		return nil, fmt.Errorf("token has %d bytes, above the limit of %d", len(token), maxTokenBytes)
	}
	digest := computeDigest(token)
	ring := v.keys.GetRing()
	if claims := v.cache.findClaims(digest); claims != nil && ring.IsAccepted(claims.KeyID) && v.getTime().Before(claims.ExpireTime) {
		return claims, nil
	}
	claims, err := v.parseToken(ring, token)
	if err == nil && ring.IsAccepted(claims.KeyID) {
		v.cache.addClaims(digest, claims)
	}
	return claims, err
}

func (v *Verifier) parseToken(ring *clusterkey.Ring, token string) (*Claims, error) {
	var parsed jwtClaims
	var key clusterkey.Key
	var keyErr error
	_, err := v.parser.ParseWithClaims(token, &parsed, func(unverified *jwt.Token) (any, error) {
		key, keyErr = findSigningKey(ring, unverified.Header[keyHeader])
		return key.GetTokenSecret(), keyErr
	})
	switch {
	case keyErr != nil:
		return nil, keyErr
	case errors.Is(err, jwt.ErrTokenExpired):
		return nil, fmt.Errorf("%w at %s", ErrExpired, parsed.ExpiresAt.UTC().Format(time.RFC3339))
	case errors.Is(err, jwt.ErrTokenSignatureInvalid):
		return nil, errForeignToken
	case err != nil:
		return nil, errors.New("token is malformed")
	}
	claims := &Claims{TokenID: parsed.ID, KeyID: key.GetID(), Subject: parsed.Name}
	claims.setLifetime(cmp.Or(parsed.IssuedAt, &jwt.NumericDate{}).Time, parsed.ExpiresAt.Time)
	if claims.Scopes, err = ParseScopes(parsed.Scopes); err != nil {
		return nil, fmt.Errorf("token: %w", err)
	}
	kind, idText, _ := strings.Cut(parsed.Subject, ":")
	id, err := strconv.ParseUint(idText, 10, 64)
	switch {
	case parsed.Subject == "all":
	case kind == "tenant" && err == nil && id != 0:
		claims.TenantID = id
	case kind == "node" && err == nil && id != 0:
		claims.NodeID = uint32(id)
	default:
		return nil, fmt.Errorf("token has the unknown subject %.40q", parsed.Subject)
	}
	return claims, nil
}
