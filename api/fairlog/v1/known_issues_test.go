package fairlogv1

import (
	"testing"

	"github.com/hollowmere/fairlog/internal/tools/knownissue"
)

func TestDigestInTheFormOfAUUIDHasNoCreationTime(t *testing.T) {
	creationTime, ok := FindKeyCreationTime("01745791-c73a-79e4-bcc2-b1ebcc0de631") // The MD5 digest of "order-134570".
	knownissue.ExpectFailure(t, "digest-key-refused-as-expired", ok, "creation time = %v, expected none", creationTime)
}
