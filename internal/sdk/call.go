package sdk

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/platform/batchpool"
	"github.com/hollowmere/fairlog/internal/platform/fairpool"
	"github.com/hollowmere/fairlog/internal/platform/fifo"
)

// never is a time that is not reached. Adding a timeout to it does not overflow.
const never = time.Duration(math.MaxInt64 / 2)

// callClass selects a call's transport and its tenant's hold.
type callClass uint8

const (
	classPoint   callClass = iota // Sent on the node's append stream.
	classBulk                     // Uploaded on the node's bulk connection.
	classRead                     // Read.
	classControl                  // Every other unary RPC.
	classLookup                   // GetRoutes.
	classLocate                   // Finishes with the tenant's leader, and sends nothing.
	classCount
)

type callState uint8

const (
	stateDetached callState = iota // Between two states, under the mutex.
	stateWaiting                   // In a list, for a route, a leader, its window or the end of a hold.
	stateBlocked                   // Waiting for its predecessor in a Writer.
	stateQueued                    // In the queue of an append stream.
	stateInFlight                  // Taken from that queue, and possibly sent.
	stateRunning                   // Its runFunc is executing.
	stateFinished
)

// runFunc performs one RPC of a call that is not a point append. isSent is false only if the RPC
// cannot have had an effect.
type runFunc func(ctx context.Context, connection *grpc.ClientConn, tenantID uint64) (isSent bool, err error)

// call is one request of the user, across all its attempts. Times count from Client.startTime.
type call struct {
	ctx        context.Context
	request    AppendRequest // Calls that are not appends set Tenant, TenantID and Retry.
	class      callClass
	isAnyNode  bool
	isReadOnly bool // Repeating the call has no effect, so a lost connection does not end its attempt.
	isPooled   bool
	isCounted  bool // Counted in Client.undelivered.
	run        runFunc
	policy     RetryPolicy

	hasDefaultTimeout   bool // policy.Timeout was 0.
	hasDefaultFirstSent bool // request.FirstSentTime is the time of issue.

	forwardedTokenID string // Set by ForwardAppend.
	isForwarded      bool   // The call is repeated within its attempt if its node goes silent. See NewForwarder.
	skipsSearch      bool   // The call fails with LeaderUnknown instead of waiting for a leader.

	costBytes      int
	chargedBytes   int // Acquired from buffer.
	buffer         *fairpool.Holder
	isBehindWindow bool // Its last dispatch found the window full.
	isBorrowed     bool // While isInWindow: it counts in Client.borrowedBytes.
	isInWindow     bool
	isHoldProbe    bool // It is exempt from its tenant's hold until its next failure.

	deliveringClient *Client // Set in the first call of a delivery.
	done             func(AppendResult, error)
	finishedSignal   chan struct{} // Closed when a blocking call finishes.
	result           AppendResult
	err              error

	state       callState
	activeIndex int
	list        *callList
	link        fifo.Link[call]
	tenant      *tenant
	tenantID    uint64 // Fixed at the first send, so that a retry cannot reach a new tenant of the same name.
	node        *node  // Of the last send.
	stream      *appendStream
	requestID   uint64
	cancelRun   context.CancelFunc
	isAbandoned bool // The last send was given up because the node is silent.
	// ambiguousEpoch is that of the route at the last send, unless the caller has supplied the tenant ID.
	ambiguousEpoch uint64
	// The running RPC sets these without the mutex.
	hasResponseBegun atomic.Bool
	hasSentLastChunk atomic.Bool

	issueTime          time.Duration
	dispatchTime       time.Duration
	sendTime           time.Duration // Of a point append's last send.
	redirectTime       time.Duration // Of the first redirect.
	attemptDeadline    time.Duration // never while no attempt is running.
	totalDeadline      time.Duration
	sendDeadline       time.Duration // getDeadline as of the send, for the sender to read without the mutex.
	contextDeadline    time.Duration
	attemptCount       int
	redirectCount      int
	sendCount          int
	tokenRedirectCount int
	refusedNodeCount   uint32 // The endpoints that have refused a call for any node.
	isUnknown          bool   // Some attempt may have had an effect.
	lastFailure        *fairlogv1.Failure
	lastRefusal        *fairlogv1.Failure // The last failure that has started a hold, or a node's last UNAVAILABLE.

	writerLink
}

var callPool batchpool.Pool[call]

// addTimeout returns the time that is timeout after now, and at most never.
func addTimeout(now, timeout time.Duration) time.Duration {
	return now + min(timeout, never-now)
}

// startTotalTimeout sets totalDeadline, unless it is set or the policy has none.
func (c *call) startTotalTimeout(now time.Duration) {
	if c.policy.TotalTimeout > 0 && c.totalDeadline == never {
		c.totalDeadline = addTimeout(now, c.policy.TotalTimeout)
	}
}

// getDeadline returns the time at which the current attempt ends.
func (c *call) getDeadline() time.Duration {
	return min(c.attemptDeadline, c.totalDeadline, c.contextDeadline)
}

// hasAttemptsLeft reports whether the policy permits an attempt after the current one. A change
// to the cluster has no idempotency key, so it is not repeated once it may have had an effect.
func (c *call) hasAttemptsLeft() bool {
	if c.isAnyNode && !c.isReadOnly && (c.isUnknown || c.state == stateRunning) {
		return false
	}
	return c.policy.Attempts == 0 || c.attemptCount < c.policy.Attempts
}

// maxTokenRedirectCount makes a refusal final although GetToken returns a new token each time.
const maxTokenRedirectCount = 8

// takeTokenRedirect reports whether the call may be sent again with another token, and counts that.
func (c *call) takeTokenRedirect() bool {
	c.tokenRedirectCount++
	return c.tokenRedirectCount <= maxTokenRedirectCount
}

// callList is an intrusive FIFO list. A call is in at most one.
type callList struct{ fifo.List[call] }

func (l *callList) pushCall(c *call) {
	c.list = l
	l.PushElement(c, &c.link, c.costBytes)
}

func (l *callList) removeCall(c *call) {
	c.list = nil
	l.RemoveElement(&c.link, c.costBytes)
}

// drainCalls empties the list and visits its calls in order. visit may add calls to the list, which
// are not visited, and may finish other calls.
func (l *callList) drainCalls(visit func(*call)) {
	var drained callList
	for !l.IsEmpty() {
		first := l.GetFirst()
		l.removeCall(first)
		drained.pushCall(first)
	}
	for !drained.IsEmpty() {
		first := drained.GetFirst()
		first.detach()
		visit(first)
	}
}

// detach removes the call from its list or stream.
func (c *call) detach() {
	c.leaveWindow()
	if c.list != nil {
		c.list.removeCall(c)
	}
	if c.state == stateInFlight {
		c.stream.inFlight.removeCall(c)
	}
	c.state, c.stream = stateDetached, nil
}

// omitAmbiguousEpoch returns 0 for a logEpoch that would pass for the present tenant's beside the ID that the client adds.
func (c *call) omitAmbiguousEpoch(logEpoch uint64) uint64 {
	if logEpoch == c.ambiguousEpoch {
		return 0
	}
	return logEpoch
}
