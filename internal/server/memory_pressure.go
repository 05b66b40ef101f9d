package server

import (
	"time"

	"github.com/hollowmere/fairlog/internal/server/tenantlimit"
)

// The parts of a memorylimit.Plan cover neither the state of tenants nor the kernel's socket buffers. So a node measures what
// its limit still leaves, and lets its clients take no more. See journal/memory-pressure.md.

const (
	// A check makes a system call for each socket, so its interval grows with their number.
	minMemoryCheckInterval, memoryCheckIntervalPerSocket = 50 * time.Millisecond, 50 * time.Microsecond
	// socketDivisor gives the least memory of the sockets as a part of the limit.
	socketDivisor = 16
	// socketPeakDecayTime is how long the heap leaves room for buffers that were full. They fill faster than it can shrink.
	socketPeakDecayTime = 30 * time.Second
)

// ProcessMemory is the memory of the process that a Server runs in.
type ProcessMemory interface {
	// MeasurePeerSockets returns the memory of the sockets that do not belong to the Server.
	MeasurePeerSockets() int
	// The others are methods of memorylimit.Plan.
	ReadHeadroomBytes() int
	SetSocketBytes(sizeBytes int)
}

// runMemoryChecks calls checkMemory until the server has stopped.
func (s *Server) runMemoryChecks(process ProcessMemory) {
	peakSocketBytes := 0
	for {
		interval := max(time.Duration(s.connections.getCount())*memoryCheckIntervalPerSocket, minMemoryCheckInterval)
		select {
		case <-time.After(interval):
		case <-s.stopped.Done():
			return
		}
		socketBytes := process.MeasurePeerSockets()
		socketBytes += s.checkMemory(process.ReadHeadroomBytes() - socketBytes)
		peakSocketBytes = max(socketBytes, int(float64(peakSocketBytes)*(1-interval.Seconds()/socketPeakDecayTime.Seconds())))
		process.SetSocketBytes(peakSocketBytes)
	}
}

// checkMemory divides headroomBytes, which can be negative, and returns the memory that the sockets had. They yield before the pools
// do, and leave half of it to garbage, so that one tenant's sockets take neither the pools nor the processors from the others.
// Connections and calls keep their capacities: idle ones never end, so below their usage the node would refuse every new one.
func (s *Server) checkMemory(headroomBytes int) (socketBytes int) {
	sockets, socketBytes := s.connections.measureSockets()
	minSocketBytes := s.options.Memory.TotalBytes / socketDivisor
	if excessBytes := socketBytes - max(minSocketBytes, headroomBytes/2); excessBytes > 0 {
		s.abortConnections(selectExcessSockets(sockets, excessBytes))
	}
	headroomBytes -= min(socketBytes, minSocketBytes)
	for _, resource := range tenantlimit.ByteResources {
		s.limiter.LimitGrowth(resource, headroomBytes)
	}
	return socketBytes
}
