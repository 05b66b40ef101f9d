package sdk

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"google.golang.org/grpc"
)

// Config configures a Client. Only Endpoints is required.
type Config struct {
	// Endpoints are the gRPC addresses (host:port) of one or more nodes. The client discovers the others.
	Endpoints []string
	// Token is sent as a bearer token.
	Token string
	// GetToken, if set, replaces Token. It is called for each RPC and every 5 s for each stream, concurrently, and must not block.
	GetToken func() string
	// TLS enables TLS. The default is plaintext.
	TLS *tls.Config
	// Retry is the policy of calls that do not have their own.
	Retry RetryPolicy

	// MaxBufferedBytes limits the cost of unfinished point appends. One tenant may use a quarter of it, and
	// n tenants 1/(n+3) each. At its limit, a tenant's appends block. The default is 256 MiB.
	MaxBufferedBytes int
	// MaxUploadBytes is the same limit for bulk appends, each of which counts as at least 1 MiB.
	// The default is 1 GiB.
	MaxUploadBytes int
	// BatchInterval limits how long appends wait for the next results of a node that has many in flight,
	// so that they share a message. It never delays a lightly loaded client. The default is 125 µs for
	// each node that the client appends to, from 1 ms to 4 ms. A negative value disables the wait.
	BatchInterval time.Duration
	// SilenceTimeout is the time after which a node that answers neither requests nor a probe is
	// avoided. It is extended for a distant node, up to a round-trip time of 1 s. The default is 500 ms.
	SilenceTimeout time.Duration

	// DialOptions are applied after the client's own. With any, point appends use gRPC too, which costs more processor time.
	DialOptions []grpc.DialOption
}

// RetryPolicy decides how often a call is sent. The zero value retries for 30 s (a bulk append for
// 10 minutes) and honors retry hints. The call's context can end it sooner.
//
// Following a redirect, waiting for a leader and reconnecting before a request was sent are all part
// of one attempt.
type RetryPolicy struct {
	// Timeout limits one attempt. The default is 5 s, and 2 minutes for a bulk append.
	Timeout time.Duration
	// Attempts limits the number of attempts. With 0, only TotalTimeout does.
	Attempts int
	// TotalTimeout limits the call. If Attempts is 0, the default is 30 s, and 10 minutes for a bulk
	// append; otherwise there is no default limit.
	TotalTimeout time.Duration
	// IgnoreRetryAfter resends a throttled call at once, and exempts it from its tenant's hold-back.
	// It is off by default because it only adds refusals. It is for load tests and for forwarding.
	IgnoreRetryAfter bool
}

// NoForwardHeader is the gRPC metadata key or HTTP header that, with the value "1", asks a node to
// answer NOT_LEADER instead of forwarding the call.
const NoForwardHeader = "fairlog-no-forward"

func (c *Config) applyDefaults() {
	c.MaxBufferedBytes = cmp.Or(c.MaxBufferedBytes, 256<<20)
	c.MaxUploadBytes = cmp.Or(c.MaxUploadBytes, 1<<30)
	c.SilenceTimeout = cmp.Or(c.SilenceTimeout, 500*time.Millisecond)
}

func (c *Config) validate() error {
	if len(c.Endpoints) == 0 {
		return errors.New("Config.Endpoints is empty, expected at least one host:port")
	}
	for _, endpoint := range c.Endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return fmt.Errorf("Config.Endpoints has %q, expected host:port: %w", endpoint, err)
		}
	}
	if c.MaxBufferedBytes < 0 || c.MaxUploadBytes < 0 || c.SilenceTimeout < 0 {
		return fmt.Errorf("Config has MaxBufferedBytes=%d, MaxUploadBytes=%d and SilenceTimeout=%v, expected no negative value",
			c.MaxBufferedBytes, c.MaxUploadBytes, c.SilenceTimeout)
	}
	return c.Retry.validate()
}

func (p *RetryPolicy) validate() error {
	if p.Timeout < 0 || p.Attempts < 0 || p.TotalTimeout < 0 {
		return fmt.Errorf("RetryPolicy has Timeout=%v, Attempts=%d and TotalTimeout=%v, expected no negative value",
			p.Timeout, p.Attempts, p.TotalTimeout)
	}
	return nil
}

// DefaultBulkTotalTimeout is the default RetryPolicy.TotalTimeout of a bulk append.
const DefaultBulkTotalTimeout = 10 * time.Minute

// withDefaults returns the policy in effect for a call of the given class.
func (p *RetryPolicy) withDefaults(class callClass) RetryPolicy {
	timeout, totalTimeout := 5*time.Second, 30*time.Second
	if class == classBulk {
		timeout, totalTimeout = 2*time.Minute, DefaultBulkTotalTimeout
	}
	policy := *p
	policy.Timeout = cmp.Or(p.Timeout, timeout)
	if p.Attempts == 0 {
		policy.TotalTimeout = cmp.Or(p.TotalTimeout, max(totalTimeout, policy.Timeout))
	}
	return policy
}
