package checker

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
)

// keyQueryConcurrency is the number of key queries in flight after the load.
const keyQueryConcurrency = 128

// listKeys returns a tenant's keys, and those among them that a delayed attempt could still store.
func (s *session) listKeys(t *tenant) (keys, unresolvedKeys []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isUnknown, isStored := map[uint64]bool{}, map[uint64]bool{}
	for _, o := range s.operations {
		if o.Tenant == t.name && o.Key != 0 {
			isUnknown[o.Key] = isUnknown[o.Key] || o.Kind == history.Append && o.Outcome == history.Unknown
			isStored[o.Key] = isStored[o.Key] || o.StoredCount > 0
		}
	}
	keys = slices.Sorted(maps.Keys(isUnknown))
	return keys, slices.DeleteFunc(slices.Clone(keys), func(key uint64) bool { return !isUnknown[key] || isStored[key] })
}

func queryKeys(ctx context.Context, keys []uint64, queryKey func(context.Context, uint64) error) error {
	queries, ctx := errgroup.WithContext(ctx)
	queries.SetLimit(keyQueryConcurrency)
	for _, key := range keys {
		if ctx.Err() == nil {
			queries.Go(func() error { return queryKey(ctx, key) })
		}
	}
	return queries.Wait()
}

// requireSuccess sends a request until it succeeds, and calls onFailure, if set, after each failure.
func (s *session) requireSuccess(ctx context.Context, via route, request history.Operation, onFailure func(context.Context) error) (o *history.Operation, err error) {
	request.Timeout = requestTimeout
	err = s.waitUntil(ctx, "a request succeeds", func(ctx context.Context) error {
		if o = s.sendRequest(ctx, via, request); o.Outcome == history.Succeeded || o.Reason == "OFFSET_TRIMMED" || o.Reason == "NOT_EXISTS" {
			return nil
		}
		if onFailure == nil {
			return errors.New(o.String())
		}
		return errors.Join(errors.New(o.String()), onFailure(ctx))
	})
	return o, err
}

// finalizeLogs resolves every unknown outcome, so that no log grows any more. It then requires that
// each tenant accepts an append, and that the SDK's tail delivers it.
func (s *session) finalizeLogs(ctx context.Context) error {
	if _, err := s.waitUntilHealthy(ctx); err != nil {
		return err
	}
	via := newSDKRoute(s.admin, client.RetryPolicy{Attempts: 1})
	for _, t := range s.tenants {
		_, unresolvedKeys := s.listKeys(t)
		if err := queryKeys(ctx, unresolvedKeys, func(ctx context.Context, key uint64) error {
			_, err := s.requireSuccess(ctx, via, history.Operation{Kind: history.Resolve, Tenant: t.name, Key: key}, nil)
			return err
		}); err != nil {
			return err
		}
		// queryOldKey may have used keyCount+1. Payload 1999 is one small record.
		last, err := s.requireSuccess(ctx, via, history.Operation{Kind: history.Append, Tenant: t.name, Key: t.keyCount.Add(2), Payload: 1999}, nil)
		if err != nil {
			return err
		}
		if err := s.waitUntil(ctx, "the tail reaches the end", func(context.Context) error {
			if offset := t.tailOffset.Load(); offset <= last.FirstOffset {
				return fmt.Errorf("the tail of tenant %s is at offset %d, expected above %d", t.name, offset, last.FirstOffset)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// compareReplicas makes each voter the leader in turn, and reads every record and key from it.
func (s *session) compareReplicas(ctx context.Context) error {
	tenantsByGroup := map[uint32][]*tenant{}
	for _, t := range s.tenants {
		if err := s.waitUntil(ctx, "tenant moves end", func(ctx context.Context) error {
			description, err := s.admin.Cluster().GetTenant(ctx, &fairlogv1.GetTenantRequest{Name: t.name})
			if err == nil && description.TargetGroupId != 0 {
				err = fmt.Errorf("tenant %s is moving from group %d to %d", t.name, description.GroupId, description.TargetGroupId)
			}
			if err == nil {
				tenantsByGroup[description.GroupId] = append(tenantsByGroup[description.GroupId], t)
			}
			return err
		}); err != nil {
			return err
		}
	}
	status, err := s.waitUntilHealthy(ctx)
	if err != nil {
		return err
	}
	comparisons, ctx := errgroup.WithContext(ctx)
	comparisons.SetLimit(8)
	for _, group := range status.Groups {
		comparisons.Go(func() error {
			for _, nodeID := range group.ReplicaNodeIds {
				for _, t := range tenantsByGroup[group.Id] {
					if err := s.readReplica(ctx, t, group.Id, nodeID); err != nil {
						return fmt.Errorf("read tenant %s from node %d: %w", t.name, nodeID, err)
					}
				}
			}
			return nil
		})
	}
	return comparisons.Wait()
}

func (s *session) readReplica(ctx context.Context, t *tenant, groupID, nodeID uint32) error {
	// Leader balancing, or the quarantine of a damaged replica, can take the leadership away again.
	transferSlot := make(chan struct{}, 1)
	transferLeader := func(ctx context.Context) (err error) {
		select {
		case transferSlot <- struct{}{}:
			_, err = s.admin.Cluster().TransferLeader(ctx, &fairlogv1.TransferLeaderRequest{GroupId: groupID, NodeId: nodeID})
			<-transferSlot
		default:
		}
		return err
	}
	return s.readWholeLog(ctx, t, newGRPCRoute(s.admin, nodeID, false), transferLeader)
}

// readWholeLog reads every record, stream and key of a tenant from one node. It calls onFailure, if set, after each failure.
func (s *session) readWholeLog(ctx context.Context, t *tenant, via route, onFailure func(context.Context) error) error {
	s.addOperation(&history.Operation{Kind: history.Replica, Tenant: t.name, NodeID: via.nodeID, Start: s.getElapsedTime()})
	for offset := uint64(0); ; {
		o, err := s.requireSuccess(ctx, via, history.Operation{Kind: history.Read, Tenant: t.name, Offset: offset, IsFinal: true}, onFailure)
		if err != nil {
			return err
		}
		nextOffset := max(o.NextOffset, o.StartOffset)
		if nextOffset <= offset {
			break
		}
		offset = nextOffset
	}
	if err := s.readAllStreams(ctx, t, via, onFailure); err != nil {
		return err
	}
	if err := s.readAllConsumers(ctx, t, via, onFailure); err != nil {
		return err
	}
	keys, _ := s.listKeys(t)
	return queryKeys(ctx, keys, func(ctx context.Context, key uint64) error {
		_, err := s.requireSuccess(ctx, via, history.Operation{Kind: history.Lookup, Tenant: t.name, Key: key, IsFinal: true}, onFailure)
		return err
	})
}
