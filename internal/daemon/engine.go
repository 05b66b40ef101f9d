package daemon

import (
	"errors"

	"github.com/hollowmere/fairlog/internal/nodeapi"
)

// newEngine fails until internal/node exists.
func (d *daemon) newEngine() (nodeapi.Engine, error) {
	return nil, errors.New("this build has no engine")
}
