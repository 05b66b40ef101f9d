package server

import (
	"testing"
	"time"
)

func TestOnlyAVersion7UUIDSuppliesAFirstSentTime(t *testing.T) {
	for key, expected := range map[string]int64{
		"019b76da-a800-7000-8000-000000000000": time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano(),
		"019b76da-a800-4000-8000-000000000000": 0,
		"019b76daa8007000800000000000000a":     0,
		"019b76da-a800-7000-c000-000000000000": 0,
		"00f01e45-fa47-7dcf-a506-a9a3d030235a": 0,
		"payment-81":                           0,
	} {
		if actual := findCreationTime([]byte(key)); actual != expected {
			t.Errorf("findCreationTime(%q) = %d, expected %d", key, actual, expected)
		}
	}
}
