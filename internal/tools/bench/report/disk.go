package report

import (
	"bytes"
	"cmp"
	"fmt"
)

// DiskUsage counts disk work.
type DiskUsage struct {
	WriteBytes          uint64 `json:"write_bytes"`
	ReadBytes           uint64 `json:"read_bytes"`
	WriteOperationCount uint64 `json:"write_operations"`
	ReadOperationCount  uint64 `json:"read_operations"`
	FlushCount          uint64 `json:"flushes"`
}

// AddDifference adds the work between two readings of the same counters.
func (u *DiskUsage) AddDifference(earlier, later DiskUsage) {
	u.WriteBytes += later.WriteBytes - earlier.WriteBytes
	u.ReadBytes += later.ReadBytes - earlier.ReadBytes
	u.WriteOperationCount += later.WriteOperationCount - earlier.WriteOperationCount
	u.ReadOperationCount += later.ReadOperationCount - earlier.ReadOperationCount
	u.FlushCount += later.FlushCount - earlier.FlushCount
}

// setDiskRatios relates the device's work to the payload. Without a block device, the nodes' models are the devices.
func (r *Report) setDiskRatios(payloadBytes, readRecordCount uint64) {
	usage := cmp.Or(r.DeviceUsage, &r.IssuedDiskUsage)
	r.DiskBytesPerPayloadByte = divideOrZero(float64(usage.WriteBytes), float64(payloadBytes))
	r.DiskReadBytesPerPayloadByte = divideOrZero(float64(usage.ReadBytes), float64(payloadBytes))
	r.DiskReadsPerThousandRecords = divideOrZero(1000*float64(usage.ReadOperationCount), float64(readRecordCount))
}

func (r *Report) writeDiskUsage(text *bytes.Buffer) {
	if len(r.Nodes) == 0 {
		return
	}
	rows := []string{"disk work of all nodes\twritten MB/s\twrites/s\tflushes/s\tread MB/s\treads/s"}
	addRow := func(label string, u *DiskUsage) {
		getRate := func(count uint64) float64 { return float64(count) / (r.DurationSeconds - r.WarmupSeconds) }
		rows = append(rows, fmt.Sprintf("%s\t%.1f\t%.0f\t%.0f\t%.1f\t%.0f", label, getRate(u.WriteBytes)/1e6,
			getRate(u.WriteOperationCount), getRate(u.FlushCount), getRate(u.ReadBytes)/1e6, getRate(u.ReadOperationCount)))
	}
	addRow("issued", &r.IssuedDiskUsage)
	if r.DeviceUsage != nil {
		addRow("block device", r.DeviceUsage)
	}
	writeColumns(text, rows)
}
