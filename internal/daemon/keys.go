package daemon

import (
	"context"
	"fmt"
	"time"

	"github.com/hollowmere/fairlog/internal/server/clusterkey"
)

const keyReloadInterval = 500 * time.Millisecond

func (d *daemon) loadKeys() error {
	file, err := clusterkey.LoadFile(d.config.ClusterKeyFile)
	if err == nil {
		d.key, d.keys = file.GetNewestKey(), clusterkey.NewStore(file, d.metadata.GetKeyRestrictions)
	}
	return err
}

// checkKeys fails if the node has missed a rotation. It would lead groups whose clients it cannot authenticate.
func (d *daemon) checkKeys() error {
	if err := d.keys.GetRing().CheckUsable(); err != nil {
		return fmt.Errorf("cluster key file %q: %w", d.config.ClusterKeyFile, err)
	}
	return nil
}

// watchKeyFile reloads the cluster key file until ctx ends.
func (d *daemon) watchKeyFile(ctx context.Context) {
	ticker := time.NewTicker(keyReloadInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		previousErr := d.keys.GetFileError()
		switch isChanged, err := d.keys.ReloadFile(d.config.ClusterKeyFile); {
		case isChanged:
			d.transport.SendProofs()
			d.config.Logger.Info("cluster key file reloaded", "keys", fmt.Sprint(d.keys.GetRing().ListKeys()))
		case err != nil && fmt.Sprint(err) != fmt.Sprint(previousErr):
			d.config.Logger.Error("the cluster key file is unusable; the node keeps its earlier keys", "error", err)
		}
		d.reportFatal(d.checkKeys())
	}
}
