package nodeapi

import fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"

// ConsumerStore is the part of a Shard that serves consumers.
type ConsumerStore interface {
	// ChangeConsumer stores or deletes a consumer. The result of a deletion is nil.
	ChangeConsumer(change ConsumerChange, done func(*fairlogv1.Consumer, *fairlogv1.Failure))
	// ReadConsumers is linearizable.
	ReadConsumers(query ConsumerQuery, done func([]*fairlogv1.Consumer, *fairlogv1.Failure))
}

// ConsumerChange is one attempt of PutConsumer or DeleteConsumer.
type ConsumerChange struct {
	TenantID           uint64
	Name               string
	ExpectedGeneration uint64 // 0 requires that the consumer is missing. For a deletion, it matches any generation.
	IsDeletion         bool

	LogEpoch       uint64 // Of Offset; 0 counts as the first.
	Offset         uint64
	IdempotencyKey string // May be empty.
}

// ConsumerQuery selects consumers of one tenant.
type ConsumerQuery struct {
	TenantID uint64
	// IsList selects all. Otherwise the result is the one with Name: if that is missing, with generation 0 and the log's start.
	IsList bool
	Name   string
}
