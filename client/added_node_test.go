package client_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hollowmere/fairlog/client"
)

// leaveOnlyNode2 stops the other nodes, and makes node 2 the leader of group 1.
func (m *mockCluster) leaveOnlyNode2() {
	m.nodes[3].server.Stop()
	m.nodes[1].server.Stop()
	m.setLeader(1, 2)
}

func TestClientFindsANodeThatWasAddedBesideItsLeader(t *testing.T) {
	for _, method := range []string{"Append", "Read", "Tail"} {
		t.Run(method, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m, config := startMemoryCluster(t)
				m.update(func() { m.nodes[2].isUnlisted = true })
				c := m.newClient(config)
				requireNoError(t, c.LoadRoutes(t.Context(), "a"))
				time.Sleep(10 * time.Minute) // Ends the refresh that LoadRoutes has scheduled.
				m.update(func() { m.nodes[2].isUnlisted = false })
				for index := range 11 {
					ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
					switch method {
					case "Append":
						_, err := c.Append(ctx, newRequest("a", fmt.Sprint(index)))
						requireNoError(t, err)
					case "Read":
						_, err := c.Read(ctx, client.ReadRequest{Tenant: "a"})
						requireNoError(t, err)
					default:
						_ = c.Tail(ctx, client.TailRequest{Offsets: map[string]uint64{"a": 0}}, func(client.TailBatch) error { return nil }) // It ends with ctx.
					}
					<-ctx.Done()
					cancel()
				}
				m.leaveOnlyNode2()
				_, err := c.Append(t.Context(), newRequest("a", "last"))
				requireNoError(t, err)
			})
		})
	}
}
