package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/hollowmere/fairlog/internal/tools/bench/workload"
)

const (
	// maxSenderRate is the open-loop rate above which a client gets another sender. An append takes a sender up to 4 µs.
	maxSenderRate = 100_000
	// maxFanOutRate is the same limit for a sender that serves many clients, whose appends are not batched.
	maxFanOutRate      = 25_000
	connectConcurrency = 8
)

// CountReservedCores returns how many of its processorCount cores a generator of w keeps from local nodes. A sender's appends
// take about one core. Where those are most of its cores, threads would otherwise wait for the kernel's time slices.
// See journal/append-cost.md.
func CountReservedCores(w *workload.Workload, processorCount int) int {
	var senderCount float64
	for _, p := range w.Populations {
		if p.Tokens == workload.TokensPerTenant {
			senderCount += p.Rate / maxFanOutRate
		} else {
			senderCount += p.Rate / maxSenderRate
		}
	}
	if 2*senderCount <= float64(processorCount*w.Generators) {
		return 0
	}
	return processorCount * w.Generators
}

// clientFactory returns a client that is ready for those tenants. With per-tenant tokens, there is exactly one.
type clientFactory func(ctx context.Context, tenantNames []string, p *workload.Population) (logClient, error)

// clientSet is the clients that serve the same members of a population.
type clientSet struct {
	members []*member
	clients []logClient
}

// planClients divides the population's members among its clients. With a shared token, every client sends to all
// members, but each member has only one tail unless there are more clients than members.
func (g *generator) planClients(p *population) []clientSet {
	setCount := 1
	if p.Tokens == workload.TokensPerTenant {
		setCount = len(p.members)
	} else if p.Class == workload.ClassTail {
		setCount = min(p.Clients, len(p.members))
	}
	sets := make([]clientSet, setCount)
	for index := range sets {
		clientCount := getPartSize(p.Clients, index, setCount)
		if p.Tokens == workload.TokensPerTenant { // Shards divide the clients with their tenants.
			clientCount = getPartSize(p.Clients, p.shardIndex+index*p.shardCount, p.Tenants)
		}
		sets[index].clients = make([]logClient, clientCount)
	}
	for index := range p.members { // In turn, because the members are sorted by rate, and one goroutine handles a tail.
		set := &sets[index%setCount]
		set.members = append(set.members, &p.members[index])
	}
	return sets
}

// getPartSize returns how many of itemCount items a round-robin assignment gives to partIndex.
func getPartSize(itemCount, partIndex, partCount int) int {
	return (itemCount - partIndex + partCount - 1) / partCount
}

// connect creates each population's clients, and their senders or tails.
func (g *generator) connect(ctx context.Context, newClient clientFactory) error {
	seeds := rand.New(rand.NewPCG(uint64(g.workload.Seed), uint64(g.measurement.ShardIndex)))
	for _, p := range g.populations {
		sets := g.planClients(p)
		err := runConcurrently(ctx, connectConcurrency, sets, func(ctx context.Context, set clientSet) (err error) {
			tenantNames := make([]string, len(set.members))
			for index := range set.members {
				tenantNames[index] = set.members[index].name
			}
			for index := 0; index < len(set.clients) && err == nil; index++ {
				set.clients[index], err = newClient(ctx, tenantNames, p.Population)
			}
			return err
		})
		for _, set := range sets {
			for _, c := range set.clients {
				if c != nil {
					g.clients = append(g.clients, c)
				}
			}
		}
		if err != nil {
			return fmt.Errorf("connect a client of population %q: %w", p.Name, err)
		}
		if p.Tokens == workload.TokensPerTenant && p.IsWriter() && p.Concurrency == 0 {
			g.assignFanOutLoad(p, sets, seeds)
			continue
		}
		for _, set := range sets {
			g.assignLoad(p, set, seeds)
		}
	}
	return nil
}

// assignFanOutLoad gives an open loop with a client set for each member to senders that each serve all of the sets.
// The arrivals are the same Poisson processes. A sender for each client would add a timer and a wake-up to each append.
func (g *generator) assignFanOutLoad(p *population, sets []clientSet, seeds *rand.Rand) {
	for _, set := range sets {
		set.members[0].clients = set.clients
	}
	senderCount := max(1, int(math.Ceil(p.getRate()/maxFanOutRate)))
	for index := range senderCount {
		s := newSender(g, p, nil, index, senderCount, seeds)
		s.rate = p.getRate() / float64(senderCount)
		g.senders = append(g.senders, s)
	}
}

func (g *generator) assignLoad(p *population, set clientSet, seeds *rand.Rand) {
	if p.Class == workload.ClassTail {
		for _, c := range set.clients {
			p.tails = append(p.tails, newTail(g, p, c, set.members))
		}
		return
	}
	var rate float64
	for index := range set.members {
		rate += set.members[index].rate
	}
	clientCount := len(set.clients)
	senderCount := clientCount * max(1, int(math.Ceil(math.Round(rate)/float64(clientCount)/maxSenderRate)))
	for index := range senderCount {
		s := newSender(g, p, set.clients[index%clientCount], index, senderCount, seeds)
		s.members, s.rate = set.members, rate/float64(senderCount)
		g.senders = append(g.senders, s)
	}
}
