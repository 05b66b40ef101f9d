package checker

import (
	"math/rand/v2"
	"time"
)

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func drawWeighted[T any](random *rand.Rand, elements []T, getWeight func(T) int) T {
	var selected T
	totalWeight := 0
	for _, element := range elements {
		if totalWeight += getWeight(element); random.IntN(totalWeight) < getWeight(element) {
			selected = element
		}
	}
	return selected
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Int64N(int64(maximum-minimum)+1))
}
