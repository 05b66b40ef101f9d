package transport

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/codec"
	"github.com/hollowmere/fairlog/internal/platform/tlshost"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

const (
	helloMagic       = "FLPT"
	formatVersion    = 1 // Of the hello, which every version starts with.
	helloPrefixBytes = 8 // Magic and version.
	helloFixedBytes  = helloPrefixBytes + 16 + 4 + nonceBytes + 1 + 1
	nonceBytes       = 32
	handshakeTimeout = 3 * time.Second

	// noncePrefix announces an introduction. A peer without it has format version 1.
	noncePrefix = "FLPT\x02\x00\x00\x00"

	dialerRole   = "fairlog dialer"
	acceptorRole = "fairlog acceptor"
	// tlsHandshakePrefix starts a TLS ClientHello.
	tlsHandshakePrefix = "\x16\x03"
)

// errOwnNodeID is not logged, since a list of seeds usually includes the node itself.
var errOwnNodeID = errors.New("the peer has this node's ID")

// protocolError is a failure that a retry cannot fix: a misconfigured peer or invalid bytes.
type protocolError string

func (e protocolError) Error() string { return string(e) }

func newProtocolError(format string, arguments ...any) error {
	return protocolError(fmt.Sprintf(format, arguments...))
}

// hello is the first message in each direction.
type hello struct {
	clusterID [16]byte
	nodeID    uint32
	nonce     [nonceBytes]byte
	class     Class
	address   string // At most 255 bytes.
}

func (h hello) sendsIntroduction() bool { return bytes.HasPrefix(h.nonce[:], []byte(noncePrefix)) }

func (h hello) encode() []byte {
	data := binary.LittleEndian.AppendUint32([]byte(helloMagic), formatVersion)
	data = binary.LittleEndian.AppendUint32(append(data, h.clusterID[:]...), h.nodeID)
	data = append(append(data, h.nonce[:]...), byte(h.class), byte(len(h.address)))
	return append(data, h.address...)
}

func readHello(stream io.Reader) (h hello, err error) {
	var data [helloFixedBytes]byte
	if _, err := io.ReadFull(stream, data[:helloPrefixBytes]); err != nil {
		return h, fmt.Errorf("read the peer's hello: %w", err)
	}
	reader := codec.NewReader(data[:])
	magic, version := reader.ReadRaw(uint64(len(helloMagic))), reader.ReadUint32()
	switch {
	case bytes.HasPrefix(magic, []byte(tlsHandshakePrefix)):
		return h, newProtocolError("the peer uses TLS, and this node does not")
	case string(magic) != helloMagic:
		return h, newProtocolError("the peer does not use the fairlog peer protocol: its magic is not %q", helloMagic)
	case version != formatVersion:
		return h, newProtocolError("the peer uses format version %d, expected %d", version, formatVersion)
	}
	if _, err := io.ReadFull(stream, data[helloPrefixBytes:]); err != nil {
		return h, fmt.Errorf("read the peer's hello: %w", err)
	}
	copy(h.clusterID[:], reader.ReadRaw(uint64(len(h.clusterID))))
	h.nodeID = reader.ReadUint32()
	copy(h.nonce[:], reader.ReadRaw(nonceBytes))
	h.class = Class(reader.ReadRaw(1)[0])
	if h.class >= ClassCount || h.nodeID == 0 {
		return h, newProtocolError("the peer's hello has class %d and node ID %d, expected a class below %d and a nonzero ID", h.class, h.nodeID, ClassCount)
	}
	address := make([]byte, reader.ReadRaw(1)[0])
	if _, err := io.ReadFull(stream, address); err != nil {
		return h, fmt.Errorf("read the peer's address: %w", err)
	}
	h.address = string(address)
	return h, nil
}

// handshake is one end of the exchange that authenticates a connection.
type handshake struct {
	stream        io.ReadWriter
	ring          *clusterkey.Ring
	keys          *keyProofs
	local, remote hello
}

// runHandshake authenticates a dialed connection, or an accepted one if target is nil.
// It leaves a deadline on the socket.
func runHandshake(c *connection, options *Options, target *dialTarget) (remote hello, err error) {
	if len(options.AdvertiseAddress) > math.MaxUint8 {
		return remote, newProtocolError("the advertised address has %d bytes, expected at most %d", len(options.AdvertiseAddress), math.MaxUint8)
	}
	if err := c.socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return remote, err
	}
	h := handshake{
		stream: c.socket, ring: options.Keys.GetRing(), keys: &c.keys,
		local: hello{clusterID: options.ClusterID, nodeID: options.NodeID, address: options.AdvertiseAddress},
	}
	_, _ = rand.Read(h.local.nonce[copy(h.local.nonce[:], noncePrefix):]) // It never fails.
	if c.tls = wrapInTLS(c.socket, options, target); c.tls != nil {
		h.stream = c.tls.session
		if h.keys.tlsBinding, err = c.tls.runHandshake(); err != nil {
			return remote, err
		}
	}
	if target != nil {
		err = h.runAsDialer(target)
	} else {
		err = h.runAsAcceptor()
	}
	if err != nil {
		return remote, err
	}
	if c.tls != nil {
		c.tls.finishHandshake()
	}
	return h.remote, nil
}

func wrapInTLS(socket net.Conn, options *Options, target *dialTarget) *tlsStream {
	switch {
	case target == nil && options.ServerTLS != nil:
		return newTLSStream(socket, tls.Server, options.ServerTLS)
	case target != nil && options.ClientTLS != nil:
		config := options.ClientTLS
		// An advertised address is that of a node whose configured one is unknown or out of date.
		if isConfigured := target.nodeID == 0 || target.nodeAddress != ""; isConfigured {
			config = tlshost.BindHost(config, target.hostName)
		} else if config.ServerName == "" {
			config = config.Clone()
			config.ServerName = target.hostName
		}
		return newTLSStream(socket, tls.Client, config)
	default:
		return nil
	}
}

func (h *handshake) runAsDialer(target *dialTarget) (err error) {
	h.local.class = target.class
	if accepted := h.ring.ListAcceptedKeys(); len(accepted) > 0 {
		h.local.setOfferedKey(accepted[len(accepted)-1].GetID())
	}
	if _, err := h.stream.Write(h.local.encode()); err != nil {
		return err
	}
	if h.remote, err = readHello(h.stream); err != nil {
		return err
	}
	if err := h.checkClusterID(); err != nil {
		return err
	}
	h.keys.dialer, h.keys.acceptor, h.keys.localRole, h.keys.remoteRole = h.local, h.remote, dialerRole, acceptorRole
	key, err := h.readProof()
	if err != nil {
		return err
	}
	switch {
	case target.nodeID != 0 && h.remote.nodeID != target.nodeID:
		return newProtocolError("the peer is node %d, expected node %d", h.remote.nodeID, target.nodeID)
	case h.remote.nodeID == h.local.nodeID:
		return errOwnNodeID
	case h.remote.class != h.local.class:
		return newProtocolError("the peer answered with class %d, expected %d", h.remote.class, h.local.class)
	}
	_, err = h.stream.Write(h.keys.computeProof(key, dialerRole))
	return err
}

func (h *handshake) runAsAcceptor() (err error) {
	if h.remote, err = readHello(h.stream); err != nil {
		if errors.As(err, new(protocolError)) {
			// The prefix lets a dialer of another version name the cause.
			_, _ = h.stream.Write(h.local.encode()[:helloPrefixBytes])
		}
		return err
	}
	// A node of another cluster gets the reply too, so that both ends can log the cause.
	h.local.class = h.remote.class
	h.keys.dialer, h.keys.acceptor, h.keys.localRole, h.keys.remoteRole = h.remote, h.local, acceptorRole, dialerRole
	if _, err := h.stream.Write(append(h.local.encode(), h.keys.computeProof(chooseKey(h.ring, h.remote), acceptorRole)...)); err != nil {
		return err
	}
	if err := h.checkClusterID(); err != nil {
		return err
	}
	if h.remote.nodeID == h.local.nodeID {
		return errOwnNodeID
	}
	_, err = h.readProof()
	return err
}

func (h *handshake) checkClusterID() error {
	if h.remote.clusterID != h.local.clusterID {
		return newProtocolError("node %d belongs to another cluster: its cluster ID is %x, expected %x; check the cluster key file",
			h.remote.nodeID, h.remote.clusterID, h.local.clusterID)
	}
	return nil
}

// readProof returns the accepted key under which the peer has sent its proof.
func (h *handshake) readProof() (clusterkey.Key, error) {
	proof := make([]byte, proofBytes)
	if _, err := io.ReadFull(h.stream, proof); err != nil {
		return clusterkey.Key{}, fmt.Errorf("node %d did not send its proof of the cluster secret, as when one of the two nodes has an old cluster key file: %w",
			h.remote.nodeID, err)
	}
	key, isProven := h.keys.findProvenKey(h.ring, h.keys.remoteRole, proof)
	if !isProven {
		return key, newProtocolError("node %d sent an invalid proof of the cluster secret: install the current cluster key file on both nodes", h.remote.nodeID)
	}
	h.keys.remote.Store(&remoteProofs{proof, h.ring})
	if len(h.ring.ListKeys()) == 1 {
		h.keys.sentFile = h.ring.File
	}
	return key, nil
}
