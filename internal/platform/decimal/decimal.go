// Package decimal reads integers as they are written. The flag and YAML libraries read zero-padded ones as octal,
// and the YAML library truncates fractions.
package decimal

import (
	"fmt"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

var paddedIntegerPattern = regexp.MustCompile(`^([+-]?)0[0_]*([0-9][0-9_]*)$`)

// RemovePadding removes the leading zeros of an integer, and returns any other text unchanged.
func RemovePadding(text string) string { return paddedIntegerPattern.ReplaceAllString(text, "$1$2") }

// DecodeYAML decodes document into value again, without the padding of its integer fields, and refuses a number that such
// a field cannot hold. The first decoding must have succeeded, because that rejects cyclic and excessive aliases.
func DecodeYAML(document *yaml.Node, value any) error {
	copied, err := copyWithoutPadding(document, reflect.TypeOf(value))
	if err != nil {
		return err
	}
	return copied.Decode(value)
}

// checkInteger refuses a floating-point node whose conversion to the integer type of zero would change its value.
func checkInteger(node *yaml.Node, zero reflect.Value) error {
	const maxExactInteger = 1 << 53
	var number float64
	if err := node.Decode(&number); err != nil {
		return err
	}
	if number != math.Trunc(number) || math.Abs(number) >= maxExactInteger || number < 0 && zero.CanUint() {
		return fmt.Errorf("line %d: value %.80q is invalid, expected an integer in the range of %v", node.Line, node.Value, zero.Kind())
	}
	return nil
}

func copyWithoutPadding(node *yaml.Node, valueType reflect.Type) (*yaml.Node, error) {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	for valueType.Kind() == reflect.Pointer || valueType.Kind() == reflect.Slice {
		valueType = valueType.Elem()
	}
	copied, zero := *node, reflect.Zero(valueType)
	if copied.Content = slices.Clone(node.Content); zero.CanInt() || zero.CanUint() || zero.CanFloat() {
		copied.Value = RemovePadding(node.Value)
	}
	if (zero.CanInt() || zero.CanUint()) && node.ShortTag() == "!!float" {
		if err := checkInteger(&copied, zero); err != nil {
			return nil, err
		}
	}
	for index, child := range node.Content {
		childType := valueType
		if node.Kind == yaml.MappingNode {
			if index%2 == 0 {
				continue
			}
			childType = findFieldType(valueType, node.Content[index-1])
		}
		if childType != nil {
			var err error
			if copied.Content[index], err = copyWithoutPadding(child, childType); err != nil {
				return nil, err
			}
		}
	}
	return &copied, nil
}

// findFieldType returns the type of the value of key, or nil if it is unknown.
func findFieldType(parentType reflect.Type, key *yaml.Node) reflect.Type {
	if parentType.Kind() != reflect.Struct {
		return nil
	}
	if key.Tag == "!!merge" {
		return parentType
	}
	for field := range parentType.Fields() {
		if name, _, _ := strings.Cut(field.Tag.Get("yaml"), ","); name != "" && name != "-" && name == key.Value {
			return field.Type
		}
	}
	return nil
}
