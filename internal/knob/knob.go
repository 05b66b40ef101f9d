// Package knob reads the settings of an experiment from the environment.
package knob

import (
	"os"
	"strconv"
	"strings"
	"time"
)

// GetInt returns the variable name, or fallback.
func GetInt(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return fallback
}

// GetMicroseconds returns the variable name, or fallback, as a duration.
func GetMicroseconds(name string, fallback int) time.Duration {
	return time.Duration(GetInt(name, fallback)) * time.Microsecond
}

// GetRotating returns a function whose result moves to the next value of the comma-separated variable name in each second.
func GetRotating(name string, fallback int) func() int {
	var values []int
	for text := range strings.SplitSeq(os.Getenv(name), ",") {
		if value, err := strconv.Atoi(text); err == nil {
			values = append(values, value)
		}
	}
	if len(values) == 0 {
		return func() int { return fallback }
	}
	return func() int { return values[time.Now().Unix()%int64(len(values))] }
}
