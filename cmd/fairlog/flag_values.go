package main

import (
	"errors"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/hollowmere/fairlog/internal/platform/bytesize"
)

// byteCountValue is a flag value such as 4096, 10MB or 1GiB. A rate may end in "/s".
type byteCountValue uint64

func (v *byteCountValue) Type() string   { return "bytes" }
func (v *byteCountValue) String() string { return strconv.FormatUint(uint64(*v), 10) }

func (v *byteCountValue) Set(text string) error {
	byteCount, err := bytesize.ParseRate(text)
	*v = byteCountValue(byteCount)
	return err
}

// decimalValue is an unsigned flag value. The flag library would read a zero-padded number as octal.
type decimalValue uint64

func (v *decimalValue) Type() string   { return "uint" }
func (v *decimalValue) String() string { return strconv.FormatUint(uint64(*v), 10) }

func (v *decimalValue) Set(text string) error {
	value, err := strconv.ParseUint(text, 10, 64)
	*v = decimalValue(value)
	return err
}

// longDurationValue is a flag value in the syntax of time.ParseDuration, or in whole days such as 30d.
type longDurationValue time.Duration

const dayDuration = 24 * time.Hour

func (v *longDurationValue) Type() string { return "duration" }

func (v *longDurationValue) String() string {
	switch duration := time.Duration(*v); {
	case duration == 0:
		return "0"
	case duration%dayDuration == 0:
		return strconv.FormatInt(int64(duration/dayDuration), 10) + "d"
	default:
		return duration.String()
	}
}

func (v *longDurationValue) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if digits, found := strings.CutSuffix(text, "d"); found {
		if dayCount, parseErr := strconv.ParseUint(digits, 10, 64); parseErr == nil && dayCount <= uint64(math.MaxInt64/dayDuration) {
			duration, err = time.Duration(dayCount)*dayDuration, nil
		}
	}
	if err != nil || duration < 0 {
		return errors.New("expected a duration such as 90s, 12h or 30d")
	}
	*v = longDurationValue(duration)
	return nil
}

// parseIDArgument parses the positional argument called name as an unsigned 32-bit integer.
func parseIDArgument(name, text string) (uint32, error) {
	value, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, newUsageError("%s is %q, expected an integer from 0 to %d", name, text, uint32(math.MaxUint32))
	}
	return uint32(value), nil
}
