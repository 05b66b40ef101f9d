package sdk

import "context"

// NewForwarder returns the client with which a node forwards its callers' requests. config.Endpoints[0] serves its route
// lookups, and should be the node itself, which is not silent while it has a request to forward.
//
// Such a client has one attempt for each call, because its callers retry. Its appends, reads and key queries still leave
// a silent leader, within that attempt. Their keys make it safe to repeat them, and their outcome stays UNKNOWN until one succeeds.
func NewForwarder(config Config) (*Client, error) {
	c, err := New(context.Background(), config)
	if err == nil {
		c.isForwarder, c.preferredNode = true, c.nodes[0]
	}
	return c, err
}
