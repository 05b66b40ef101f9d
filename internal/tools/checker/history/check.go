package history

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// The checks. docs/guarantees.md maps them to guarantees.
const (
	CheckDurability      = "durability"
	CheckTotalOrder      = "total-order"
	CheckAtomicity       = "atomicity"
	CheckIssueOrder      = "issue-order"
	CheckIdempotency     = "idempotency"
	CheckExpectedOffset  = "expected-offset"
	CheckLogLinearizable = "log-linearizability"
	CheckKeyLinearizable = "key-linearizability"
	CheckRefusal         = "refusal"
	CheckResponse        = "response"
	CheckStreams         = "streams"
	CheckConsumers       = "consumers"
	CheckTrim            = "trim"
	CheckReplicas        = "replicas"
	CheckCredit          = "credit"
	CheckRecovery        = "recovery"
)

const (
	maxExamplesPerCheck = 10
	// maxRecordCount is that of an append with streams. It bounds the work for an invalid history.
	maxRecordCount = 1000
	// maxTimeoutOverrun allows for a busy client machine.
	maxTimeoutOverrun = 10 * time.Second
	// minDateCorrectionDelay is the time for which docs/clocks.md leaves a future commit time unchanged.
	minDateCorrectionDelay = 10 * time.Minute
)

// Violation is one broken guarantee, with the operations that show it.
type Violation struct {
	Check      string       `json:"check"`
	Message    string       `json:"message"`
	Operations []*Operation `json:"operations,omitempty"`
}

// Report is the result of Check.
type Report struct {
	// OperationCounts is indexed by kind and result, such as "append refused THROTTLED".
	OperationCounts map[string]int `json:"operation_counts"`
	// ViolationCounts is indexed by check, and is empty if the history is valid.
	ViolationCounts map[string]int `json:"violation_counts"`
	// Violations has the first few of each check.
	Violations []Violation `json:"violations"`
}

func (r *Report) addViolation(check string, operations []*Operation, format string, arguments ...any) {
	if r.ViolationCounts[check]++; r.ViolationCounts[check] <= maxExamplesPerCheck {
		r.Violations = append(r.Violations, Violation{check, fmt.Sprintf(format, arguments...), operations})
	}
}

func listOperations(operations ...*Operation) []*Operation { return operations }

// Check verifies a complete history, which ends with the replica comparison and the Rest operations.
// The history's clients must be the only ones of its tenants.
func Check(operations []*Operation) *Report {
	report := &Report{OperationCounts: map[string]int{}, ViolationCounts: map[string]int{}}
	operations = slices.Clone(operations)
	slices.SortStableFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
	operationsByTenant := map[string][]*Operation{}
	var faults []*Operation
	for _, operation := range operations {
		report.OperationCounts[describeResult(operation)]++
		switch operation.Kind {
		case Fault:
			faults = append(faults, operation)
		case Error:
			report.addViolation(CheckRecovery, nil, "at %v: %s", operation.End, operation.Message)
		case Rest:
			if operation.OutstandingBytes != 0 || operation.QueuedBytes != 0 {
				report.addViolation(CheckCredit, nil, "node %d at rest has outstanding_bytes=%d and queued_bytes=%d, expected 0",
					operation.NodeID, operation.OutstandingBytes, operation.QueuedBytes)
			}
		default:
			operationsByTenant[operation.Tenant] = append(operationsByTenant[operation.Tenant], operation)
		}
	}
	if report.OperationCounts[string(Rest)] == 0 {
		report.addViolation(CheckCredit, nil, "the history has no node report at rest")
	}
	if report.OperationCounts["append ok"] == 0 {
		report.addViolation(CheckRecovery, nil, "the history has no acknowledged append")
	}
	for _, name := range slices.Sorted(maps.Keys(operationsByTenant)) {
		log := &tenantLog{Report: report, tenant: name, operations: operationsByTenant[name], faults: faults}
		log.mayCorrectDates = operations[len(operations)-1].End >= minDateCorrectionDelay
		log.checkResponses()
		log.reconstructEntries()
		log.checkEntries()
		log.checkLogLinearizability()
		log.checkKeyLinearizability()
		log.checkTrims()
		log.checkStreams()
		log.checkConsumers()
		log.checkReplicas()
	}
	return report
}

func describeResult(operation *Operation) string {
	description := string(operation.Kind)
	for _, part := range []string{string(operation.Outcome), operation.Reason, operation.KeyState} {
		if part != "" {
			description += " " + part
		}
	}
	if operation.IsDuplicate {
		description += " duplicate"
	}
	return description
}
