package clientcore

import (
	"os"
	"strings"
	"time"
)

func hasVariant(name string) bool { return strings.Contains(os.Getenv("FAIRLOG_VARIANT"), name) }

// Alternatives under measurement.
var (
	usesGRPC           = hasVariant("grpc")
	isResultClocked    = hasVariant("results")
	hasSlots           = hasVariant("slots")
	hasNoInbox         = hasVariant("noinbox")
	hasNoSpin          = hasVariant("nospin")
	hasNoPrefetch      = hasVariant("noprefetch")
	hasNoPool          = hasVariant("nopool")
	preciseInterval, _ = time.ParseDuration(os.Getenv("FAIRLOG_INTERVAL"))
)
