package importer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// maxIDBytes leaves room for the rest of an idempotency key.
const maxIDBytes = 200

// ValidateID checks the length of an import ID.
func ValidateID(id string) error {
	if len(id) == 0 || len(id) > maxIDBytes {
		return fmt.Errorf("the import ID has %d bytes, expected 1 to %d", len(id), maxIDBytes)
	}
	return nil
}

// NewID returns a random import ID.
func NewID() string { return strings.ToLower(rand.Text()) }

// ComputeFileID returns an import ID that depends on a file's absolute path and its content.
// A hash collision cannot drop records, because an import verifies what it skips.
func ComputeFileID(ctx context.Context, path string, content io.Reader) (string, error) {
	absolutePath, err := filepath.Abs(path)
	if err == nil {
		absolutePath, err = filepath.EvalSymlinks(absolutePath)
	}
	if err != nil {
		return "", fmt.Errorf("resolve path %q: %w", path, err)
	}
	digest := xxhash.New()
	for ctx.Err() == nil {
		_, err := io.CopyN(digest, content, 16<<20)
		if errors.Is(err, io.EOF) {
			return fmt.Sprintf("file-%016x-%016x", xxhash.Sum64String(absolutePath), digest.Sum64()), nil
		} else if err != nil {
			return "", err
		}
	}
	return "", context.Cause(ctx)
}
