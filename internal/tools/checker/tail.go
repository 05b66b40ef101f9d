package checker

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
)

// errTailRepositioned restarts a tail at the new start offset or log epoch of one tenant.
var errTailRepositioned = errors.New("the tail's position was trimmed or discarded")

// tailCursor records the batches of one consumer of all tenants.
type tailCursor struct {
	*session
	route     string
	nodeID    uint32
	positions map[string]client.Position
}

func (s *session) newTailCursor(routeName string) *tailCursor {
	cursor := &tailCursor{session: s, route: routeName, positions: map[string]client.Position{}}
	for _, t := range s.tenants {
		cursor.positions[t.name] = client.Position{}
	}
	return cursor
}

// recordBatch returns errTailRepositioned, or the error of a batch that ends its tenant's tail.
func (c *tailCursor) recordBatch(tenant string, records []*fairlogv1.Record, next client.Position, err error) error {
	// A survivor that missed the last commit cannot vouch for it. As in sendRequest, the offset stays valid.
	failure, position := client.GetFailure(err), c.positions[tenant]
	hasNewEpoch := failure.GetLogEpoch() > max(position.LogEpoch, metadata.FirstLogEpoch)
	if failure.GetReason() == fairlogv1.Reason_POSITION_DISCARDED && hasNewEpoch && position.Offset > failure.EndOffset {
		c.positions[tenant] = client.Position{LogEpoch: failure.LogEpoch, Offset: position.Offset}
		return errTailRepositioned
	}
	operation := &history.Operation{Kind: history.Tail, Tenant: tenant, Route: c.route, NodeID: c.nodeID, Offset: c.positions[tenant].Offset, Start: c.getElapsedTime()}
	operation.Response = describeRead(&fairlogv1.ReadResponse{Records: records, NextOffset: next.Offset}, err)
	c.addOperation(operation)
	c.positions[tenant] = client.Position{
		LogEpoch: max(c.positions[tenant].LogEpoch, next.LogEpoch, client.GetFailure(err).GetLogEpoch()),
		Offset:   max(operation.Offset, operation.NextOffset, operation.StartOffset),
	}
	if operation.Reason == "OFFSET_TRIMMED" {
		return errTailRepositioned
	}
	return err
}

// followWithSDK tails every tenant until ctx ends. The SDK must resume by itself after every fault.
func (s *session) followWithSDK(ctx context.Context, sdk testedSDK) {
	cursor := s.newTailCursor("sdk")
	for sleepFor(ctx, pollInterval) {
		err := sdk.followTenants(ctx, cursor.positions, func(tenant string, records []*fairlogv1.Record, next client.Position, err error) error {
			err = cursor.recordBatch(tenant, records, next, err)
			for _, t := range s.tenants {
				t.tailOffset.Store(cursor.positions[t.name].Offset)
			}
			return err
		})
		// A new Tail may fail to locate a leader during an outage.
		if ctx.Err() == nil && !errors.Is(err, errTailRepositioned) && client.GetFailure(err).GetReason() != fairlogv1.Reason_UNAVAILABLE {
			s.addEvent(history.Error, "Tail returned %v", err)
			return
		}
	}
}

// followThroughNodes tails every tenant until ctx ends, through one forwarding node after another.
func (s *session) followThroughNodes(ctx context.Context, sdk *client.Client, random *rand.Rand) {
	cursor := s.newTailCursor("grpc")
	for sleepFor(ctx, pollInterval) {
		cursor.nodeID = drawElement(random, *s.nodes.Load()).Id
		streamContext, cancel := context.WithTimeout(ctx, drawDuration(random, 0, 4*time.Second))
		_ = cursor.receiveStream(streamContext, sdk) // A stream may end at any time.
		cancel()
	}
}

func (c *tailCursor) receiveStream(ctx context.Context, sdk *client.Client) error {
	connection, err := sdk.ConnectNode(ctx, c.nodeID)
	if err != nil {
		return err
	}
	request := newTailRequest(c.positions)
	request.MaxBytes = 64 << 10
	stream, err := fairlogv1.NewLogServiceClient(connection).Tail(ctx, request)
	for err == nil {
		var response *fairlogv1.TailResponse
		if response, err = stream.Recv(); err == nil {
			err = handleTailResponse(response, c.recordBatch)
		}
	}
	return err
}

func newTailRequest(positions map[string]client.Position) *fairlogv1.TailRequest {
	request := new(fairlogv1.TailRequest)
	for tenant, position := range positions {
		request.Positions = append(request.Positions,
			&fairlogv1.TailPosition{Tenant: tenant, LogEpoch: position.LogEpoch, Offset: position.Offset})
	}
	return request
}

func handleTailResponse(response *fairlogv1.TailResponse, handle tailHandler) error {
	var err error
	if response.Failure != nil {
		err = client.NewError(response.Failure)
	}
	return handle(response.Tenant, response.Records, client.Position{LogEpoch: response.LogEpoch, Offset: response.NextOffset}, err)
}
