package localcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

const (
	// DefaultDirectory is the directory of `fairlog dev` without --data-dir.
	DefaultDirectory = "fairlog-data"
	// DescriptionFileName is the name of the Description in a cluster's directory.
	DescriptionFileName = "cluster.json"
)

// ErrNoCluster means that FindDescription found no cluster.json.
var ErrNoCluster = errors.New("no local cluster is running: start one with `fairlog dev`")

// Description is the content of cluster.json.
type Description struct {
	AdminToken string            `json:"admin_token"`
	Nodes      []NodeDescription `json:"nodes"`
	// TLSDirectory holds the certificates. It is empty if the cluster uses plaintext.
	TLSDirectory string `json:"tls_directory,omitempty"`
}

// NodeDescription describes one node of a Description.
type NodeDescription struct {
	ID            uint32 `json:"id"`
	Zone          string `json:"zone"`
	PID           int    `json:"pid"` // 0 if the node is not running.
	GRPCAddress   string `json:"grpc_address"`
	HTTPAddress   string `json:"http_address"`
	PeerAddress   string `json:"peer_address"`
	DataDirectory string `json:"data_directory"`
	LogFile       string `json:"log_file"`
	// RuntimeDirectory holds the continuity mark. Emptying it while the node is down simulates a reboot.
	RuntimeDirectory string `json:"runtime_directory"`
	// Command is the argument list that restarts the node, wrapper included.
	Command []string `json:"command"`
}

// GetEndpoints returns the gRPC address of each node.
func (d *Description) GetEndpoints() []string {
	endpoints := make([]string, len(d.Nodes))
	for index, node := range d.Nodes {
		endpoints[index] = node.GRPCAddress
	}
	return endpoints
}

// LoadDescription reads the cluster.json at path, or in the directory at path.
func LoadDescription(path string) (*Description, error) {
	if information, err := os.Stat(path); err == nil && information.IsDir() {
		path = filepath.Join(path, DescriptionFileName)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	description := new(Description)
	if err := json.Unmarshal(data, description); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if len(description.Nodes) == 0 {
		return nil, fmt.Errorf("parse %s: nodes is empty", path)
	}
	return description, nil
}

// FindDescription loads ./fairlog-data/cluster.json, or else that of the directory which this
// user's latest `fairlog dev` recorded. It returns ErrNoCluster if neither exists.
func FindDescription() (*Description, error) {
	directories := []string{DefaultDirectory}
	if pointerPath, err := getPointerPath(); err == nil {
		if directory, err := os.ReadFile(pointerPath); err == nil {
			directories = append(directories, string(directory))
		}
	}
	for _, directory := range directories {
		description, err := LoadDescription(filepath.Join(directory, DescriptionFileName))
		if !errors.Is(err, fs.ErrNotExist) {
			return description, err
		}
	}
	return nil, ErrNoCluster
}

// RecordDirectory writes the per-user pointer file that FindDescription follows.
func RecordDirectory(directory string) error {
	absoluteDirectory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	pointerPath, err := getPointerPath()
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(pointerPath), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(pointerPath, []byte(absoluteDirectory), 0o600)
}

func getPointerPath() (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	return filepath.Join(cacheDirectory, "fairlog", "dev-directory"), err
}

// writeDescription replaces cluster.json atomically. Its mode is 0600 because it holds the admin token.
func writeDescription(directory string, description *Description) error {
	data, err := json.MarshalIndent(description, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(directory, DescriptionFileName), append(data, '\n'), 0o600)
}
