package server

import (
	"time"

	"github.com/hollowmere/fairlog/internal/server/auth"
)

const (
	// A call is aborted callAbortDelay after its token has ended. If gRPC still holds it connectionCloseDelay after
	// that, because the client does not read, it is reset.
	callAbortDelay       = defaultTimeout
	connectionCloseDelay = time.Second
)

// runSweeps calls sweepConnections, borrowKeyMemory and auditOmittedDenials until the server has stopped.
func (s *Server) runSweeps() {
	ticker := time.NewTicker(tokenCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			s.sweepConnections(time.Now())
			s.borrowKeyMemory()
			s.auditOmittedDenials(time.Now().Add(-denialInterval))
		case <-s.stopped.Done():
			return
		}
	}
}

// sweepConnections takes back what is held with a token that is no longer valid, or by a client that makes no progress.
func (s *Server) sweepConnections(now time.Time) {
	s.sweepMutex.Lock()
	defer s.sweepMutex.Unlock()
	clusterTime := s.options.GetClusterTime()
	isValid := func(claims *auth.Claims) bool { return s.checkClaims(claims, clusterTime) == nil }
	connections := s.connections.listConnections()
	selectExemptReceivers(listReceivers(connections), now)
	for _, swept := range connections {
		for _, c := range swept.listCalls() {
			s.sweepCall(c, now)
		}
		swept.releaseEndedTokens(isValid)
		if streams := swept.streams.Load(); streams != nil && (streams.resetStalledStreams(now) || streams.hasExpiredHeaders(now)) {
			_ = swept.Close()
		}
	}
}

func listReceivers(connections []*connection) (receivers []*requestReceiver) {
	for _, source := range connections {
		for _, c := range source.listCalls() {
			if receiver := c.receiver.Load(); receiver != nil {
				receivers = append(receivers, receiver)
			}
		}
	}
	return receivers
}

func (s *Server) sweepCall(c *caller, now time.Time) {
	tokenFailure := s.checkToken(c)
	if receiver := c.receiver.Load(); receiver != nil {
		receiver.checkProgress(now, tokenFailure)
	}
	if tokenFailure == nil {
		return
	}
	if c.tokenEndTime.IsZero() {
		c.tokenEndTime = now
		close(c.tokenEnded)
	}
	age := now.Sub(c.tokenEndTime)
	if age >= callAbortDelay {
		c.abort()
	}
	if age >= callAbortDelay+connectionCloseDelay && c.NodeID == 0 {
		c.resetCall()
	}
}
