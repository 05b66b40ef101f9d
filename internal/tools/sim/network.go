package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/hollowmere/fairlog/internal/engine/peers/transport"
	"github.com/hollowmere/fairlog/internal/platform/bufferpool"
)

const (
	redialPeriod = 500 * time.Millisecond
	// maxLinkQueueTime bounds a connection's queue. Further frames are dropped.
	maxLinkQueueTime = 5 * time.Second
)

// network holds the faults that affect all links.
type network struct {
	links           map[[2]uint32]*link // By sender and receiver.
	lossRate        float64
	duplicationRate float64
	reorderRate     float64
	maxReorderDelay time.Duration
}

// link is one direction between two nodes. Each class has its own queue, as it has its own connection.
type link struct {
	isCut      bool
	extraDelay time.Duration
	// dropsFrame, if set, selects frames to lose.
	dropsFrame  func(class transport.Class, frame []byte) bool
	busyUntil   [transport.ClassCount]time.Duration
	lastArrival [transport.ClassCount]time.Duration
}

func (s *simulation) getLink(fromID, toID uint32) *link {
	key := [2]uint32{fromID, toID}
	if s.network.links[key] == nil {
		s.network.links[key] = &link{}
	}
	return s.network.links[key]
}

// setIsolated cuts or restores every link from and to m.
func (m *machine) setIsolated(isCut bool) {
	s := m.simulation
	for _, other := range s.machines {
		s.getLink(m.id, other.id).isCut, s.getLink(other.id, m.id).isCut = isCut, isCut
	}
}

func (s *simulation) healNetwork() {
	for _, l := range s.network.links {
		l.isCut, l.extraDelay, l.dropsFrame = false, 0, nil
	}
	s.network = network{links: s.network.links}
}

func (s *simulation) drawNetworkDelay() time.Duration {
	return s.drawDuration(s.settings.networkDelay/2, s.settings.networkDelay)
}

func (p *process) SetHandler(handler transport.Handler) {
	p.handler = handler
	p.Post(p.dialSeeds)
}

func (p *process) SetAddress(uint32, string) {}

// dialSeeds connects to every node that can be reached, and repeats that while the process lives.
func (p *process) dialSeeds() {
	s := p.simulation
	p.connections = slices.DeleteFunc(p.connections, func(other *process) bool { return other.isDead })
	for _, m := range s.machines {
		other := m.process
		if other == p || !other.isServing() || slices.Contains(p.connections, other) ||
			s.getLink(p.machine.id, m.id).isCut || s.getLink(m.id, p.machine.id).isCut || !p.exchangeIntroductions(other) {
			continue
		}
		p.connections, other.connections = append(p.connections, other), append(other.connections, p)
		p.After(s.drawNetworkDelay(), func() { p.handler.HandleConnect(m.id) })
		other.After(s.drawNetworkDelay(), func() { other.handler.HandleConnect(p.machine.id) })
	}
	p.After(redialPeriod, p.dialSeeds)
}

func (p *process) closeConnections() {
	s := p.simulation
	for _, other := range p.connections {
		if !s.getLink(p.machine.id, other.machine.id).isCut {
			other.After(s.drawNetworkDelay(), func() { other.handler.HandleDisconnect(p.machine.id) })
		}
	}
}

func (p *process) GetSender(int) transport.Sender { return p }

func (p *process) Send(nodeID uint32, class transport.Class, parts [][]byte, buffers ...*bufferpool.Buffer) {
	bufferpool.FillAll(buffers)
	s, frame := p.simulation, bytes.Join(parts, nil)
	s.checkFrame(p, frame)
	l := s.getLink(p.machine.id, nodeID)
	if l.isCut || s.drawChance(s.network.lossRate) || l.busyUntil[class]-s.now > maxLinkQueueTime || l.dropsFrame != nil && l.dropsFrame(class, frame) {
		return
	}
	if receiver := s.getMachine(nodeID); receiver.process == nil && receiver.resetsConnections {
		p.receiveReset(receiver)
	}
	dequeuedAt := s.getMachine(nodeID).queueForIngress(p.machine.queueForEgress(len(frame)), len(frame))
	l.busyUntil[class] = max(l.busyUntil[class], dequeuedAt) + time.Duration(float64(len(frame))/s.settings.linkBandwidth*float64(time.Second))
	l.lastArrival[class] = max(l.lastArrival[class], l.busyUntil[class]+s.drawNetworkDelay()+l.extraDelay)
	delay := l.lastArrival[class] - s.now
	if s.drawChance(s.network.duplicationRate) {
		p.deliverFrame(nodeID, bytes.Clone(frame), delay+s.drawDuration(0, s.network.maxReorderDelay))
	}
	if s.drawChance(s.network.reorderRate) {
		delay += s.drawDuration(0, s.network.maxReorderDelay)
	}
	p.deliverFrame(nodeID, frame, delay)
}

// deliverFrame passes frame to whichever process the node has after delay.
func (p *process) deliverFrame(nodeID uint32, frame []byte, delay time.Duration) {
	s := p.simulation
	s.after(delay, func() {
		if receiver := s.getMachine(nodeID).process; receiver != nil && receiver.handler != nil && p.exchangeIntroductions(receiver) {
			receiver.receiveFrame(p.machine.id, frame)
		}
	})
}

// receiveFrame passes frame in pooled memory, so that a use after its release finds the bytes of a later frame.
func (p *process) receiveFrame(senderID uint32, frame []byte) {
	buffer := bufferpool.Allocate(len(frame))
	copy(buffer.Data, frame)
	loopMask := p.handler.PrepareFrame(buffer)
	for index, l := range p.loops {
		if loopMask&(1<<index) != 0 {
			buffer.Retain()
			l.Post(func() {
				p.handler.HandleFrame(index, senderID, buffer)
				buffer.Release()
			})
		}
	}
	buffer.Release()
}

// HasBacklog implements transport.Sender.
func (p *process) HasBacklog(uint32, transport.Class) bool { return false }
