// Package experiment selects between alternative designs while they are being compared.
package experiment

import (
	"os"
	"strconv"
)

// Get returns the integer in the variable EXPERIMENT_name, or fallback.
func Get(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv("EXPERIMENT_" + name)); err == nil {
		return value
	}
	return fallback
}
