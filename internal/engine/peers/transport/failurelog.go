package transport

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"
)

const (
	failureLogInterval = 30 * time.Second
	maxFailureLogCount = 256 // In one interval.
)

// failureLog logs each cause once for each address and interval, however often a peer redials.
type failureLog struct {
	logger *slog.Logger

	mutex         sync.Mutex
	intervalStart time.Time
	logged        map[[2]string]bool
}

func (l *failureLog) logFailure(message, address string, err error) {
	key := [2]string{address, getRootCause(err).Error()}
	l.mutex.Lock()
	if time.Since(l.intervalStart) > failureLogInterval {
		l.intervalStart, l.logged = time.Now(), map[[2]string]bool{}
	}
	isNew := !l.logged[key] && len(l.logged) < maxFailureLogCount
	if isNew {
		l.logged[key] = true
	}
	l.mutex.Unlock()
	if !isNew {
		return
	}
	level := slog.LevelWarn
	if errors.As(err, new(protocolError)) {
		level = slog.LevelError
	}
	l.logger.Log(context.Background(), level, message, "address", address, "error", err)
}

// getRootCause drops the wrapping errors, whose texts have port numbers that differ between attempts.
func getRootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}
