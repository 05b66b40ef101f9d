// Package clusterkey reads and writes the secrets that every node of a cluster shares, and derives the others from them
// with HKDF-SHA256. docs/formats/key-file.md specifies the file.
package clusterkey

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
)

const secretBytes = 32

// ID names a key, and reveals nothing of it. It is not 0.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// ParseID is the inverse of ID.String.
func ParseID(text string) (ID, error) {
	value, err := strconv.ParseUint(text, 16, 64)
	if err != nil || value == 0 || ID(value).String() != text {
		return 0, fmt.Errorf("key ID is %.40q: expected 16 lowercase hexadecimal digits", text)
	}
	return ID(value), nil
}

// identity derives from a cluster's first key, and outlasts it. It grants no access.
type identity struct {
	clusterID  [16]byte
	hashSecret [16]byte
}

// Key signs tokens and authenticates nodes.
type Key struct {
	identity identity
	id       ID
	secret   [secretBytes]byte
	isFirst  bool // identity derives from secret.
}

// New returns the random first key of a new cluster.
func New() Key { return newKey(drawSecret(), nil) }

func drawSecret() (secret [secretBytes]byte) {
	_, _ = rand.Read(secret[:])
	return secret
}

// newKey derives the identity from secret if inherited is nil.
func newKey(secret [secretBytes]byte, inherited *identity) Key {
	key := Key{secret: secret}
	key.id = max(ID(binary.BigEndian.Uint64(key.deriveSecret("key id", 8))), 1)
	key.identity = identity{[16]byte(key.deriveSecret("cluster id", 16)), [16]byte(key.deriveSecret("key hash", 16))}
	if key.isFirst = inherited == nil || *inherited == key.identity; !key.isFirst {
		key.identity = *inherited
	}
	return key
}

func (k Key) deriveSecret(purpose string, sizeBytes int) []byte {
	secret, err := hkdf.Key(sha256.New, k.secret[:], nil, "fairlog v1 "+purpose, sizeBytes)
	if err != nil {
		panic(fmt.Sprintf("derive %d bytes for %q: %v", sizeBytes, purpose, err))
	}
	return secret
}

// GetID returns the key's ID.
func (k Key) GetID() ID { return k.id }

// IsFirst reports whether k is the key from Generate.
func (k Key) IsFirst() bool { return k.isFirst }

// GetClusterID returns the cluster's ID, which is not secret. It is the same for all keys of a file.
func (k Key) GetClusterID() [16]byte { return k.identity.clusterID }

// GetHashSecret returns the key of the idempotency key hash. It is the same for all keys of a file.
func (k Key) GetHashSecret() [16]byte { return k.identity.hashSecret }

// GetPeerSecret returns the secret with which nodes authenticate each other.
func (k Key) GetPeerSecret() []byte { return k.deriveSecret("peer", 32) }

// GetTokenSecret returns the secret that signs tokens.
func (k Key) GetTokenSecret() []byte { return k.deriveSecret("token", 32) }

// String keeps the secret out of logs.
func (k Key) String() string { return fmt.Sprintf("key %s of cluster %x", k.id, k.GetClusterID()) }
