package transport

import (
	"sync/atomic"
	"testing"

	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

// testKeys is one node's key file and key states.
type testKeys struct {
	*clusterkey.Store
	path   string
	states atomic.Pointer[metadatapb.KeyStates]
}

func (k *testKeys) setOptions(options *Options) { options.Keys = k.Store }

// installFile replaces the node's key file.
func (k *testKeys) installFile(t *testing.T, file *clusterkey.File) {
	t.Helper()
	if _, err := clusterkey.UpdateFile(k.path, func(*clusterkey.File) (*clusterkey.File, error) { return file, nil }); err != nil {
		t.Fatal(err)
	}
	if _, err := k.ReloadFile(k.path); err != nil {
		t.Fatal(err)
	}
}

func newTestKeys(t *testing.T, file *clusterkey.File) *testKeys {
	keys := &testKeys{path: t.TempDir() + "/cluster.key"}
	if err := clusterkey.Generate(keys.path); err != nil {
		t.Fatal(err)
	}
	keys.Store = clusterkey.NewStore(file, func() (*metadatapb.KeyStates, *metadatapb.TokenSuspension) { return keys.states.Load(), nil })
	return keys
}

// addTestKey returns the files before and after the addition, and the states after the retirement of testKey.
func addTestKey(t *testing.T) (oldFile, bothFile *clusterkey.File, retired *metadatapb.KeyStates) {
	oldFile = clusterkey.NewFile(testKey)
	bothFile, err := oldFile.AddKey()
	if err != nil {
		t.Fatal(err)
	}
	return oldFile, bothFile, &metadatapb.KeyStates{ActiveId: uint64(bothFile.GetNewestKey().GetID()), RetiredIds: []uint64{uint64(testKey.GetID())}}
}

func TestRetirementClosesOnlyTheConnectionsOfPeersWithoutTheNewKey(t *testing.T) {
	oldFile, bothFile, retired := addTestKey(t)
	acceptorKeys, currentKeys := newTestKeys(t, oldFile), newTestKeys(t, oldFile)
	acceptor, current, outdated := startNode(t, 1, acceptorKeys.setOptions), startNode(t, 2, currentKeys.setOptions), startNode(t, 3)
	for _, dialer := range []*testNode{current, outdated} {
		dialer.SetAddress(acceptor.id, acceptor.address)
		dialer.sendText(acceptor.id, Control, "before")
	}
	acceptor.waitForFrames(t, 2)
	currentKeys.installFile(t, bothFile) // Its proof precedes the acceptor's file.
	acceptor.waitUntil(t, "the proof of the new key", func() bool {
		acceptor.TCP.mutex.Lock()
		defer acceptor.TCP.mutex.Unlock()
		return acceptor.peers[current.id].process.connections[0].keys.isKeyAccepted(clusterkey.NewRing(bothFile, retired, nil))
	})
	acceptorKeys.installFile(t, bothFile)
	acceptorKeys.states.Store(retired)

	outdated.sendText(acceptor.id, Control, "refused")
	outdated.waitUntil(t, "the disconnect", func() bool { return len(outdated.disconnects) > 0 })
	outdated.sendText(acceptor.id, Control, "refused")
	outdated.waitForLog(t, "install the current cluster key file")
	current.sendText(acceptor.id, Control, "after")
	if frames := acceptor.waitForFrames(t, 3); len(frames) != 3 || string(frames[2]) != "after" {
		t.Errorf("frames = %q, expected only the third one to be \"after\"", frames)
	}
	current.waitUntil(t, "exactly one connection", func() bool { return len(current.connects) == 1 && len(current.disconnects) == 0 })
}

func TestNodeThatHasMissedTheRetirementIsReachedWithTheNewKey(t *testing.T) {
	_, bothFile, retired := addTestKey(t)
	dialerKeys := newTestKeys(t, bothFile)
	dialerKeys.states.Store(retired)
	dialer, stale := startNode(t, 1, dialerKeys.setOptions), startNode(t, 2, newTestKeys(t, bothFile).setOptions)
	dialer.SetAddress(stale.id, stale.address)
	dialer.sendText(stale.id, Control, "metadata")
	stale.waitForFrames(t, 1)
}
