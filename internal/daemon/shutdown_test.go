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
				config := Config{ShutdownTimeout: timeout, ShutdownDelay: time.Hour, Logger: slog.New(slog.DiscardHandler)}
				d := &daemon{config: config, flushUsage: time.Sleep}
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

func TestStoppingNodeServesForTheShutdownDelay(t *testing.T) {
	for delay, expected := range map[time.Duration]time.Duration{0: redirectPeriod, DefaultShutdownDelay: DefaultShutdownDelay} {
		synctest.Test(t, func(t *testing.T) {
			config := Config{ShutdownTimeout: DefaultShutdownTimeout, ShutdownDelay: delay, Logger: slog.New(slog.DiscardHandler)}
			d := &daemon{config: config, flushUsage: func(time.Duration) {}}
			handedOff, startTime := make(chan struct{}), time.Now()
			close(handedOff)
			var actual time.Duration
			if err := d.finishShutdown(handedOff, func(context.Context) { actual = time.Since(startTime) }); err != nil || actual != expected {
				t.Errorf("with a delay of %v, the node served for %v with error %v, expected %v", delay, actual, err, expected)
			}
		})
	}
}
