package client

import "context"

// Consume calls handle for the records from the consumer's positions on, and commits the position after each batch for
// which handle has returned nil. So each record is handled at least once, and a tenant's records in order.
//
// It first takes each tenant over, which fences the previous worker at its next commit. It calls handle on the calling
// goroutine, and only with records. It returns the error of handle, of ctx, of the token or of a tenant, after a last commit.
func (c *Client) Consume(ctx context.Context, request ConsumeRequest, handle func(TailBatch) error) error {
	return c.core.Consume(ctx, request, handle)
}

// PutConsumer stores a position if the consumer has the expected generation, and returns the consumer with its next one.
func (c *Client) PutConsumer(ctx context.Context, request PutConsumerRequest) (Consumer, error) {
	return c.core.PutConsumer(ctx, request)
}

// GetConsumer is linearizable. The error of a missing consumer matches ErrConsumerNotFound.
func (c *Client) GetConsumer(ctx context.Context, tenant, name string) (Consumer, error) {
	return c.core.GetConsumer(ctx, tenant, name)
}

// ListConsumers returns all consumers of tenant, sorted by name. It is linearizable.
func (c *Client) ListConsumers(ctx context.Context, tenant string) ([]Consumer, error) {
	return c.core.ListConsumers(ctx, tenant)
}

// DeleteConsumer deletes a consumer, which fences its workers. The error of a missing one matches ErrConsumerNotFound.
func (c *Client) DeleteConsumer(ctx context.Context, request DeleteConsumerRequest) error {
	return c.core.DeleteConsumer(ctx, request)
}

// GetConsumerLag returns a consumer in many tenants, from all pages. Each tenant's result is linearizable by itself.
func (c *Client) GetConsumerLag(ctx context.Context, request ConsumerLagRequest) (ConsumerLagResult, error) {
	return c.core.GetConsumerLag(ctx, request)
}
