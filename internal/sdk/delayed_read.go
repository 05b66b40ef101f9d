package sdk

import (
	"encoding/base64"
	"encoding/json"
	"hash/crc32"
	"strings"
	"sync/atomic"
	"time"
)

// processStartTime is the origin of the times that the clients of a process share.
var processStartTime = time.Now()

// delayedReads describes the reads that a sweep has found without a response, in time since processStartTime.
type delayedReads struct {
	sweepTime atomic.Int64 // Of the last such sweep.
	issueTime atomic.Int64 // The latest of such a read.
}

// delayedReadTable is shared by the clients of a process, and indexed by node and token subject. The calls of one subject
// share its response memory at the node. A collision only suspends a tail needlessly.
var delayedReadTable [1 << 14]delayedReads

func getDelayedReads(address, token string) *delayedReads {
	return &delayedReadTable[crc32.ChecksumIEEE([]byte(address+" "+decodeTokenSubject(token)))%uint32(len(delayedReadTable))]
}

func (d *delayedReads) recordRead(issueTime time.Time) {
	for added := int64(issueTime.Sub(processStartTime)); ; {
		if latest := d.issueTime.Load(); d.issueTime.CompareAndSwap(latest, max(latest, added)) {
			break
		}
	}
	d.sweepTime.Store(int64(time.Since(processStartTime)))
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
