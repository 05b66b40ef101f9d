package node_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/checkpointpb"
	"github.com/hollowmere/fairlog/internal/engine/node"
	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/storage"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
	"github.com/hollowmere/fairlog/internal/storage/wal"
)

// fixedSource makes each checkpoint store state.
type fixedSource struct {
	store *storage.Store
	state []byte
}

func (s fixedSource) CaptureState() storage.Capture {
	position := s.store.WAL.GetEndPosition()
	return storage.Capture{State: func() []byte { return s.state }, ReplayPosition: position, RetainPosition: position}
}

func (s fixedSource) GetPinnedPosition() uint64 { return 0 }

// A directory is quarantined for an error that wraps vfs.ErrCorrupt, so that of a later program must not give one.
func TestOnlyAnInconsistentCheckpointCountsAsCorrupt(t *testing.T) {
	source := t.TempDir()
	writeFixture(t, source)
	for expected, test := range map[string]struct {
		version   uint64
		change    func(*checkpointpb.Checkpoint)
		isCorrupt bool
	}{
		"format version 3":   {3, func(*checkpointpb.Checkpoint) {}, false},
		"has 2 shards":       {2, func(c *checkpointpb.Checkpoint) { c.Shards = append(c.Shards, &checkpointpb.Shard{}) }, false},
		"group 1 in shard 1": {2, func(c *checkpointpb.Checkpoint) { c.Groups[1].ShardIndex = 1 }, true},
		"its 2 replicas":     {2, func(c *checkpointpb.Checkpoint) { c.Shards[0].Replicas = c.Shards[0].Replicas[1:] }, true},
		"shard 0: group 2":   {2, func(c *checkpointpb.Checkpoint) { c.Shards[0].Replicas[2].RaftState = nil }, true},
	} {
		directory := t.TempDir()
		requireNoError(t, os.CopyFS(directory, os.DirFS(source)))
		h, _ := openStore(t, directory, 0, 1)
		state, _ := h.store.GetCheckpoint()
		checkpoint := &checkpointpb.Checkpoint{}
		requireNoError(t, checkpoint.UnmarshalVT(state[1:]))
		test.change(checkpoint)
		requireNoError(t, h.store.Replay(func([]byte, wal.Location) error { return nil }))
		h.store.Start(fixedSource{h.store, append(codec.AppendUvarints(nil, test.version), codec.MustMarshal(checkpoint)...)})
		h.store.RequestCheckpoint(func() {})
		h.loop.Advance(time.Second)
		requireNoError(t, h.store.Close())
		_, config := openStore(t, directory, time.Minute, 1)
		if _, err := node.New(config); err == nil || !strings.Contains(err.Error(), expected) || errors.Is(err, vfs.ErrCorrupt) != test.isCorrupt {
			t.Errorf("error = %v, expected one with %q and isCorrupt = %t", err, expected, test.isCorrupt)
		}
	}
}
