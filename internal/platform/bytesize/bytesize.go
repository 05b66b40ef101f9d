// Package bytesize parses the sizes and rates of flags, variables and YAML files.
package bytesize

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"
)

var (
	sizePattern    = regexp.MustCompile(`^((?:[0-9]{1,32}(?:\.[0-9]{1,32})?|\.[0-9]{1,32})(?:[eE]\+?[0-9]{1,2})?) *([A-Za-z]{0,3})$`)
	bitUnitPattern = regexp.MustCompile(`^[KMGTPE]i?b$`)
)

// Parse returns the bytes of a size such as 4096, 64_000, 1.5MB or 1GiB. It rounds a multiple of a larger unit down to
// whole bytes, but never to 0, which would remove a limit.
func Parse(text string) (uint64, error) {
	const expected = "expected a size such as 4096, 10MB or 1GiB"
	match := sizePattern.FindStringSubmatch(strings.ReplaceAll(strings.TrimSpace(text), "_", ""))
	if match == nil {
		return 0, errors.New(expected)
	}
	number, unit := match[1], match[2]
	unitBytes, err := humanize.ParseBytes("1" + unit)
	amount, isNumber := new(big.Rat).SetString(number)
	if err != nil || !isNumber {
		return 0, errors.New(expected)
	}
	amount.Mul(amount, new(big.Rat).SetUint64(unitBytes))
	byteCount := new(big.Int).Quo(amount.Num(), amount.Denom())
	hasDecimalPoint := strings.Contains(number, ".") && !strings.ContainsAny(number, "eE") // 1.000 can mean a thousand.
	switch {
	case bitUnitPattern.MatchString(unit):
		return 0, fmt.Errorf("the unit %s means bits: %s", unit, expected)
	case unitBytes == 1 && (hasDecimalPoint || !amount.IsInt()), byteCount.Sign() != amount.Sign():
		return 0, errors.New("a number of bytes cannot have a fraction: " + expected)
	case !byteCount.IsUint64():
		return 0, errors.New("expected a size below 16 EiB")
	}
	return byteCount.Uint64(), nil
}

// ParseRate is Parse for bytes per second. The suffix "/s" is optional.
func ParseRate(text string) (uint64, error) {
	return Parse(strings.TrimSuffix(strings.TrimSpace(text), "/s"))
}

// Rate is a YAML field in the syntax of ParseRate.
type Rate uint64

// UnmarshalYAML implements yaml.Unmarshaler.
func (r *Rate) UnmarshalYAML(node *yaml.Node) error {
	value, err := ParseRate(node.Value)
	if err != nil {
		return fmt.Errorf("line %d: value %.80q is invalid: %w", node.Line, node.Value, err)
	}
	*r = Rate(value)
	return nil
}
