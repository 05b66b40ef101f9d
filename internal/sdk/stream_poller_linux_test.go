package sdk

import (
	"sync"
	"testing"
	"time"
)

// startPolledClients returns one client for each of tokens, whose stream to n is polled.
func (n *framedNode) startPolledClients(t *testing.T, tokens ...string) (clients []*Client) {
	for len(clients) < len(tokens) {
		c, node := n.newClient(t, tokens[len(clients)], time.Minute)
		if _, err := c.Append(t.Context(), smallAppend); err != nil {
			t.Fatal(err)
		}
		c.lock()
		if node.stream.framed.Polled != nil {
			clients = append(clients, c)
		}
		if c.mutex.Unlock(); n.connectionCount.Load() > int32(maxUnpolledStreamCount+len(tokens)) {
			t.Fatalf("%d of %d streams are polled, expected %d", len(clients), n.connectionCount.Load(), len(tokens))
		}
	}
	return clients
}

func TestPolledStreamsDeliverEveryResult(t *testing.T) {
	var group sync.WaitGroup
	for _, c := range startFramedNode(t).startPolledClients(t, servedToken, servedToken, servedToken) {
		group.Go(func() {
			for round := range 100 { // The results of a large round exceed maxPolledBytes.
				var results sync.WaitGroup
				for range []int{1, 3, 500}[round%3] {
					results.Add(1)
					c.AppendAsync(t.Context(), smallAppend, func(_ AppendResult, err error) {
						defer results.Done()
						if err != nil {
							t.Error(err)
						}
					})
				}
				results.Wait()
			}
		})
	}
	group.Wait()
}

func TestBlockedCallbackDelaysNoOtherPolledClient(t *testing.T) {
	clients, released := startFramedNode(t).startPolledClients(t, servedToken, servedToken), make(chan struct{})
	defer close(released)
	isBlocked := make(chan struct{})
	time.Sleep(10 * time.Millisecond) // Until the receiver has parked.
	clients[0].AppendAsync(t.Context(), smallAppend, func(AppendResult, error) {
		close(isBlocked)
		<-released
	})
	<-isBlocked
	if _, err := clients[1].Append(t.Context(), smallAppend); err != nil {
		t.Error(err)
	}
}

func TestPolledStreamThatIsNotReadBlocksNoCaller(t *testing.T) {
	c := startFramedNode(t).startPolledClients(t, stalledToken)[0]
	request := AppendRequest{Tenant: "a", Records: [][]byte{make([]byte, 60_000)}, Retry: &RetryPolicy{Timeout: 2 * time.Millisecond, Attempts: 1}}
	for hasBacklog := false; !hasBacklog; {
		_, _ = c.Append(t.Context(), request)
		c.lock()
		hasBacklog = c.preferredNode.stream.framed.Polled.HasBacklog()
		c.mutex.Unlock()
	}
	if request.Records[0] = []byte{1}; getAppendError(c.Append(t.Context(), request)) == nil {
		t.Error("error = nil, expected a timeout")
	}
}

func getAppendError(_ AppendResult, err error) error { return err }

func TestPollerEndsWithTheLastStream(t *testing.T) {
	t.Run("clients", func(t *testing.T) { startFramedNode(t).startPolledClients(t, servedToken) })
	for isRunning := true; isRunning; time.Sleep(time.Millisecond) {
		streamPoller.Lock()
		isRunning = streamPoller.poller != nil
		streamPoller.Unlock()
	}
}
