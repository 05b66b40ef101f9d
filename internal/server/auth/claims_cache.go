package auth

import (
	"crypto/sha256"
	"sync"
)

// tokenDigest is the SHA-256 of a token. As a map key, it lets the time of a lookup reveal nothing of a cached token.
type tokenDigest [sha256.Size]byte

// computeDigest requires a token of at most maxTokenBytes.
func computeDigest(token string) tokenDigest {
	var buffer [maxTokenBytes]byte // A conversion to []byte would allocate.
	return sha256.Sum256(buffer[:copy(buffer[:], token)])
}

// claimsCache has the claims of tokens with a valid signature, so only a holder of tokens can add an entry.
// At its capacity, a new entry replaces an arbitrary one.
type claimsCache struct {
	capacity int

	mutex  sync.RWMutex
	claims map[tokenDigest]*Claims
}

func (c *claimsCache) findClaims(digest tokenDigest) *Claims {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.claims[digest]
}

func (c *claimsCache) addClaims(digest tokenDigest, claims *Claims) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for evicted := range c.claims {
		if len(c.claims) < c.capacity {
			break
		}
		delete(c.claims, evicted)
	}
	c.claims[digest] = claims
}
