package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

// A token ID is random bytes followed by their keyed checksum, in hexadecimal. Tokens can be minted offline, so
// the cluster has no list of them, and only the checksum tells an issued ID from a mistyped one.
const (
	tokenIDBytes       = 16
	tokenIDRandomBytes = 11
)

func newTokenID(key clusterkey.Key) string {
	var random [tokenIDRandomBytes]byte
	_, _ = rand.Read(random[:])
	return addChecksum(key, hex.EncodeToString(random[:]))
}

func addChecksum(key clusterkey.Key, randomDigits string) string {
	mac := hmac.New(sha256.New, key.GetTokenSecret())
	mac.Write([]byte("token ID " + randomDigits)) // The signed text of a JWT has no space.
	return randomDigits + hex.EncodeToString(mac.Sum(nil)[:tokenIDBytes-tokenIDRandomBytes])
}

// ValidateTokenID checks that tokenID has the form of Claims.TokenID.
func ValidateTokenID(tokenID string) error {
	decoded, err := hex.DecodeString(tokenID)
	if err != nil || len(decoded) != tokenIDBytes || tokenID != strings.ToLower(tokenID) {
		return fmt.Errorf("token_id is %.40q: expected %d lowercase hexadecimal digits", tokenID, 2*tokenIDBytes)
	}
	return nil
}

// IsIssuedTokenID reports whether tokenID has the checksum of key's cluster.
func IsIssuedTokenID(key clusterkey.Key, tokenID string) bool {
	return len(tokenID) == 2*tokenIDBytes && tokenID == addChecksum(key, tokenID[:2*tokenIDRandomBytes])
}
