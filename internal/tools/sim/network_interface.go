package sim

import (
	"slices"
	"time"
)

// networkInterface is the part of a machine's network that all its connections share.
type networkInterface struct {
	egressBandwidth  float64 // Bytes per second through one FIFO queue; 0 for no limit.
	egressBusyUntil  time.Duration
	ingressBandwidth float64 // Likewise.
	ingressBusyUntil time.Duration
	// resetsConnections makes the machine answer a frame with a TCP reset while it has no process, as after a reboot.
	resetsConnections bool
	resetSenders      []*process
}

// queueForEgress returns the time at which a frame that is sent now has left the machine.
func (m *machine) queueForEgress(frameBytes int) time.Duration {
	if m.egressBandwidth == 0 {
		return m.simulation.now
	}
	sendTime := time.Duration(float64(frameBytes) / m.egressBandwidth * float64(time.Second))
	m.egressBusyUntil = max(m.egressBusyUntil, m.simulation.now) + sendTime
	return m.egressBusyUntil
}

// queueForIngress returns the time at which the machine has received a frame that reaches its queue at arrivalTime.
func (m *machine) queueForIngress(arrivalTime time.Duration, frameBytes int) time.Duration {
	if m.ingressBandwidth == 0 {
		return arrivalTime
	}
	receiveTime := time.Duration(float64(frameBytes) / m.ingressBandwidth * float64(time.Second))
	m.ingressBusyUntil = max(m.ingressBusyUntil, arrivalTime) + receiveTime
	return m.ingressBusyUntil
}

// receiveReset ends p's connection to an earlier process of receiver, after a round trip.
func (p *process) receiveReset(receiver *machine) {
	if !slices.Contains(receiver.resetSenders, p) {
		receiver.resetSenders = append(receiver.resetSenders, p)
		p.After(2*p.simulation.drawNetworkDelay(), func() { p.handler.HandleDisconnect(receiver.id) })
	}
}
