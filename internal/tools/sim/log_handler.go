package sim

import (
	"context"
	"log/slog"
)

// logHandler counts a node's log messages, and writes them to the trace.
type logHandler struct{ machine *machine }

func (h logHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h logHandler) WithAttrs([]slog.Attr) slog.Handler       { return h }
func (h logHandler) WithGroup(string) slog.Handler            { return h }

func (h logHandler) Handle(_ context.Context, entry slog.Record) error {
	s, line := h.machine.simulation, entry.Message
	s.counts["log: "+line]++
	if s.trace != nil {
		entry.Attrs(func(attribute slog.Attr) bool {
			line += " " + attribute.String()
			return true
		})
		s.writeTrace("node %d: %s", h.machine.id, line)
	}
	return nil
}
