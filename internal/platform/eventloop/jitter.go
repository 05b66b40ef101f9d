package eventloop

import (
	"math/rand/v2"
	"time"
)

// AddJitter returns a random duration between 0.75 and 1.25 times delay.
func AddJitter(random *rand.Rand, delay time.Duration) time.Duration {
	return time.Duration(float64(delay) * (0.75 + random.Float64()/2))
}
