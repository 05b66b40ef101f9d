package daemon

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hollowmere/fairlog/internal/server"
)

func TestShutdownEndsWithinItsTimeoutIfEveryStepStalls(t *testing.T) {
	for _, timeout := range []time.Duration{time.Second, DefaultShutdownTimeout, time.Minute} {
		// The handoff ends at the last moment, or never.
		for _, handoffTime := range []time.Duration{timeout/2 - time.Millisecond, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				d := &daemon{config: Config{ShutdownTimeout: timeout, Logger: slog.New(slog.DiscardHandler)}, flushUsage: time.Sleep}
				handedOff, startTime := make(chan struct{}), time.Now()
				defer time.AfterFunc(handoffTime, func() { close(handedOff) }).Stop()
				err := d.finishShutdown(handedOff, func(ctx context.Context) {
					<-ctx.Done()
					time.Sleep(server.MaxShutdownOverrun)
				})
				if actual := time.Since(startTime); err != nil || actual >= timeout {
					t.Errorf("with a handoff of %v, the shutdown took %v with error %v, expected under %v", handoffTime, actual, err, timeout)
				}
			})
		}
	}
}
