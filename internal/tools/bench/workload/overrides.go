package workload

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Overrides changes a workload file before it is parsed. A path has keys, separated by dots. In a list, a key is an
// item's name, or its index from 0. A path that ends in + adds the items of its value to a list.
type Overrides struct {
	Variants    []string // Names in the file's variants, each of which maps paths to values. They apply first.
	Assignments []string // PATH=YAML.
}

// applyOverrides parses an edited copy of w.Source, so that the result's Source alone describes the run.
func (w *Workload) applyOverrides(overrides Overrides) (*Workload, error) {
	var document yaml.Node
	if err := yaml.Unmarshal([]byte(w.Source), &document); err != nil {
		return nil, err
	}
	root := document.Content[0]
	var file struct {
		Variants map[string]map[string]yaml.Node
	}
	if err := root.Decode(&file); err != nil {
		return nil, err
	}
	name := w.Name
	for _, variantName := range overrides.Variants {
		if err := checkChoice("the variant", variantName, slices.Sorted(maps.Keys(file.Variants))...); err != nil {
			return nil, err
		}
		variant := file.Variants[variantName]
		for _, path := range slices.Sorted(maps.Keys(variant)) { // A path precedes those below it.
			if err := setPath(root, path, new(variant[path])); err != nil {
				return nil, fmt.Errorf("variant %s: %w", variantName, err)
			}
		}
		name += "+" + variantName
	}
	if err := setPath(root, "name", &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: name}); err != nil {
		return nil, err
	}
	for _, assignment := range overrides.Assignments {
		path, text, _ := strings.Cut(assignment, "=")
		var value yaml.Node
		if err := yaml.Unmarshal([]byte(text), &value); err != nil || len(value.Content) == 0 {
			return nil, fmt.Errorf("the override is %.80q, expected PATH=YAML", assignment)
		}
		if err := setPath(root, path, value.Content[0]); err != nil {
			return nil, err
		}
	}
	source, err := yaml.Marshal(expandAliases(root))
	if err != nil {
		return nil, err
	}
	if w, err = Parse(string(source), w.Scale); err != nil {
		return nil, fmt.Errorf("after the overrides: %w", err)
	}
	return w, nil
}

// expandAliases returns a copy of node without anchors. Parse has rejected cyclic and excessive aliases.
func expandAliases(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	copied := *node
	copied.Anchor, copied.Content = "", nil
	for _, child := range node.Content {
		copied.Content = append(copied.Content, expandAliases(child))
	}
	return &copied
}

// setPath edits the document in place, so a change below an anchor also reaches its aliases.
func setPath(root *yaml.Node, path string, value *yaml.Node) error {
	if err := value.Decode(new(any)); err != nil { // Rejects cyclic and excessive aliases.
		return fmt.Errorf("override %.80q: %w", path, err)
	}
	keys, isAppend := strings.CutSuffix(path, "+")
	node := root
	for key := range strings.SplitSeq(keys, ".") {
		if node = findOrAddChild(node, key); node == nil {
			return fmt.Errorf("override %.80q: found no key or list item %.80q", path, key)
		}
		if node.Kind == yaml.AliasNode {
			*node = *expandAliases(node)
		}
	}
	replacement := expandAliases(value)
	if isAppend {
		if replacement.Kind != yaml.SequenceNode || node.Kind != yaml.SequenceNode && node.ShortTag() != "!!null" {
			return fmt.Errorf("override %.80q: expected a list at that path, and a list as the value", path)
		}
		replacement.Content = slices.Concat(node.Content, replacement.Content)
	}
	*node = *replacement
	return nil
}

// findOrAddChild adds a missing key to a mapping or a null. It returns nil for a scalar, or a list without that item.
func findOrAddChild(parent *yaml.Node, key string) *yaml.Node {
	if parent.ShortTag() == "!!null" {
		*parent = yaml.Node{Kind: yaml.MappingNode}
	}
	switch parent.Kind {
	case yaml.MappingNode:
		if child := findValue(parent, key); child != nil {
			return child
		}
		child := &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!null"}
		parent.Content = append(parent.Content, &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: key}, child)
		return child
	case yaml.SequenceNode:
		for index, item := range parent.Content {
			if name := findValue(item, "name"); key == strconv.Itoa(index) || name != nil && name.Value == key {
				return item
			}
		}
	}
	return nil
}

func findValue(mapping *yaml.Node, key string) *yaml.Node {
	for index := 0; mapping.Kind == yaml.MappingNode && index < len(mapping.Content); index += 2 {
		if mapping.Content[index].Value == key {
			return mapping.Content[index+1]
		}
	}
	return nil
}
