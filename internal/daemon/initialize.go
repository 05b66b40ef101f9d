package daemon

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"go.yaml.in/yaml/v3"

	"github.com/hollowmere/fairlog/internal/engine/metadata"
	"github.com/hollowmere/fairlog/internal/engine/peers/identity"
	"github.com/hollowmere/fairlog/internal/platform/decimal"
	"github.com/hollowmere/fairlog/internal/server/clusterkey"
	"github.com/hollowmere/fairlog/internal/storage/vfs"
)

const maxYAMLBytes = 16 << 20

// DecodeYAMLFile decodes the file at path into value. It refuses unknown fields, and accepts an empty file.
func DecodeYAMLFile(path string, value any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	limited := &io.LimitedReader{R: file, N: maxYAMLBytes + 1}
	var content bytes.Buffer
	decoder := yaml.NewDecoder(io.TeeReader(limited, &content))
	decoder.KnownFields(true)
	if err = decoder.Decode(value); err == nil {
		err = cmp.Or(decoder.Decode(new(yaml.Node)), errors.New("the file has more than one YAML document"))
	}
	switch {
	case limited.N == 0:
		return fmt.Errorf("%s is larger than %d bytes", path, maxYAMLBytes)
	case err != nil && err != io.EOF: //nolint:errorlint // The decoder returns it unwrapped.
		return fmt.Errorf("%s: %w", path, err)
	}
	var document yaml.Node
	if err := yaml.Unmarshal(content.Bytes(), &document); err != nil || document.IsZero() {
		return err
	}
	if err := decimal.DecodeYAML(&document, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Initialize creates the data directory of one founding node. Each founding node must get an equal
// spec and the same key, once: a node that has lost its disk starts with an empty directory instead.
func Initialize(spec metadata.Spec, nodeID uint32, dataDirectory string, key clusterkey.Key) error {
	cluster, err := metadata.NewCluster(spec)
	if err != nil {
		return fmt.Errorf("invalid cluster spec: %w", err)
	}
	for _, node := range cluster.Nodes {
		if failure := metadata.CheckAddresses(cluster.Nodes, node.Id, node); failure != nil {
			return fmt.Errorf("invalid cluster spec: node %d: %s", node.Id, failure.Message)
		}
	}
	if !slices.ContainsFunc(spec.Nodes, func(node metadata.NodeSpec) bool { return node.ID == nodeID }) {
		return fmt.Errorf("the cluster spec has no node with id %d", nodeID)
	}
	return identity.InitializeDirectory(vfs.NewOS(), dataDirectory, key.GetClusterID(), nodeID, cluster, newRandom())
}
