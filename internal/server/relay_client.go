package server

import (
	"context"
	"sync"
	"time"

	"github.com/hollowmere/fairlog/internal/server/relaypb"
)

const (
	// relayProbeInterval is a fraction of remoteWatchTimeout, after which a silent relay ends.
	relayProbeInterval = 500 * time.Millisecond
	// relayRetryDelay is how long the tails of a node watch another after their relay has failed.
	relayRetryDelay = 5 * time.Second
	// maxRelayRequestCount keeps the subscriptions and cancellations of a request within maxRequestBytes.
	maxRelayRequestCount = 4096
)

// relayTable has one relayClient for each node at which forwarded tails are subscribed.
type relayTable struct {
	peers *peerClient // Has its own connections, so that no other response queues behind the appends.

	mutex    sync.Mutex
	byNodeID map[uint32]*relayClient
}

// relayClient passes the appends that another node leads to the deliveryQueues of this one. Those never block,
// so a client that does not read delays no other, and holds no memory in the connection.
type relayClient struct {
	wakeup chan struct{}

	mutex         sync.Mutex
	subscriptions map[uint64]*subscription // Nil once the stream has ended.
	lastID        uint64
	unsent        []*relaypb.RelayRequest
}

// subscribeRemotely is nodeapi.Shard.Subscribe at another node, and sets request.Id. It returns false, and does not use added,
// if the last relay to that node has recently failed, as one to a node of the release c141ecf does.
func (s *Server) subscribeRemotely(nodeID uint32, request *relaypb.RelayRequest_Subscription, added *subscription) bool {
	table := &s.relays
	table.mutex.Lock()
	defer table.mutex.Unlock()
	client := table.byNodeID[nodeID]
	if client == nil {
		client = &relayClient{wakeup: make(chan struct{}, 1), subscriptions: map[uint64]*subscription{}}
		table.byNodeID[nodeID] = client
		go s.runRelay(nodeID, client)
	}
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if client.subscriptions == nil {
		return false
	}
	client.lastID++
	request.Id, client.subscriptions[client.lastID] = client.lastID, added
	next := client.getNextRequest()
	next.Subscriptions = append(next.Subscriptions, request)
	return true
}

// getNextRequest returns an unsent request with room for one more element. It requires c.mutex.
func (c *relayClient) getNextRequest() *relaypb.RelayRequest {
	if count := len(c.unsent); count == 0 || len(c.unsent[count-1].Subscriptions)+len(c.unsent[count-1].CanceledIds) == maxRelayRequestCount {
		c.unsent = append(c.unsent, new(relaypb.RelayRequest))
		signalWakeup(c.wakeup)
	}
	return c.unsent[len(c.unsent)-1]
}

// runRelay returns once client has no subscription, or has failed and ended them.
func (s *Server) runRelay(nodeID uint32, client *relayClient) {
	table := &s.relays
	removeIfIdle := func() (isIdle bool) {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		client.mutex.Lock()
		defer client.mutex.Unlock()
		if isIdle = len(client.subscriptions) == 0; isIdle && table.byNodeID[nodeID] == client {
			delete(table.byNodeID, nodeID)
		}
		return isIdle
	}
	ctx, cancel := context.WithCancel(s.stopping)
	defer cancel()
	silenceTimer := time.AfterFunc(remoteWatchTimeout, cancel)
	defer silenceTimer.Stop()
	if connection, failure := table.peers.connectNode(ctx, nodeID); failure == nil {
		if stream, err := relaypb.NewRelayServiceClient(connection).Relay(ctx); err == nil {
			go func() {
				defer cancel()
				for response, err := stream.Recv(); err == nil; response, err = stream.Recv() {
					silenceTimer.Reset(remoteWatchTimeout)
					client.handleResponse(response)
				}
			}()
			client.sendRequests(ctx, stream, removeIfIdle)
		}
	}
	client.mutex.Lock()
	for _, ended := range client.subscriptions {
		ended.EndSubscription()
	}
	client.subscriptions, client.unsent = nil, nil
	client.mutex.Unlock()
	time.AfterFunc(relayRetryDelay, func() { removeIfIdle() })
}

func (c *relayClient) sendRequests(ctx context.Context, stream relaypb.RelayService_RelayClient, removeIfIdle func() bool) {
	ticker := time.NewTicker(relayProbeInterval)
	defer ticker.Stop()
	for {
		select {
		case <-c.wakeup:
		case <-ticker.C:
			if c.queueProbe(); removeIfIdle() {
				return
			}
		case <-ctx.Done():
			return
		}
		c.mutex.Lock()
		requests := c.unsent
		c.unsent = nil
		c.mutex.Unlock()
		for _, request := range requests {
			if stream.Send(request) != nil {
				return
			}
		}
	}
}

// queueProbe also cancels the subscriptions that this node has ended while their logs were idle.
func (c *relayClient) queueProbe() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, open := range c.subscriptions {
		if open.isAbandoned() {
			c.cancelSubscription(id)
		}
	}
	c.getNextRequest().IsProbe = true
}

func (c *relayClient) cancelSubscription(id uint64) {
	c.subscriptions[id].EndSubscription()
	delete(c.subscriptions, id)
	next := c.getNextRequest()
	next.CanceledIds = append(next.CanceledIds, id)
}

func (c *relayClient) handleResponse(response *relaypb.RelayResponse) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, delivered := range response.Deliveries {
		if target := c.subscriptions[delivered.Id]; target != nil && (len(delivered.Appends) == 0 || !target.AcceptAppends(delivered.Appends, nil)) {
			c.cancelSubscription(delivered.Id)
		}
	}
	for _, id := range response.EndedIds {
		if ended := c.subscriptions[id]; ended != nil {
			ended.EndSubscription()
			delete(c.subscriptions, id)
		}
	}
}
