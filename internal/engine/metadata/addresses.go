package metadata

import (
	"cmp"
	"net"
	"net/netip"
	"regexp"
	"slices"

	fairlogv1 "github.com/hollowmere/fairlog/api/fairlog/v1"
	"github.com/hollowmere/fairlog/internal/engine/metadata/metadatapb"
)

var (
	addressFields = []string{"peer_address", "grpc_address", "http_address"}
	// hostNamePattern requires a letter in the last label, which a mistyped IP address lacks.
	hostNamePattern = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z][\w-]*\.?$`)
)

// Addressed is a node, or a request with its addresses.
type Addressed interface {
	GetPeerAddress() string
	GetGrpcAddress() string
	GetHttpAddress() string
}

func listAddresses(node Addressed) []string {
	return []string{node.GetPeerAddress(), node.GetGrpcAddress(), node.GetHttpAddress()}
}

// CheckAddresses refuses each address of request that nobody can dial, or that another listener of nodes has. An empty
// address keeps its value. It is no part of Apply, whose results must not change.
func CheckAddresses(nodes []*metadatapb.Node, nodeID uint32, request Addressed) *fairlogv1.Failure {
	requested, resulting := listAddresses(request), listAddresses(findNode(nodes, nodeID))
	for index, address := range requested {
		resulting[index] = cmp.Or(address, resulting[index])
	}
	for index, address := range requested {
		if address == "" {
			continue
		}
		field := addressFields[index]
		if !canDial(address) {
			return newArgumentFailure("%s is %q, expected the name or the unicast IP address at which others reach the node", field, address)
		}
		if slices.Contains(slices.Concat(resulting[:index], resulting[index+1:]), address) {
			return newArgumentFailure("%s is %q, which is another address of node %d too", field, address, nodeID)
		}
		for _, other := range nodes {
			if other.Id != nodeID && other.Lifecycle != metadatapb.Node_REMOVED && slices.Contains(listAddresses(other), address) {
				return fairlogv1.NewRefusal(fairlogv1.Reason_ALREADY_EXISTS, "%s %q belongs to node %d", field, address, other.Id)
			}
		}
	}
	return nil
}

func canDial(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	if ipAddress, err := netip.ParseAddr(host); err == nil {
		return !ipAddress.IsUnspecified() && !ipAddress.IsMulticast()
	}
	return hostNamePattern.MatchString(host)
}
