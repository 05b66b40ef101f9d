package sdk

import "context"

// NewForwarder returns the client with which a node forwards its callers' requests. config.Endpoints[0] serves its route
// lookups, and should be the node itself, which is not silent while it has a request to forward.
//
// Such a client has one attempt for each call, because its callers retry. A call that is safe to repeat still leaves
// a silent leader, within that attempt. The outcome of a change stays UNKNOWN until one of its sends succeeds.
func NewForwarder(config Config, clusterID string) (*Client, error) {
	c, err := newClient(context.Background(), config, true)
	if err == nil {
		c.preferredNode = c.nodes[0]
		c.clusterID.Store(&clusterID)
	}
	return c, err
}
