// Package dialer opens TCP connections by host name, and keeps a slow resolver out of its callers' timeouts.
//
// Every dial starts a lookup or joins the running one, so it follows a name that changes. A lookup outlives the dial
// that started it, and a dial uses the previous result instead of waiting long. That result can be stale, so the caller
// must verify who answers. See journal/dialing.md.
package dialer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/congestion"
)

const (
	// maxRefreshDelay is how long a dial waits for a lookup if the host has a previous result.
	maxRefreshDelay = 20 * time.Millisecond
	// fallbackDelay is the time after which the next IP address is dialed too, as in RFC 8305.
	fallbackDelay = 250 * time.Millisecond
)

// Default uses the system's resolver. All clients of a process share its results.
var Default = New(net.DefaultResolver.LookupHost)

// Dialer is safe for concurrent use.
type Dialer struct {
	lookupHost func(ctx context.Context, host string) ([]string, error)

	mutex   sync.Mutex
	lookups map[string]*lookup // The latest of each host.
}

type lookup struct {
	previousAddresses []string
	finished          chan struct{}
	// Written under Dialer.mutex before finished is closed.
	isFinished  bool
	ipAddresses []string
	err         error
}

// New returns a Dialer that resolves names with lookupHost, which must have its own timeout.
func New(lookupHost func(ctx context.Context, host string) ([]string, error)) *Dialer {
	return &Dialer{lookupHost: lookupHost, lookups: map[string]*lookup{}}
}

// startLookup returns the running lookup of host, which it starts if there is none.
func (d *Dialer) startLookup(host string) *lookup {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := cmp.Or(d.lookups[host], &lookup{isFinished: true})
	if !previous.isFinished {
		return previous
	}
	started := &lookup{previousAddresses: previous.ipAddresses, finished: make(chan struct{})}
	d.lookups[host] = started
	go func() {
		ipAddresses, err := d.lookupHost(context.Background(), host)
		// A failure of the resolver says nothing about the name.
		if failure, ok := errors.AsType[*net.DNSError](err); ok && !failure.IsNotFound && len(started.previousAddresses) > 0 {
			ipAddresses, err = started.previousAddresses, nil
		}
		d.mutex.Lock()
		defer d.mutex.Unlock()
		started.isFinished, started.ipAddresses, started.err = true, ipAddresses, err
		close(started.finished)
	}()
	return started
}

// ResolveHost returns the IP addresses of host. An empty host is localhost.
func (d *Dialer) ResolveHost(ctx context.Context, host string) ([]string, error) {
	ipAddresses, _, err := d.resolveHost(ctx, host)
	return ipAddresses, err
}

// resolveHost also returns the running lookup, if ipAddresses is the result of the previous one.
func (d *Dialer) resolveHost(ctx context.Context, host string) (ipAddresses []string, refresh *lookup, err error) {
	if _, err := netip.ParseAddr(host); err == nil {
		return []string{host}, nil, nil
	}
	running := d.startLookup(cmp.Or(host, "localhost"))
	var refreshTimeout <-chan time.Time
	if len(running.previousAddresses) > 0 {
		refreshTimeout = time.After(maxRefreshDelay)
	}
	select {
	case <-running.finished:
		return running.ipAddresses, nil, running.err
	case <-refreshTimeout:
		return running.previousAddresses, running, nil
	case <-ctx.Done():
		return nil, nil, fmt.Errorf("lookup %s: %w", host, ctx.Err())
	}
}

// DialAddress connects to address, a host:port. connectTimeout applies to each IP address, and excludes the lookup.
func (d *Dialer) DialAddress(ctx context.Context, address string, connectTimeout time.Duration) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ipAddresses, refresh, err := d.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		socket net.Conn
		err    error
	}
	results, hasReturned := make(chan result), make(chan struct{})
	defer close(hasReturned)
	for startedCount, failedCount := 0, 0; failedCount < len(ipAddresses); {
		var fallback <-chan time.Time
		if startedCount < len(ipAddresses) {
			target := net.JoinHostPort(ipAddresses[startedCount], port)
			startedCount, fallback = startedCount+1, time.After(fallbackDelay)
			go func() {
				socket, err := (&net.Dialer{Timeout: connectTimeout, Control: congestion.ReplaceBBR}).DialContext(ctx, "tcp", target)
				select {
				case results <- result{socket, err}:
				case <-hasReturned:
					if err == nil {
						_ = socket.Close()
					}
				}
			}()
		}
		var refreshed <-chan struct{}
		if refresh != nil {
			refreshed = refresh.finished
		}
		select {
		case <-fallback:
		case <-refreshed: // A previous address may never answer.
			added := slices.DeleteFunc(slices.Clone(refresh.ipAddresses), func(ipAddress string) bool { return slices.Contains(ipAddresses, ipAddress) })
			ipAddresses, refresh = slices.Concat(ipAddresses, added), nil
		case dialed := <-results:
			if dialed.err == nil {
				return dialed.socket, nil
			}
			failedCount, err = failedCount+1, cmp.Or(err, dialed.err)
		}
	}
	return nil, cmp.Or(err, fmt.Errorf("lookup %s: no IP address", host))
}
