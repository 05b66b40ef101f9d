package sdk

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

const (
	// tenantDiscoveryInterval is the time between a tail's searches for new tenants.
	tenantDiscoveryInterval = 500 * time.Millisecond
	// fullSearchPeriod is the number of searches of which one lists all tenants, so that deleted ones are forgotten.
	fullSearchPeriod = 120
)

// tailDiscovery finds the positions that a TailRequest does not state, on its own goroutine.
type tailDiscovery struct {
	tail *tail
	// named has the tenants that start from the consumer, and selection those that match a prefix. Either can be nil.
	named, selection *ConsumerLagRequest
	// startTenant runs on the tail's goroutine for each tenant that is found.
	startTenant func(Consumer) error

	searchCount int
	marker      uint64 // GetConsumerLagRequest.SinceMarker of the next search.
	// knownIDs has the tenants that need no start, by name. The ID 0 of a stated position matches any tenant.
	// Only the tail's goroutine uses it.
	knownIDs map[string]uint64
}

// newTailDiscovery returns nil if request states all positions. It removes those that start from the consumer from t.cursors.
func (t *tail) newTailDiscovery(request *TailRequest) *tailDiscovery {
	d := &tailDiscovery{tail: t, knownIDs: map[string]uint64{}}
	d.startTenant = func(consumer Consumer) error { return t.addCursor(consumer, consumer.Generation == 0) }
	if request.AllTenants || request.TenantPrefix != "" {
		d.selection = &ConsumerLagRequest{
			Name: request.Consumer, TenantPrefix: request.TenantPrefix, PartIndex: request.PartIndex, PartCount: request.PartCount, IncludeMissing: true,
		}
	}
	var names []string
	for name, cursor := range t.cursors {
		d.knownIDs[name] = cursor.position.TenantID
		if _, isOffset := request.Offsets[name]; request.Consumer != "" && cursor.position == (Position{}) && !isOffset {
			names = append(names, name)
			delete(t.cursors, name)
		}
	}
	if len(names) > 0 {
		d.named = &ConsumerLagRequest{Name: request.Consumer, Tenants: names, IncludeMissing: true}
	}
	if d.named == nil && d.selection == nil {
		return nil
	}
	return d
}

// run returns once nothing is left to find, or the tail has ended. A temporary failure ends the tail only in the first search.
func (d *tailDiscovery) run() {
	t := d.tail
	for ; d.named != nil || d.selection != nil; d.searchCount++ {
		if d.searchCount > 0 {
			select {
			case <-time.After(tenantDiscoveryInterval):
			case <-t.ctx.Done():
				return
			}
		}
		err := d.searchSelection()
		if err == nil {
			err = d.readNamed()
		}
		if err != nil && (d.searchCount == 0 || !IsTransient(GetFailure(err).Reason) || errors.Is(err, ErrClosed)) {
			t.postAction(func() error { return err })
			return
		}
	}
	t.postAction(func() error { t.backgroundCount--; return nil })
}

// readNamed leaves the tenants with temporary failures in named.
func (d *tailDiscovery) readNamed() error {
	if d.named == nil {
		return nil
	}
	result, err := d.tail.client.GetConsumerLag(d.tail.ctx, *d.named)
	if err != nil {
		return err
	}
	d.tail.postAction(func() error { return d.startTenants(result.Consumers) })
	d.named.Tenants = nil
	for name, err := range result.Errors {
		if IsTransient(GetFailure(err).Reason) {
			d.named.Tenants = append(d.named.Tenants, name)
		} else {
			d.tail.postAction(func() error { return d.tail.handleBatch(TailBatch{Tenant: name, Err: err}) })
		}
	}
	if len(d.named.Tenants) == 0 {
		d.named = nil
	}
	return nil
}

// searchSelection starts the tenants that have been created since the last search, and those that it could not read.
func (d *tailDiscovery) searchSelection() error {
	if d.selection == nil {
		return nil
	}
	if d.searchCount%fullSearchPeriod == 0 {
		d.marker = 0
	}
	result, nextMarker, err := d.tail.client.fetchConsumerLag(d.tail.ctx, *d.selection, d.marker)
	if err != nil {
		return err
	}
	if isComplete := d.marker == 0; isComplete || len(result.Consumers) > 0 {
		d.tail.postAction(func() error { return d.startTenants(d.filterNewTenants(result, isComplete)) })
	}
	d.marker = nextMarker
	return nil
}

// filterNewTenants returns the consumers of result whose tenants were not known. If isComplete, it forgets the unlisted tenants.
func (d *tailDiscovery) filterNewTenants(result ConsumerLagResult, isComplete bool) []Consumer {
	isListed := map[string]bool{}
	consumers := slices.DeleteFunc(result.Consumers, func(consumer Consumer) bool {
		knownID, isKnown := d.knownIDs[consumer.Tenant]
		d.knownIDs[consumer.Tenant], isListed[consumer.Tenant] = consumer.Position.TenantID, true
		return isKnown && (knownID == 0 || knownID == consumer.Position.TenantID)
	})
	if isComplete {
		maps.DeleteFunc(d.knownIDs, func(name string, _ uint64) bool { return !isListed[name] && result.Errors[name] == nil })
	}
	return consumers
}

// forgetIfDeleted lets a later search start the tenant that err has ended, because a recovery can undo its deletion. d may be nil.
func (d *tailDiscovery) forgetIfDeleted(tenant string, tenantID uint64, err error) {
	if d != nil && d.knownIDs[tenant] == tenantID && errors.Is(err, ErrTenantNotFound) {
		delete(d.knownIDs, tenant)
	}
}

// startTenants starts the tenants that have the consumer first.
func (d *tailDiscovery) startTenants(consumers []Consumer) error {
	slices.SortStableFunc(consumers, func(a, b Consumer) int { return cmp.Compare(b.Generation, a.Generation) })
	for _, consumer := range consumers {
		if err := d.startTenant(consumer); err != nil {
			return err
		}
	}
	return nil
}

// postAction runs action on the tail's goroutine, unless the tail ends first. An error of action ends the tail.
func (t *tail) postAction(action func() error) {
	select {
	case t.actions <- action:
	case <-t.ctx.Done():
	}
}

func newRecreationError(tenant string) error {
	return NewError(fairlogv1.NewRefusal(fairlogv1.Reason_TENANT_NOT_FOUND, "tenant %q has been deleted and created again", tenant))
}

// addCursor follows a tenant from the position of consumer. It ends an earlier tenant of that name.
func (t *tail) addCursor(consumer Consumer, isNewConsumer bool) error {
	if earlier := t.cursors[consumer.Tenant]; earlier != nil {
		if err := t.endCursor(earlier, newRecreationError(consumer.Tenant)); err != nil {
			return err
		}
	}
	cursor := &tailCursor{tenant: consumer.Tenant, position: consumer.Position}
	if isNewConsumer {
		cursor.maxStartOffset = consumer.EndOffset
	}
	t.cursors[cursor.tenant], t.hasStarted = cursor, true
	if failure := consumer.checkStart(); failure != nil {
		return t.endCursor(cursor, NewError(failure))
	}
	t.client.submitCall(t.newLocateCall(cursor))
	return nil
}

// endCursor ends a tenant's part of the tail with err.
func (t *tail) endCursor(cursor *tailCursor, err error) error {
	delete(t.cursors, cursor.tenant)
	t.discovery.forgetIfDeleted(cursor.tenant, cursor.position.TenantID, err)
	if cursor.stream != nil { // The node still sends its records.
		t.arrived[cursor.node], cursor.stream = true, nil
	}
	return t.handleBatch(cursor.newBatch(nil, err))
}
