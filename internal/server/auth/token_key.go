package auth

import (
	"errors"
	"fmt"
	"strings"

	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

const keyHeader = "kid"

var errForeignToken = errors.New("token was not signed by this cluster")

// UnknownKeyError is the error of a token that names this cluster, and a key that is neither in the key file nor retired.
// Other nodes may accept the token.
type UnknownKeyError struct{ KeyID clusterkey.ID }

func (e *UnknownKeyError) Error() string {
	return fmt.Sprintf("the token has key %s, which is not in the node's cluster key file", e.KeyID)
}

// formatKeyHeader returns the first 4 bytes of the cluster's ID and the key's ID, in hexadecimal.
func formatKeyHeader(key clusterkey.Key) string {
	return formatClusterPrefix(key) + key.GetID().String()
}

func formatClusterPrefix(key clusterkey.Key) string {
	clusterID := key.GetClusterID()
	return fmt.Sprintf("%x-", clusterID[:4])
}

// findSigningKey returns the key that header names. A nil header names the cluster's first key.
func findSigningKey(ring *clusterkey.Ring, header any) (clusterkey.Key, error) {
	oldest := ring.ListKeys()[0]
	if header == nil && oldest.IsFirst() {
		return oldest, nil
	} else if header == nil {
		return oldest, fmt.Errorf("%w, or its key is retired", errForeignToken)
	}
	text, _ := header.(string)
	digits, isOwn := strings.CutPrefix(text, formatClusterPrefix(oldest))
	keyID, err := clusterkey.ParseID(digits)
	switch key, exists := ring.FindKey(keyID); {
	case !isOwn || err != nil:
		return key, errForeignToken
	case exists:
		return key, nil
	case ring.IsRetired(keyID):
		return key, fmt.Errorf("the token's key %s is retired", keyID)
	default:
		return key, &UnknownKeyError{keyID}
	}
}
