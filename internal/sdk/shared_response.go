package sdk

import (
	"sync"
	"sync/atomic"
	"time"
)

// A process can have thousands of clients, as in a gateway with one for each token. When it lacks processor time, each
// of them sees a silent node, and their lookups and handshakes then sustain the overload. So a node that answers any
// client of the process is not silent. probeLane still replaces a single connection that delivers nothing.
// See journal/many-clients.md.

// sharedResponseTimes has a *sharedResponseTime for each node address.
var sharedResponseTimes sync.Map

// sharedResponseTime is when a framed stream last delivered results, in time since processStartTime.
type sharedResponseTime struct{ atomic.Int64 }

func getSharedResponseTime(address string) *sharedResponseTime {
	shared, _ := sharedResponseTimes.LoadOrStore(address, new(sharedResponseTime))
	return shared.(*sharedResponseTime)
}

// shareResponse requires Client.mutex. It omits most writes, because all cores read the value.
func (c *Client) shareResponse(node *node) {
	if now := c.startTime.Sub(processStartTime) + c.now; now-time.Duration(node.sharedResponseTime.Load()) > time.Millisecond {
		node.sharedResponseTime.Store(int64(now))
	}
}

// adoptSharedResponse advances node.responseTime to the last response that any client has received. A client must itself
// reach a node that it has marked down. With DialOptions, the address may lead elsewhere.
func (c *Client) adoptSharedResponse(node *node) {
	if node.isDown || len(c.config.DialOptions) > 0 {
		return
	}
	if shared := time.Duration(node.sharedResponseTime.Load()) - c.startTime.Sub(processStartTime); shared > node.responseTime {
		node.responseTime, node.isWatched = shared, false
	}
}
