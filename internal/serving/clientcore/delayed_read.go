package clientcore

import (
	"encoding/base64"
	"encoding/json"
	"hash/crc32"
	"strings"
	"sync/atomic"
)

// delayedReadCounts counts the sweeps of this process's clients that found a read without a response, by node and token
// subject. The calls of one subject share its response memory at the node. A collision only suspends a tail needlessly.
var delayedReadCounts [1 << 14]atomic.Uint32

func getDelayedReadCount(address, token string) *atomic.Uint32 {
	return &delayedReadCounts[crc32.ChecksumIEEE([]byte(address+" "+decodeTokenSubject(token)))%uint32(len(delayedReadCounts))]
}

// decodeTokenSubject returns the unverified subject of a JWT, or "".
func decodeTokenSubject(token string) string {
	var claims struct {
		Subject string `json:"sub"`
	}
	if parts := strings.Split(token, "."); len(parts) == 3 {
		payload, _ := base64.RawURLEncoding.DecodeString(parts[1])
		_ = json.Unmarshal(payload, &claims)
	}
	return claims.Subject
}
