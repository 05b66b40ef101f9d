package groupstate

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/groupstate/groupstatepb"
	"github.com/hollowmere/fairlog/internal/platform/codec"
)

// Consumer is a named position in a log.
type Consumer struct {
	Name string
	// LogEpoch is the log's epoch at the last put, without its alias, or the earlier one of a put that has not
	// confirmed its position. Offset was then at most the committed end.
	LogEpoch, Offset uint64
	Generation       uint64
	PutHash          uint64 // Identifies the last put for its retry. 0 if that had no idempotency key.
}

// Consumers has the consumers of one log. It is immutable, and nil before the log's first put.
type Consumers struct {
	List []Consumer // Sorted by name.
	// DeletedGeneration is the highest generation of a deleted consumer. A new consumer starts above it.
	DeletedGeneration uint64
	CommitTime        int64 // Of the last change.
}

// GetList returns List. c may be nil.
func (c *Consumers) GetList() []Consumer {
	if c == nil {
		return nil
	}
	return c.List
}

func (c *Consumers) searchName(name string) (index int, isFound bool) {
	return slices.BinarySearchFunc(c.GetList(), name, func(consumer Consumer, name string) int { return strings.Compare(consumer.Name, name) })
}

// FindConsumer returns the consumer with name, or the zero value. c may be nil.
func (c *Consumers) FindConsumer(name string) Consumer {
	if index, isFound := c.searchName(name); isFound {
		return c.List[index]
	}
	return Consumer{}
}

// ComputeNextGeneration returns the lowest generation that exceeds all earlier ones of name. c may be nil.
func (c *Consumers) ComputeNextGeneration(name string) uint64 {
	if generation := c.FindConsumer(name).Generation; generation != 0 || c == nil {
		return generation + 1
	}
	return c.DeletedGeneration + 1
}

// ApplyChange returns a copy of c that has changed, or that lacks its name if its generation is 0. c may be nil.
func (c *Consumers) ApplyChange(changed Consumer, commitTime int64) *Consumers {
	result := &Consumers{CommitTime: commitTime}
	if c != nil {
		result.List, result.DeletedGeneration = slices.Clone(c.List), c.DeletedGeneration
	}
	switch index, isFound := c.searchName(changed.Name); {
	case isFound && changed.Generation == 0:
		result.DeletedGeneration = max(result.DeletedGeneration, c.List[index].Generation)
		result.List = slices.Delete(result.List, index, index+1)
	case isFound:
		result.List[index] = changed
	case changed.Generation != 0:
		result.List = slices.Insert(result.List, index, changed)
	}
	return result
}

// SelectLaterConsumers returns the later of two states of one log's consumers. Either may be nil.
func SelectLaterConsumers(a, b *Consumers) *Consumers {
	if a == nil || b != nil && b.CommitTime > a.CommitTime {
		return b
	}
	return a
}

// Validate checks consumers that a client has supplied, with maxValue as the limit of each number. c may be nil.
func (c *Consumers) Validate(maxValue uint64) error {
	if c == nil {
		return nil
	}
	if len(c.List) > fairlogv1.MaxConsumerCount || max(c.DeletedGeneration, uint64(c.CommitTime)) > maxValue {
		return fmt.Errorf("has %d consumers, the deleted generation %d and the commit time %d, expected at most %d consumers and values of 0 to %d",
			len(c.List), c.DeletedGeneration, c.CommitTime, fairlogv1.MaxConsumerCount, maxValue)
	}
	for index, consumer := range c.List {
		if failure := fairlogv1.ValidateConsumerName(consumer.Name); failure != nil {
			return errors.New(failure.Message)
		}
		if index > 0 && consumer.Name <= c.List[index-1].Name || consumer.Generation == 0 || max(consumer.Generation, consumer.Offset) > maxValue {
			return fmt.Errorf("consumer %+v is out of order, or has a value out of range", consumer)
		}
	}
	return nil
}

// SetConsumer applies changed to the log's consumers, as in Consumers.ApplyChange.
func (b Batch) SetConsumer(logID uint64, commitTime int64, changed Consumer) Batch {
	b = b.addFields(commandSetConsumer, logID, uint64(commitTime), changed.LogEpoch, changed.Offset, changed.Generation, changed.PutHash)
	return codec.AppendBytes(b, []byte(changed.Name))
}

func readConsumerChange(reader *codec.Reader) (commitTime int64, changed Consumer) {
	return int64(reader.ReadUvarint()), Consumer{
		LogEpoch: reader.ReadUvarint(), Offset: reader.ReadUvarint(), Generation: reader.ReadUvarint(), PutHash: reader.ReadUvarint(),
		Name: string(reader.ReadBytes()),
	}
}

// applySetConsumer raises the log's last commit time, by which Progress.Covers detects the change.
func (s *State) applySetConsumer(indexes *Indexes, log *Log, reader *codec.Reader) {
	commitTime, changed := readConsumerChange(reader)
	s.AdvanceTime(log, commitTime)
	previous := log.Consumers
	if log.Consumers = previous.ApplyChange(changed, commitTime); indexes.ObserveConsumers != nil {
		indexes.ObserveConsumers(log.TenantID, previous, log.Consumers, changed.Name)
	}
}

func encodeConsumers(consumers **Consumers, stored **groupstatepb.Consumers) {
	c := *consumers
	if c == nil {
		*stored = nil
		return
	}
	m := ensureMessage(stored)
	m.DeletedGeneration, m.CommitTime = c.DeletedGeneration, c.CommitTime
	m.List = slices.Grow(m.List[:0], len(c.List))[:len(c.List)]
	for index, consumer := range c.List {
		target := ensureMessage(&m.List[index])
		target.Name, target.LogEpoch, target.Offset = consumer.Name, consumer.LogEpoch, consumer.Offset
		target.Generation, target.PutHash = consumer.Generation, consumer.PutHash
	}
}

func decodeConsumers(m *groupstatepb.Consumers) *Consumers {
	if m == nil {
		return nil
	}
	c := &Consumers{DeletedGeneration: m.DeletedGeneration, CommitTime: m.CommitTime}
	for _, stored := range m.List {
		c.List = append(c.List, Consumer{stored.Name, stored.LogEpoch, stored.Offset, stored.Generation, stored.PutHash})
	}
	return c
}
