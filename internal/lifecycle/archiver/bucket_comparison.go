package archiver

import (
	"errors"
	"time"

	"github.com/cespare/xxhash/v2"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/engine/peers/peerpb"
	"github.com/hollowmere/fairlog/internal/lifecycle/archive"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// A copy can make two buckets equal, so no content shows that a node's URL names the bucket of another URL's location.
// The node therefore tests whether its writes arrive there: it stores a random object, for which that location's nodes look.

const (
	// firstChallengeTimeout doubles with each unanswered challenge for one location.
	firstChallengeTimeout = time.Second
	// After maxChallengeCount of those, a node announces its own URL, as it does after a restart.
	maxChallengeCount = 4
)

var errChallengeUnanswered = errors.New("no node with the location's bucket has answered the challenge")

// challengeAttempts counts the unanswered challenges for one location.
type challengeAttempts struct {
	locationNonce uint64
	count         int
}

// compareBuckets passes true to done if a is known to be in the bucket of location. After an error it must be repeated.
func (s *Service) compareBuckets(a *archive.Archive, location *metadatapb.ArchiveLocation, done func(isSameBucket bool, err error)) {
	if s.challenges.locationNonce != location.Nonce {
		s.challenges = challengeAttempts{locationNonce: location.Nonce}
	}
	nonce := s.config.Random.Uint64()
	s.runJob(func() error { return a.PutChallenge(nonce) }, func(err error) {
		if err != nil {
			done(false, err)
			return
		}
		request := &peerpb.Request{Method: peerpb.Request_FIND_CHALLENGE, Data: codec.AppendUvarints(nil, location.UrlHash, location.Nonce, nonce)}
		s.callAnyPeer(request, firstChallengeTimeout<<s.challenges.count, func(response *peerpb.Response) {
			s.runJob(func() error { return a.DeleteChallenge(nonce) }, func(error) {})
			if response == nil && s.challenges.count+1 < maxChallengeCount {
				s.challenges.count++
				err = errChallengeUnanswered
			}
			done(response.GetHasChallenge(), err)
		})
	})
}

// callAnyPeer sends request to every other node. done gets the first successful response, or nil.
func (s *Service) callAnyPeer(request *peerpb.Request, timeout time.Duration, done func(*peerpb.Response)) {
	pendingCount, isAnswered := 0, false
	for _, node := range s.config.Metadata.GetNodes() {
		if node.Id == s.config.NodeID || !metadata.IsRegistered(node) {
			continue
		}
		pendingCount++
		s.config.Host.CallPeer(node.Id, request, timeout, func(response *peerpb.Response) {
			switch pendingCount--; {
			case isAnswered:
			case response.Failure == nil:
				isAnswered = true
				done(response)
			case pendingCount == 0:
				done(nil)
			}
		})
	}
	if pendingCount == 0 {
		done(nil)
	}
}

// ServeChallenge answers FIND_CHALLENGE if this node has the URL of the caller's location, or uses its bucket.
func (s *Service) ServeChallenge(request *peerpb.Request, respond func(*peerpb.Response, *fairlogv1.Failure)) {
	reader, a := codec.NewReader(request.Data), s.getArchive()
	urlHash, locationNonce, nonce := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	usesLocation := urlHash == xxhash.Sum64String(s.config.URL) || s.acceptsLogs() && s.verifiedNonce == locationNonce
	refusal := fairlogv1.NewRefusal(fairlogv1.Reason_UNAVAILABLE, "node %d cannot read the bucket of location %016x", s.config.NodeID, locationNonce)
	if reader.Err() != nil || a == nil || !usesLocation {
		respond(nil, refusal)
		return
	}
	response := new(peerpb.Response)
	s.runJob(func() (err error) {
		if err = a.CheckLocation(locationNonce); err == nil {
			response.HasChallenge, err = a.HasChallenge(nonce)
		}
		return err
	}, func(err error) {
		if err != nil {
			respond(nil, refusal)
			return
		}
		respond(response, nil)
	})
}
