package transport

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// signalKind is the first byte of a signal.
type signalKind byte

const (
	signalKeepalive    signalKind = iota
	signalIntroduction            // The result of Gate.GetIntroduction.
	signalUnreachable             // The receiver's address, and why a dial of it failed.
	signalProcessID

	// The acceptor's verdicts.
	signalAccepted
	signalRefused   // The text of the gate's error.
	signalBusy      // Another process with the dialer's node ID is connected, and may be dead.
	signalDuplicate // Another process with the dialer's node ID has just answered at the node's address.

	signalProofs // The sender's proof under each key of its file.
)

func encodeSignal(kind signalKind, body []byte) [][]byte {
	parts := [][]byte{{byte(kind)}, body}
	return append([][]byte{appendFrameHeader(nil, uint32(1+len(body))|signalBit, parts)}, parts...)
}

// readSignal reads one signal, and no byte after it.
func readSignal(stream io.Reader) (kind signalKind, body []byte, err error) {
	encodedHeader := make([]byte, frameHeaderBytes)
	if _, err := io.ReadFull(stream, encodedHeader); err != nil {
		return 0, nil, err
	}
	header, err := parseFrameHeader(encodedHeader)
	if err != nil {
		return 0, nil, err
	}
	signal := make([]byte, header.size)
	if _, err := io.ReadFull(stream, signal); err != nil {
		return 0, nil, err
	}
	if !header.isSignal || header.size == 0 || crc32.Checksum(signal, castagnoliTable) != header.checksum {
		return 0, nil, newProtocolError("the handshake has an invalid signal of %d bytes", header.size)
	}
	return signalKind(signal[0]), signal[1:], nil
}

// handleSignal ignores the kinds that it does not know.
func (r *receiver) handleSignal(signal []byte) error {
	switch t := r.transport; {
	case len(signal) == 0:
		return newProtocolError("a signal is empty")
	case signalKind(signal[0]) == signalIntroduction:
		return t.checkPeer(r.nodeID, signal[1:])
	case signalKind(signal[0]) == signalProofs:
		return r.connection.keys.recordProofs(signal[1:])
	case signalKind(signal[0]) == signalUnreachable:
		t.failures.logFailure("this node does not answer at its peer_address; correct the address, or run 'fairlog node update'",
			t.options.AdvertiseAddress, fmt.Errorf("node %d dialed %s", r.nodeID, signal[1:]))
	}
	return nil
}

func (t *TCP) checkPeer(nodeID uint32, introduction []byte) error {
	if err := t.gate.CheckPeer(nodeID, introduction); err != nil {
		return t.recordRefusal(nodeID, err)
	}
	return nil
}

// closeIfOutdated closes c, and reports true, if its peer lacks the cluster's format version or an accepted key.
func (t *TCP) closeIfOutdated(c *connection) bool {
	err := t.gate.CheckFormatVersion(c.link.nodeID, c.introduction)
	if err == nil && !c.keys.isKeyAccepted(t.options.Keys.GetRing()) {
		err = newProtocolError("node %d has proven no key that this node still accepts", c.link.nodeID)
	}
	if err != nil {
		c.closeWithCause(err)
	}
	return err != nil
}

func newBusyError(nodeID uint32) error {
	return fmt.Errorf("another process with the ID of node %d is still connected", nodeID)
}

func newDuplicateError(nodeID uint32) error {
	return newProtocolError("a second process has the ID of node %d, which is running at its own peer_address: check --node-id", nodeID)
}

// exchangeIntroductions lets both ends of an authenticated connection refuse the other's process.
func (t *TCP) exchangeIntroductions(c *connection, remote hello, isDialer bool) error {
	if !remote.sendsIntroduction() {
		return t.checkPeer(remote.nodeID, nil)
	}
	c.sentIntroduction = t.gate.GetIntroduction()
	greeting := slices.Concat(encodeSignal(signalProcessID, binary.LittleEndian.AppendUint64(nil, t.processID)),
		encodeSignal(signalIntroduction, c.sentIntroduction))
	if isDialer {
		return t.introduceAsDialer(c, remote.nodeID, greeting)
	}
	return t.introduceAsAcceptor(c, remote.nodeID, greeting)
}

// readGreeting sets c.processID, and returns the peer's introduction.
func (c *connection) readGreeting() (introduction []byte, err error) {
	firstKind, processID, err := readSignal(c)
	if err != nil {
		return nil, err
	}
	secondKind, introduction, err := readSignal(c)
	if err != nil {
		return nil, err
	}
	if firstKind != signalProcessID || len(processID) != 8 || secondKind != signalIntroduction {
		return nil, newProtocolError("the handshake has signals of kinds %d and %d, expected a process ID and an introduction", firstKind, secondKind)
	}
	c.processID, c.introduction = binary.LittleEndian.Uint64(processID), introduction
	return introduction, nil
}

func (t *TCP) introduceAsDialer(c *connection, nodeID uint32, greeting [][]byte) error {
	if err := c.writeToSocket(greeting); err != nil {
		return err
	}
	introduction, err := c.readGreeting()
	if err != nil {
		return err
	}
	verdict, cause, err := readSignal(c)
	if err == nil {
		err = t.checkPeer(nodeID, introduction)
	}
	switch {
	case err != nil || verdict == signalAccepted:
		return err
	case verdict == signalBusy:
		return newBusyError(t.options.NodeID)
	case verdict == signalDuplicate:
		err = fmt.Errorf("node %d refused this process: %w", nodeID, newDuplicateError(t.options.NodeID))
		t.options.OnDuplicate(err)
		return err
	default:
		return newProtocolError("node %d refused this process: %s", nodeID, cause)
	}
}

func (t *TCP) introduceAsAcceptor(c *connection, nodeID uint32, greeting [][]byte) error {
	introduction, err := c.readGreeting()
	if err != nil {
		return err
	}
	verdict, cause := signalRefused, ""
	if err = t.checkPeer(nodeID, introduction); err != nil {
		cause = err.Error()
	} else {
		verdict = t.judgeProcess(nodeID, c.processID)
	}
	switch verdict {
	case signalBusy:
		err = newBusyError(nodeID)
	case signalDuplicate:
		err = t.recordRefusal(nodeID, newDuplicateError(nodeID))
	}
	return cmp.Or(err, c.writeToSocket(slices.Concat(greeting, encodeSignal(verdict, []byte(cause)))))
}
