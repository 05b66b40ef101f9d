// Package knob reads the settings of an experiment from the environment.
package knob

import (
	"os"
	"strconv"
)

// Get returns the integer in the variable KNOB_name, or defaultValue.
func Get(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv("KNOB_" + name)); err == nil {
		return value
	}
	return defaultValue
}
