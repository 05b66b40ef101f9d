package checker

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/types/known/durationpb"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/tools/checker/history"
)

// throttledTenantRate is below the load that the last tenant receives, so that it is throttled.
const throttledTenantRate = 32 << 10

// tenant holds what the workers share to choose requests. The checks do not rely on it.
type tenant struct {
	name      string
	isTrimmed bool

	keyCount               atomic.Uint64 // Each tenant uses the same keys, from 1.
	startOffset, endOffset atomic.Uint64 // From recent responses.
	tailOffset             atomic.Uint64 // The next offset of the SDK's tail.
	finishedAppends        sync.Map      // The request of a history.Operation, by key.
}

func (t *tenant) observeOffsets(operation *history.Operation) {
	t.startOffset.Store(max(t.startOffset.Load(), operation.StartOffset))
	t.endOffset.Store(max(t.endOffset.Load(), operation.EndOffset, operation.FirstOffset+uint64(operation.StoredCount)))
	if operation.Kind == history.Append && operation.Key%4 == 0 {
		request := *operation
		request.Response = history.Response{}
		t.finishedAppends.Store(request.Key, request)
	}
}

// createTenants creates tenants with new names. Every third one is trimmed, and the last has a limit_rate.
func (s *session) createTenants(ctx context.Context) error {
	prefix := "check-" + strings.ToLower(rand.Text()[:8])
	request := new(fairlogv1.CreateTenantsRequest)
	retentionAge := durationpb.New(s.options.Duration + retentionMargin)
	for index := range s.options.TenantCount {
		t := &tenant{name: fmt.Sprintf("%s-%d", prefix, index), isTrimmed: index%3 == 1}
		s.tenants = append(s.tenants, t)
		request.Tenants = append(request.Tenants, &fairlogv1.CreateTenantRequest{Name: t.name, RetentionAge: retentionAge})
	}
	request.Tenants[len(request.Tenants)-1].LimitRate = throttledTenantRate
	if _, err := s.admin.Cluster().CreateTenants(ctx, request); err != nil {
		return fmt.Errorf("create tenants: %w", err)
	}
	return nil
}

// deleteTenants removes the run's data from a cluster that outlives it.
func (s *session) deleteTenants(ctx context.Context) {
	for _, t := range s.tenants {
		if _, err := s.admin.Cluster().DeleteTenant(ctx, &fairlogv1.DeleteTenantRequest{Name: t.name}); err != nil {
			s.printProgress("delete tenant %s: %v", t.name, err)
		}
	}
}
