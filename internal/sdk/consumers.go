package sdk

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
)

// Consumer is a named position in one tenant's log.
type Consumer struct {
	Tenant string
	Name   string
	// Position is that of the next record to process.
	Position Position
	// Generation rises with each put, and never repeats for a name, even after a deletion.
	Generation uint64
	// Lag is the number of records from Position to EndOffset.
	Lag                    uint64
	StartOffset, EndOffset uint64 // Of the log.
	// DiscardedOffset is set from a recovery or a restore until the next put: records that a worker has handled from that
	// offset on can have been discarded. Consume and Tail then get a *PositionDiscardedError, and Lag counts from that offset.
	DiscardedOffset *uint64
}

// PutConsumerRequest stores the position of a consumer.
type PutConsumerRequest struct {
	Tenant string
	// Name has 1 to 128 letters, digits, '.', '_' and '-', and starts with a letter or digit. A tenant has at most 100 consumers.
	Name string
	// Position is the zero value, or the NextPosition of a result.
	Position Position
	// ExpectedGeneration is the consumer's generation, or 0 to create it. Otherwise the put fails with a *GenerationMismatchError.
	ExpectedGeneration uint64
	// Key identifies the put in its retries. The default is random. Set it to repeat a call whose outcome is unknown.
	Key string
	// Retry, if set, replaces the client's policy.
	Retry *RetryPolicy
}

// DeleteConsumerRequest deletes a consumer.
type DeleteConsumerRequest struct {
	Tenant string
	Name   string
	// ExpectedGeneration, if not 0, must be the consumer's generation.
	ExpectedGeneration uint64
	// TenantID, if not 0, must be the ID of Tenant.
	TenantID uint64
	// Retry, if set, replaces the client's policy.
	Retry *RetryPolicy
}

// ConsumerLagRequest selects a consumer in those tenants of the token that match every field that is set.
type ConsumerLagRequest struct {
	Name string
	// Tenants, if set, replaces TenantPrefix and the part.
	Tenants      []string
	TenantPrefix string
	// PartIndex, from 0, selects one of PartCount parts of the tenants. A tenant's part depends only on its name and PartCount.
	PartIndex, PartCount uint32
	// IncludeMissing also selects the tenants without the consumer, with generation 0 and the position of their oldest retained record.
	// It needs the scope read.
	IncludeMissing bool
}

// ConsumerLagResult has a consumer in many tenants.
type ConsumerLagResult struct {
	// Consumers is sorted by tenant.
	Consumers []Consumer
	// Errors has, by name, the selected tenants that could not be read, such as those of a group without a leader.
	Errors map[string]error
}

// CheckConsumerStart refuses to start from a consumer whose position has survived a recovery or a restore, until a put
// confirms it. The node itself refuses a position that has not survived.
func CheckConsumerStart(c *fairlogv1.Consumer) *fairlogv1.Failure {
	if c == nil {
		return nil
	}
	return convertConsumer(c).checkStart()
}

func (c Consumer) checkStart() *fairlogv1.Failure {
	if c.DiscardedOffset == nil || *c.DiscardedOffset != c.Position.Offset {
		return nil
	}
	failure := fairlogv1.NewRefusal(fairlogv1.Reason_POSITION_DISCARDED,
		"a recovery or a restore can have discarded records that consumer %q had handled: undo their effects from offset %d on, and put the position %v",
		c.Name, c.Position.Offset, c.Position)
	failure.EndOffset, failure.LogEpoch = c.Position.Offset, c.Position.LogEpoch
	return failure
}

func convertConsumer(c *fairlogv1.Consumer) Consumer {
	return Consumer{
		Tenant: c.GetTenant(), Name: c.GetName(), Position: Position{TenantID: c.GetTenantId(), LogEpoch: c.GetLogEpoch(), Offset: c.GetOffset()},
		Generation: c.GetGeneration(), Lag: c.GetLag(), StartOffset: c.GetStartOffset(), EndOffset: c.GetEndOffset(), DiscardedOffset: c.DiscardedOffset,
	}
}

// PutConsumer stores a position if the consumer has the expected generation, and returns the consumer with its next one.
func (c *Client) PutConsumer(ctx context.Context, request PutConsumerRequest) (Consumer, error) {
	if request.Key == "" {
		request.Key = rand.Text()
	}
	response, err := c.sendPutConsumer(ctx, &fairlogv1.PutConsumerRequest{
		Tenant: request.Tenant, Name: request.Name, ExpectedGeneration: request.ExpectedGeneration, IdempotencyKey: request.Key,
		TenantId: request.Position.TenantID, LogEpoch: request.Position.LogEpoch, Offset: request.Position.Offset,
	}, request.Retry)
	if err != nil {
		return Consumer{}, err
	}
	return convertConsumer(response), nil
}

// GetConsumer is linearizable. The error of a missing consumer matches ErrConsumerNotFound.
func (c *Client) GetConsumer(ctx context.Context, tenant, name string) (Consumer, error) {
	response, err := c.ForwardGetConsumer(ctx, &fairlogv1.GetConsumerRequest{Tenant: tenant, Name: name})
	if err != nil {
		return Consumer{}, markMissingConsumer(err)
	}
	return convertConsumer(response), nil
}

// ListConsumers returns all consumers of tenant, sorted by name. It is linearizable.
func (c *Client) ListConsumers(ctx context.Context, tenant string) (consumers []Consumer, err error) {
	response, err := c.ForwardListConsumers(ctx, &fairlogv1.ListConsumersRequest{Tenant: tenant})
	for _, consumer := range response.GetConsumers() {
		consumers = append(consumers, convertConsumer(consumer))
	}
	return consumers, err
}

// DeleteConsumer deletes a consumer, which fences its workers. The error of a missing one matches ErrConsumerNotFound.
func (c *Client) DeleteConsumer(ctx context.Context, request DeleteConsumerRequest) error {
	_, err := c.sendDeleteConsumer(ctx, &fairlogv1.DeleteConsumerRequest{
		Tenant: request.Tenant, Name: request.Name, TenantId: request.TenantID, ExpectedGeneration: request.ExpectedGeneration,
	}, request.Retry)
	return markMissingConsumer(err)
}

// explainMissingMethod replaces the error with which a release without consumers answers their methods.
func explainMissingMethod(method string, err error) error {
	if !isMissingMethod(err) || !strings.Contains(method, "Consumer") {
		return err
	}
	return NewError(fairlogv1.NewRefusal(fairlogv1.Reason_FAILED_PRECONDITION, "the node runs a release without consumers: upgrade every node first"))
}

func markMissingConsumer(err error) error {
	if failure := GetFailure(err); failure.GetReason() == fairlogv1.Reason_NOT_EXISTS {
		return newError(failure, ErrConsumerNotFound)
	}
	return err
}

// GetConsumerLag returns a consumer in many tenants, from all pages. Each tenant's result is linearizable by itself.
func (c *Client) GetConsumerLag(ctx context.Context, request ConsumerLagRequest) (ConsumerLagResult, error) {
	pages, err := c.fetchConsumerLag(ctx, request, 0, 0)
	return pages.ConsumerLagResult, err
}

// lagPages has all pages of a GetConsumerLag.
type lagPages struct {
	ConsumerLagResult
	failedIDs  map[string]uint64 // The tenant ID of each of Errors.
	nextMarker uint64
}

// fetchConsumerLag takes SinceMarker and LeaderTimeoutMs of GetConsumerLagRequest.
func (c *Client) fetchConsumerLag(ctx context.Context, request ConsumerLagRequest, sinceMarker uint64, leaderTimeoutMs uint32) (result lagPages, err error) {
	message := &fairlogv1.GetConsumerLagRequest{
		Name: request.Name, TenantPrefix: request.TenantPrefix, PartIndex: request.PartIndex, PartCount: request.PartCount,
		IncludeMissing: request.IncludeMissing, SinceMarker: sinceMarker, LeaderTimeoutMs: leaderTimeoutMs,
	}
	service, names := fairlogv1.NewLogServiceClient(anyNodeConnection{client: c}), slices.Compact(slices.Sorted(slices.Values(request.Tenants)))
	for isFirst := true; isFirst || message.PageToken != "" || len(names) > 0; isFirst = false {
		nameCount := min(len(names), fairlogv1.MaxLagPageSize)
		message.Tenants, names = names[:nameCount], names[nameCount:]
		response, err := service.GetConsumerLag(ctx, message)
		if err != nil {
			return lagPages{}, err
		}
		if message.PageToken = response.NextPageToken; isFirst || response.NextMarker < result.nextMarker {
			result.nextMarker = response.NextMarker
		}
		for _, consumer := range response.Consumers {
			result.Consumers = append(result.Consumers, convertConsumer(consumer))
		}
		for _, failed := range response.Failures {
			if result.Errors == nil {
				result.Errors, result.failedIDs = map[string]error{}, map[string]uint64{}
			}
			result.Errors[failed.Tenant], result.failedIDs[failed.Tenant] = NewError(failed.Failure), failed.TenantId
		}
	}
	return result, nil
}

// ForwardPutConsumer is PutConsumer for a protobuf request.
func (c *Client) ForwardPutConsumer(ctx context.Context, request *fairlogv1.PutConsumerRequest) (*fairlogv1.Consumer, error) {
	return c.sendPutConsumer(ctx, request.CloneVT(), nil)
}

func (c *Client) sendPutConsumer(ctx context.Context, request *fairlogv1.PutConsumerRequest, policy *RetryPolicy) (*fairlogv1.Consumer, error) {
	return invokeLeader[fairlogv1.Consumer](ctx, c, fairlogv1.LogService_PutConsumer_FullMethodName, request.Tenant, request, &request.TenantId, &request.LogEpoch, policy)
}

// ForwardDeleteConsumer is DeleteConsumer for a protobuf request.
func (c *Client) ForwardDeleteConsumer(ctx context.Context, request *fairlogv1.DeleteConsumerRequest) (*fairlogv1.DeleteConsumerResponse, error) {
	return c.sendDeleteConsumer(ctx, request.CloneVT(), nil)
}

func (c *Client) sendDeleteConsumer(ctx context.Context, request *fairlogv1.DeleteConsumerRequest, policy *RetryPolicy) (*fairlogv1.DeleteConsumerResponse, error) {
	return invokeLeader[fairlogv1.DeleteConsumerResponse](ctx, c, fairlogv1.LogService_DeleteConsumer_FullMethodName, request.Tenant, request, &request.TenantId, new(uint64), policy)
}

// ForwardGetConsumer is GetConsumer for a protobuf request.
func (c *Client) ForwardGetConsumer(ctx context.Context, request *fairlogv1.GetConsumerRequest) (*fairlogv1.Consumer, error) {
	request = request.CloneVT()
	return invokeLeader[fairlogv1.Consumer](ctx, c, fairlogv1.LogService_GetConsumer_FullMethodName, request.Tenant, request, &request.TenantId, new(uint64), nil)
}

// ForwardListConsumers is ListConsumers for a protobuf request.
func (c *Client) ForwardListConsumers(ctx context.Context, request *fairlogv1.ListConsumersRequest) (*fairlogv1.ListConsumersResponse, error) {
	request = request.CloneVT()
	return invokeLeader[fairlogv1.ListConsumersResponse](ctx, c, fairlogv1.LogService_ListConsumers_FullMethodName, request.Tenant, request, &request.TenantId, new(uint64), nil)
}
