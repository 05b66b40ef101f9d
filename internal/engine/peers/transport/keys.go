package transport

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

const proofBytes = sha256.Size

// transcript is what the proofs of one connection cover, beside the role.
type transcript struct {
	dialer, acceptor hello
	tlsBinding       []byte // Ties the proofs to one TLS session. Empty without TLS.
}

func (t *transcript) computeProof(key clusterkey.Key, role string) []byte {
	mac := hmac.New(sha256.New, key.GetPeerSecret())
	for _, field := range [][]byte{[]byte(role), t.dialer.encode(), t.acceptor.encode(), t.tlsBinding} {
		mac.Write(field)
	}
	return mac.Sum(nil)
}

// findProvenKey returns an accepted key of ring under which proofs has the proof of role.
func (t *transcript) findProvenKey(ring *clusterkey.Ring, role string, proofs []byte) (key clusterkey.Key, exists bool) {
	for _, key := range ring.ListAcceptedKeys() {
		expected := t.computeProof(key, role)
		for proof := range slices.Chunk(proofs, proofBytes) {
			if hmac.Equal(proof, expected) {
				return key, true
			}
		}
	}
	return key, false
}

// setOfferedKey stores id in the nonce, where a peer that knows only one key ignores it.
func (h *hello) setOfferedKey(id clusterkey.ID) {
	binary.LittleEndian.PutUint64(h.nonce[len(noncePrefix):], uint64(id))
}

// chooseKey returns the key that the dialer's hello offers if ring accepts it, and otherwise the active one.
func chooseKey(ring *clusterkey.Ring, dialer hello) clusterkey.Key {
	id := clusterkey.ID(binary.LittleEndian.Uint64(dialer.nonce[len(noncePrefix):]))
	if key, _ := ring.FindKey(id); ring.IsAccepted(id) {
		return key
	}
	return ring.GetActiveKey()
}

// keyProofs keeps a connection open through a rotation: each end repeats its proof under each key that it gets.
type keyProofs struct {
	transcript
	localRole, remoteRole string
	// sentFile is the file whose keys this end has proven. It is protected by TCP.mutex once the connection has started.
	sentFile *clusterkey.File

	remote atomic.Pointer[remoteProofs]
}

// remoteProofs is immutable.
type remoteProofs struct {
	proofs    []byte           // The peer's last signalProofs, or else the proof of its handshake.
	validRing *clusterkey.Ring // Accepts one of proofs. It may be nil.
}

// isKeyAccepted reports whether the peer has proven a key that ring accepts.
func (p *keyProofs) isKeyAccepted(ring *clusterkey.Ring) bool {
	remote := p.remote.Load()
	if remote.validRing == ring {
		return true
	}
	_, isProven := p.findProvenKey(ring, p.remoteRole, remote.proofs)
	if isProven {
		p.remote.CompareAndSwap(remote, &remoteProofs{remote.proofs, ring})
	}
	return isProven
}

// recordProofs retains the proofs under unknown keys too, because this node can get its file later than the peer.
func (p *keyProofs) recordProofs(proofs []byte) error {
	if len(proofs) > clusterkey.MaxKeyCount*proofBytes {
		return newProtocolError("a signal has %d bytes of proofs, expected at most %d", len(proofs), clusterkey.MaxKeyCount*proofBytes)
	}
	p.remote.Store(&remoteProofs{proofs: bytes.Clone(proofs)})
	return nil
}

// SendProofs proves the keys of a changed file on each connection now, instead of within monitorPeriod.
func (t *TCP) SendProofs() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for c := range t.connections {
		t.sendNewProofs(c)
	}
}

// sendNewProofs requires t.mutex.
func (t *TCP) sendNewProofs(c *connection) {
	ring := t.options.Keys.GetRing()
	if c.keys.sentFile == ring.File || c.liveness.isSignaling.Load() || c.isRetiring.Load() {
		return
	}
	var proofs []byte
	for _, key := range ring.ListKeys() {
		proofs = append(proofs, c.keys.computeProof(key, c.keys.localRole)...)
	}
	c.keys.sentFile = ring.File
	t.startSignal(c, signalProofs, proofs)
}
