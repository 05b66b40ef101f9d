package sdk

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
)

// A node has room for a limited number of connections. If each change of a leader left one behind, the clients of a
// failed node would fill its peers, which would then refuse those that they must serve. See journal/many-tenants.md.

// closeUnusedStreams ends the idle streams to the nodes that lead none of the client's groups.
func (c *Client) closeUnusedStreams() {
	isLeader := map[*node]bool{}
	for _, group := range c.groups {
		isLeader[group.leader] = true
	}
	for _, node := range c.nodes {
		if s := node.stream; s != nil && !isLeader[node] && s.queue.IsEmpty() && s.inFlight.getCount() == 0 {
			s.isRotating.Store(true)
			s.wakeSender()
		}
	}
}

// closeFailedConnection ends the redials of a connection whose last one has failed. They would continue until the node
// has restarted, and then give it a handshake and a connection that no call needs.
func (n *node) closeFailedConnection(lane lane) {
	n.closeConnection(lane, func(connection *grpc.ClientConn) bool { return connection.GetState() == connectivity.TransientFailure })
}

// watchConnection calls closeFailedConnection for a connection that fails to connect while no probe waits for it,
// whichever call has caused its first dial. The delay lets the calls that waited for that dial return its error.
func (c *Client) watchConnection(node *node, lane lane, connection *grpc.ClientConn) {
	for state := connection.GetState(); state != connectivity.Shutdown && c.ctx.Err() == nil; state = connection.GetState() {
		if state != connectivity.TransientFailure {
			connection.WaitForStateChange(c.ctx, state)
			continue
		}
		c.sleep(lookupIdleTimeout)
		c.lock()
		isProbing := node.isProbing
		c.mutex.Unlock()
		if !isProbing {
			node.closeFailedConnection(lane)
		}
	}
}
