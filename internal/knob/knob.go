// Package knob reads the settings of an experiment from the environment.
package knob

import (
	"os"
	"strconv"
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
