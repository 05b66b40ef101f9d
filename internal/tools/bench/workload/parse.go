package workload

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/hollowmere/fairlog/internal/platform/decimal"
)

const maxFileBytes = 1 << 20

// Load reads the file at path, applies overrides and parses the result.
func Load(path string, scale float64, overrides Overrides) (*Workload, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	source, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	w, err := Parse(string(source), scale) // First as it is, so that an error has the file's line number.
	if err == nil && len(overrides.Variants)+len(overrides.Assignments) > 0 {
		w, err = w.applyOverrides(overrides)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return w, nil
}

// Parse parses and validates a workload file, and multiplies its rates, concurrency and goodput floors by scale.
func Parse(source string, scale float64) (*Workload, error) {
	if len(source) > maxFileBytes {
		return nil, fmt.Errorf("the file exceeds %d bytes", maxFileBytes)
	}
	if scale == 0 || !isInRange(scale, 0, 1e6) {
		return nil, fmt.Errorf("scale is %v, expected a number above 0 and at most 1000000", scale)
	}
	var document yaml.Node
	decoder := yaml.NewDecoder(strings.NewReader(source))
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, err
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, errors.New("the file has more than one YAML document")
	}
	w := &Workload{Source: source, Scale: scale}
	// Decode comes first because it rejects cyclic and excessive aliases.
	if err := document.Decode(w); err != nil {
		return nil, err
	}
	if err := checkKeys(document.Content[0], reflect.TypeFor[Workload](), 0); err != nil {
		return nil, err
	}
	if err := decimal.DecodeYAML(&document, w); err != nil {
		return nil, err
	}
	if err := w.normalize(); err != nil {
		return nil, err
	}
	return w, w.applyScale()
}

// checkKeys returns an error for the first mapping key under node that valueType lacks. The
// decoder's own check does not reach into types with an UnmarshalYAML method.
func checkKeys(node *yaml.Node, valueType reflect.Type, depth int) error {
	const maxDepth = 64
	switch {
	case depth > maxDepth:
		return fmt.Errorf("line %d: aliases nest deeper than %d levels", node.Line, maxDepth)
	case node.Kind == yaml.AliasNode:
		return checkKeys(node.Alias, valueType, depth+1)
	case valueType.Kind() == reflect.Pointer:
		return checkKeys(node, valueType.Elem(), depth)
	case node.Kind == yaml.SequenceNode:
		if valueType.Kind() == reflect.Slice { // Otherwise the sequence lists the mappings of a merge key.
			valueType = valueType.Elem()
		}
		for _, item := range node.Content {
			if err := checkKeys(item, valueType, depth+1); err != nil {
				return err
			}
		}
	case node.Kind == yaml.MappingNode && valueType.Kind() == reflect.Struct:
		return checkMappingKeys(node, valueType, depth)
	}
	return nil
}

func checkMappingKeys(node *yaml.Node, structType reflect.Type, depth int) error {
	fieldTypes := map[string]reflect.Type{}
	for field := range structType.Fields() {
		if name := field.Tag.Get("yaml"); name != "-" {
			fieldTypes[name] = field.Type
		}
	}
	for pair := range slices.Chunk(node.Content, 2) {
		key, value := pair[0], pair[1]
		fieldType := fieldTypes[key.Value]
		if key.Tag == "!!merge" {
			fieldType = structType
		} else if fieldType == nil {
			return fmt.Errorf("line %d: unknown key %.80q, expected one of: %s",
				key.Line, key.Value, strings.Join(slices.Sorted(maps.Keys(fieldTypes)), ", "))
		}
		if err := checkKeys(value, fieldType, depth+1); err != nil {
			return err
		}
	}
	return nil
}

func (w *Workload) applyScale() error {
	for _, p := range w.Populations {
		p.Rate *= w.Scale
		p.MaxAppends = uint64(math.Ceil(float64(p.MaxAppends) * w.Scale))
		if p.Concurrency > 0 {
			p.Concurrency = max(1, int(math.Round(float64(p.Concurrency)*w.Scale)))
		}
		if p.Rate > maxRate || float64(p.Concurrency)*float64(p.Tenants) > maxOutstandingCount {
			return fmt.Errorf("population %q: at scale %v, rate is %v and concurrency times tenants is %d, expected at most %d and %d",
				p.Name, w.Scale, p.Rate, p.Concurrency*p.Tenants, maxRate, maxOutstandingCount)
		}
	}
	for name, goodput := range w.Expect.MinGoodput {
		goodput.PerSecond *= w.Scale
		w.Expect.MinGoodput[name] = goodput
	}
	if limit := w.Expect.Paired; limit != nil {
		limit.MinGoodput = ByteRate(float64(limit.MinGoodput) * w.Scale)
	}
	return nil
}
