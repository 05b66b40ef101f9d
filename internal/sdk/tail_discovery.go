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
	// searchLeaderTimeoutMs limits the wait of a search's page for leaders. The tenants of the others are read concurrently.
	searchLeaderTimeoutMs = 250
	// electionTimeoutMs is how long the tenants without the consumer wait for those that the first search could not read.
	electionTimeoutMs = 3000
)

// tailDiscovery finds the positions that a TailRequest does not state, on its own goroutine.
type tailDiscovery struct {
	tail      *tail
	consumer  string
	selection *ConsumerLagRequest // Nil unless the tail follows the tenants that match a prefix.
	// unreadIDs has the tenants that are read by name: with its ID each that a search could not read, and with the ID 0
	// each stated one that starts from the consumer.
	unreadIDs map[string]uint64
	// startTenant runs on the tail's goroutine for each tenant that is found.
	startTenant func(Consumer) error
	// isHolding is set from a first search with failures until releaseHeldTenants. A replaced worker that finds a
	// consumer which its successor has created must see that it has lost its tenants, or it would take that one over.
	isHolding     bool
	heldConsumers []Consumer // Only the tail's goroutine uses them.

	searchCount int
	marker      uint64 // GetConsumerLagRequest.SinceMarker of the next search.
	// knownIDs has the tenants that need no start, by name. The ID 0 of a stated position matches any tenant.
	// Only the tail's goroutine uses it.
	knownIDs map[string]uint64
}

// newTailDiscovery returns nil if request states all positions. It removes those that start from the consumer from t.cursors.
func (t *tail) newTailDiscovery(request *TailRequest) *tailDiscovery {
	d := &tailDiscovery{tail: t, consumer: request.Consumer, unreadIDs: map[string]uint64{}, knownIDs: map[string]uint64{}}
	d.startTenant = func(consumer Consumer) error { return t.addCursor(consumer, consumer.Generation == 0) }
	if request.AllTenants || request.TenantPrefix != "" {
		d.selection = &ConsumerLagRequest{
			Name: request.Consumer, TenantPrefix: request.TenantPrefix, PartIndex: request.PartIndex, PartCount: request.PartCount, IncludeMissing: true,
		}
	}
	for name, cursor := range t.cursors {
		d.knownIDs[name] = cursor.position.TenantID
		if _, isOffset := request.Offsets[name]; request.Consumer != "" && cursor.position == (Position{}) && !isOffset {
			d.unreadIDs[name] = 0
			delete(t.cursors, name)
		}
	}
	if len(d.unreadIDs) == 0 && d.selection == nil {
		return nil
	}
	return d
}

// namedRead is the result of a read of unreadIDs.
type namedRead struct {
	requestedIDs map[string]uint64
	result       ConsumerLagResult
	err          error
}

// run returns once nothing is left to find, or the tail has ended. A temporary failure ends the tail only in the first search.
func (d *tailDiscovery) run() {
	t := d.tail
	requestedIDs := maps.Clone(d.unreadIDs)
	err := d.searchSelection()
	if err == nil && len(requestedIDs) > 0 {
		err = d.applyNamedRead(d.readByName(requestedIDs, searchLeaderTimeoutMs))
	}
	if err == nil && d.isHolding {
		err = d.releaseHeldTenants()
	}
	if err == nil {
		err = d.repeatSearches()
	}
	t.postAction(func() error { t.backgroundCount--; return err })
}

// releaseHeldTenants starts the tenants that the first search could not read, and then those that lack the consumer.
func (d *tailDiscovery) releaseHeldTenants() error {
	if d.isHolding = false; len(d.unreadIDs) > 0 {
		if err := d.applyNamedRead(d.readByName(maps.Clone(d.unreadIDs), electionTimeoutMs)); endsDiscovery(err) {
			return err
		}
	}
	d.tail.postAction(func() error {
		held := d.heldConsumers
		d.heldConsumers = nil
		return d.startTenants(held)
	})
	return nil
}

// endsDiscovery takes the error of a search other than the first, or nil.
func endsDiscovery(err error) bool {
	return err != nil && (!IsTransient(GetFailure(err).Reason) || errors.Is(err, ErrClosed))
}

// repeatSearches runs at most one read by name beside the searches, because it can wait for seconds.
func (d *tailDiscovery) repeatSearches() error {
	timer := time.NewTimer(tenantDiscoveryInterval)
	defer timer.Stop()
	reads, mayRead, isReading := make(chan namedRead, 1), true, false
	for d.selection != nil || len(d.unreadIDs) > 0 {
		if mayRead && !isReading && len(d.unreadIDs) > 0 {
			mayRead, isReading = false, true
			requestedIDs := maps.Clone(d.unreadIDs)
			go func() { reads <- d.readByName(requestedIDs, 0) }()
		}
		var err error
		select {
		case read := <-reads:
			isReading, err = false, d.applyNamedRead(read)
		case <-timer.C:
			mayRead, err = true, d.searchSelection()
			timer.Reset(tenantDiscoveryInterval)
		case <-d.tail.ctx.Done():
			return nil
		}
		if endsDiscovery(err) {
			return err
		}
	}
	return nil
}

// readByName can run on any goroutine.
func (d *tailDiscovery) readByName(requestedIDs map[string]uint64, leaderTimeoutMs uint32) namedRead {
	request := ConsumerLagRequest{Name: d.consumer, Tenants: slices.Collect(maps.Keys(requestedIDs)), IncludeMissing: true}
	pages, err := d.tail.client.fetchConsumerLag(d.tail.ctx, request, 0, leaderTimeoutMs)
	return namedRead{requestedIDs, pages.ConsumerLagResult, err}
}

// applyNamedRead leaves the tenants with temporary failures in unreadIDs. It ignores a result that a search has outdated.
func (d *tailDiscovery) applyNamedRead(read namedRead) error {
	var stated, selected []Consumer
	for _, consumer := range read.result.Consumers {
		switch unreadID, isUnread := d.unreadIDs[consumer.Tenant]; {
		case isUnread && unreadID == 0:
			stated = append(stated, consumer)
		case unreadID == consumer.Position.TenantID:
			selected = append(selected, consumer)
		default:
			continue
		}
		delete(d.unreadIDs, consumer.Tenant)
	}
	if len(stated)+len(selected) > 0 {
		d.tail.postAction(func() error {
			return d.startTenants(append(stated, d.filterNewTenants(ConsumerLagResult{Consumers: selected}, false)...))
		})
	}
	for name, err := range read.result.Errors {
		if unreadID := read.requestedIDs[name]; unreadID == 0 && !IsTransient(GetFailure(err).Reason) {
			delete(d.unreadIDs, name)
			d.tail.postAction(func() error { return d.tail.handleBatch(TailBatch{Tenant: name, Err: err}) })
		} else if unreadID == d.unreadIDs[name] && errors.Is(err, ErrTenantNotFound) {
			delete(d.unreadIDs, name)
		}
	}
	return read.err
}

// searchSelection starts the tenants that have been created since the last search, and adds those that it cannot read to unreadIDs.
func (d *tailDiscovery) searchSelection() error {
	if d.selection == nil {
		return nil
	}
	if d.searchCount%fullSearchPeriod == 0 {
		d.marker = 0
	}
	d.searchCount++
	pages, err := d.tail.client.fetchConsumerLag(d.tail.ctx, *d.selection, d.marker, searchLeaderTimeoutMs)
	if err != nil {
		return err
	}
	for _, consumer := range pages.Consumers {
		if d.unreadIDs[consumer.Tenant] != 0 {
			delete(d.unreadIDs, consumer.Tenant)
		}
	}
	for name, tenantID := range pages.failedIDs {
		if unreadID, isUnread := d.unreadIDs[name]; !isUnread || unreadID != 0 {
			d.unreadIDs[name] = tenantID
		}
	}
	d.isHolding = d.searchCount == 1 && d.consumer != "" && len(pages.failedIDs) > 0
	if isComplete, isHolding := d.marker == 0, d.isHolding; isComplete || len(pages.Consumers) > 0 {
		d.tail.postAction(func() error {
			var started []Consumer
			for _, consumer := range d.filterNewTenants(pages.ConsumerLagResult, isComplete) {
				if isHolding && consumer.Generation == 0 {
					d.heldConsumers = append(d.heldConsumers, consumer)
				} else {
					started = append(started, consumer)
				}
			}
			return d.startTenants(started)
		})
	}
	d.marker = pages.nextMarker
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
