// Package decimal makes zero-padded integers decimal. The flag and YAML libraries read them as octal.
package decimal

import (
	"reflect"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

var paddedIntegerPattern = regexp.MustCompile(`^([+-]?)0[0_]*([0-9][0-9_]*)$`)

// RemovePadding removes the leading zeros of an integer, and returns any other text unchanged.
func RemovePadding(text string) string { return paddedIntegerPattern.ReplaceAllString(text, "$1$2") }

// DecodeYAML decodes document into value again, without the padding of its integer fields. The first decoding must have
// succeeded, because that rejects cyclic and excessive aliases.
func DecodeYAML(document *yaml.Node, value any) error {
	return copyWithoutPadding(document, reflect.TypeOf(value)).Decode(value)
}

func copyWithoutPadding(node *yaml.Node, valueType reflect.Type) *yaml.Node {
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
	for index, child := range node.Content {
		childType := valueType
		if node.Kind == yaml.MappingNode {
			if index%2 == 0 {
				continue
			}
			childType = findFieldType(valueType, node.Content[index-1])
		}
		if childType != nil {
			copied.Content[index] = copyWithoutPadding(child, childType)
		}
	}
	return &copied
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
