package checker

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/client"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
)

const recreatedTenantName = "check-recreated"

// recreateTenant creates and deletes one tenant until ctx ends. It reports each read of a wrong log as an error.
func (s *session) recreateTenant(ctx context.Context) {
	var deletedPosition client.Position
	for generation := 1; ; generation++ {
		request := client.AppendRequest{Tenant: recreatedTenantName, Key: fmt.Sprint(generation), Records: [][]byte{nil}}
		retryUntilSuccess(ctx, func() error {
			_, _ = s.admin.Cluster().CreateTenant(ctx, &fairlogv1.CreateTenantRequest{Name: recreatedTenantName})
			result, err := s.admin.Append(ctx, request)
			if err == nil {
				request.TenantID = result.TenantID
			}
			return err
		})
		if ctx.Err() != nil {
			return
		}
		s.logFault("create tenant %s with ID %d", recreatedTenantName, request.TenantID)
		s.checkNotServed(ctx, deletedPosition.TenantID)
		_, err := s.admin.Read(ctx, client.ReadRequest{Tenant: recreatedTenantName, Position: deletedPosition})
		if err == nil && generation > 1 {
			s.addEvent(history.Error, "a read succeeded at position %v of a deleted tenant", deletedPosition)
		}
		deletedPosition = client.Position{TenantID: request.TenantID, Offset: 1}
		retryUntilSuccess(ctx, func() error { return s.deleteRecreatedTenant(ctx, request.TenantID) })
		sleepFor(ctx, time.Second)
	}
}

func (s *session) deleteRecreatedTenant(ctx context.Context, tenantID uint64) error {
	_, err := s.admin.Cluster().DeleteTenant(ctx, &fairlogv1.DeleteTenantRequest{Name: recreatedTenantName, TenantId: tenantID})
	if err == nil {
		s.checkNotServed(ctx, tenantID)
	} else if errors.Is(err, client.ErrTenantNotFound) {
		return nil
	}
	return err
}

// checkNotServed reads the tenant by name through every node, none of which may answer from the log of deletedID.
func (s *session) checkNotServed(ctx context.Context, deletedID uint64) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var reads sync.WaitGroup
	for _, node := range *s.nodes.Load() {
		reads.Go(func() {
			response, err := s.newHTTPRoute(node).service.Read(ctx, &fairlogv1.ReadRequest{Tenant: recreatedTenantName})
			if err == nil && response.TenantId == deletedID {
				s.addEvent(history.Error, "node %d served the deleted tenant with ID %d", node.Id, deletedID)
			}
		})
	}
	reads.Wait()
}

func retryUntilSuccess(ctx context.Context, attempt func() error) {
	for attempt() != nil {
		if !sleepFor(ctx, pollInterval) {
			return
		}
	}
}
