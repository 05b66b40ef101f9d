package fairlogv1

// Limits of one append.
const (
	MaxKeyBytes     = 255
	MaxPayloadBytes = 16 << 20 // Sum of the record sizes.
	MaxRecordCount  = 65536
	MaxHeaderCount  = 16
	MaxHeaderBytes  = 4 << 10 // Sum of the header names and values.
	MaxChunkBytes   = 64 << 10
)

// MaxTailPositions limits the tenants of one Tail request.
const MaxTailPositions = 10000

// The cost model.
const (
	AppendCost   = 256      // Fixed charge per append.
	RecordCost   = 16       // Fixed charge per record.
	MaxPointCost = 64 << 10 // An append that costs more is in the bulk class.
)

// ComputeCost returns the cost of an append. payloadBytes is the size of its records and headers.
func ComputeCost(payloadBytes, recordCount int) int {
	return payloadBytes + AppendCost + recordCount*RecordCost
}

// InitialWindowBytes is a tenant's window on an AppendStream until AppendResult.WindowBytes changes it.
const InitialWindowBytes = 256 << 10
