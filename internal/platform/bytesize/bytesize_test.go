package bytesize

import (
	"math"
	"strconv"
	"strings"
	"testing"

	"github.com/dustin/go-humanize"
)

var validSizes = map[string]uint64{
	"0": 0, "010": 10, "64_000_000": 64e6, "6.4e7": 64e6, "64MB": 64e6, " 64 mb\n": 64e6, "1.5GiB": 3 << 29, "512Mi": 512 << 20,
	".5kB": 500, "4.1MB": 4_100_000, "1.1KiB": 1126, "1EB": 1e18, "18446744073709551615": math.MaxUint64,
}

var invalidSizes = []string{
	"", "MB", "62.5", "62.5B", "1.000", "1.25e1", "0.0001kB", "1,5GB", "1 000", "-1", "0x10", "100Mb", "1XB", "NaN", "16EiB", "18446744073709551616",
}

func TestSizesAndRatesAreExactOrRefused(t *testing.T) {
	for text, expected := range validSizes {
		for _, rate := range []string{text, text + "/s"} {
			if actual, err := ParseRate(rate); actual != expected || err != nil {
				t.Errorf("ParseRate(%q) = %d, %v, expected %d", rate, actual, err, expected)
			}
		}
	}
	for _, text := range append(invalidSizes, "1MB/s") {
		if actual, err := Parse(text); err == nil {
			t.Errorf("Parse(%q) = %d, expected an error", text, actual)
		}
	}
}

func FuzzParseMatchesFloatingPointReference(f *testing.F) {
	for text := range validSizes {
		f.Add(text)
	}
	for _, text := range invalidSizes {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		actual, err := Parse(text)
		if err != nil {
			return
		}
		text = strings.ReplaceAll(strings.TrimSpace(text), "_", "")
		unitIndex := strings.LastIndexAny(text, "0123456789") + 1
		number, numberErr := strconv.ParseFloat(text[:unitIndex], 64)
		unitBytes, unitErr := humanize.ParseBytes("1" + text[unitIndex:])
		expected := number * float64(unitBytes)
		if numberErr != nil || unitErr != nil || math.Abs(float64(actual)-expected) > 1+expected*1e-12 || (actual == 0) != (expected == 0) {
			t.Errorf("Parse(%q) = %d, expected %v (%v, %v)", text, actual, expected, numberErr, unitErr)
		}
	})
}
