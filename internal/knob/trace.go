package knob

import (
	"bufio"
	"fmt"
	"os"
	"time"
)

// IsTracing is set if K_TRACE names a directory.
var IsTracing = os.Getenv("K_TRACE") != ""

var events = make(chan []any, 1<<16)

// Trace records one line.
func Trace(fields ...any) {
	if IsTracing {
		select {
		case events <- append([]any{time.Now().UnixMilli()}, fields...):
		default:
		}
	}
}

// StartTrace writes the lines to a file.
func StartTrace(nodeID uint32) {
	if !IsTracing {
		return
	}
	file, _ := os.OpenFile(fmt.Sprintf("%s/%d", os.Getenv("K_TRACE"), nodeID), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	go func() {
		writer := bufio.NewWriter(file)
		for range time.Tick(100 * time.Millisecond) {
			for len(events) > 0 {
				_, _ = fmt.Fprintln(writer, <-events...)
			}
			_ = writer.Flush()
		}
	}()
}
