package localcluster

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"os"

	"github.com/hollowmere/fairlog/internal/server/certs"
)

// setUpTLS issues the certificate that all nodes share, if Options.TLS or an earlier start enabled TLS.
func (c *Cluster) setUpTLS() error {
	directory := c.getPath(tlsDirectoryName)
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) && !c.options.TLS {
		return nil
	}
	if err := certs.Create(certs.Options{Directory: directory, Hosts: []string{"127.0.0.1", "localhost"}}); err != nil {
		return err
	}
	store, err := certs.Open(directory)
	if err != nil {
		return err
	}
	c.clientTLS = &tls.Config{RootCAs: store.GetAuthorities()}
	return nil
}
