package leader_test

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/leader/leadertest"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

// The log is that of a survivor which lacks the consumer's creation, and the records that its worker then handled.
func TestConsumerWhoseCreationARecoveryHasLostIsMarked(t *testing.T) {
	f := leadertest.New(t, "a")
	submitAppend(f, "a", "survivor")
	f.Commit()
	cluster := f.Metadata.Snapshot().CloneVT()
	cluster.Version++
	cluster.Tenants[0].Epochs = []*metadatapb.LogEpoch{{Id: 70, StartOffset: 1}}
	f.Metadata.Restore(cluster)
	consumer := readConsumer(f)
	knownissue.ExpectFailure(t, "lost-consumer-is-not-marked", consumer.DiscardedOffset == nil, "consumer = %v, expected a discarded offset", consumer)
}
